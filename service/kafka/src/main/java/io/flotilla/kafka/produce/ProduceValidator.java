package io.flotilla.kafka.produce;

import io.flotilla.kafka.api.ApiLimits;
import io.flotilla.kafka.batch.BatchValidator;
import io.flotilla.kafka.batch.Codecs;
import io.flotilla.kafka.batch.InvalidBatchException;
import io.flotilla.kafka.network.Connection;
import java.util.concurrent.Executor;
import org.apache.kafka.common.protocol.Errors;

/**
 * Validates the batches of a Produce request and submits it to the node thread. Cheap requests are
 * validated on the event loop. For any other, the connection is suspended while a validation thread
 * works, so that its later requests cannot overtake.
 */
public final class ProduceValidator {
  /** The bytes, received and decompressed, that one request may cost an event loop. */
  private static final int MAX_INLINE_BYTES = 256 * 1024;

  /** What creating a decompressor counts as. */
  private static final int DECOMPRESSOR_COST_BYTES = 16 * 1024;

  private static final int FIRST_VERSION_WITH_ZSTD = 7;
  private static final ThreadLocal<BatchValidator> BACKGROUND_VALIDATORS =
      ThreadLocal.withInitial(BatchValidator::new);

  private final BatchValidator inlineValidator = new BatchValidator();
  private final Executor validationExecutor;
  private final int maxDecompressedBatchBytes;

  public ProduceValidator(Executor validationExecutor, ApiLimits limits) {
    this.validationExecutor = validationExecutor;
    this.maxDecompressedBatchBytes = limits.maxDecompressedBatchBytes();
  }

  void validateAndSubmit(ProduceOperation operation) {
    Connection connection = operation.client.connection;
    int validatedCount = validateInline(operation);
    if (validatedCount == operation.appends.size()) {
      operation.submitToNodeThread();
    } else {
      connection.suspendProcessing();
      validationExecutor.execute(() -> validateInBackground(operation, validatedCount));
    }
  }

  /** Returns the number of leading appends that were validated. */
  private int validateInline(ProduceOperation operation) {
    long remainingBytes = MAX_INLINE_BYTES;
    for (int i = 0; i < operation.appends.size(); i++) {
      PartitionAppend append = operation.appends.get(i);
      if (append.hasError()) {
        continue;
      }
      remainingBytes -= append.batch.length;
      if (remainingBytes < 0) {
        return i;
      }
      try {
        long maxBytes = Math.min(remainingBytes, maxDecompressedBatchBytes);
        long decompressedBytes = validateAppend(inlineValidator, append, operation, maxBytes);
        remainingBytes -= decompressedBytes == 0 ? 0 : DECOMPRESSOR_COST_BYTES + decompressedBytes;
      } catch (InvalidBatchException _) {
        // The batch is invalid or only too large for this thread; the second pass decides.
        return i;
      }
    }
    return operation.appends.size();
  }

  /** Validates one batch per task, so that a large request does not monopolize a thread. */
  private void validateInBackground(ProduceOperation operation, int index) {
    Connection connection = operation.client.connection;
    PartitionAppend append = operation.appends.get(index);
    try {
      if (!connection.isOpen()) {
        append.refuse(Errors.NETWORK_EXCEPTION, null);
      } else if (!append.hasError()) {
        var _ =
            validateAppend(
                BACKGROUND_VALIDATORS.get(), append, operation, maxDecompressedBatchBytes);
      }
    } catch (InvalidBatchException e) {
      append.refuse(e.getError(), e.getMessage());
    }
    if (index + 1 < operation.appends.size()) {
      validationExecutor.execute(() -> validateInBackground(operation, index + 1));
      return;
    }
    connection.submitFromOtherThread(
        () -> {
          operation.submitToNodeThread();
          connection.resumeProcessing();
        });
  }

  /** Returns the number of bytes decompressed. */
  private static long validateAppend(
      BatchValidator validator,
      PartitionAppend append,
      ProduceOperation operation,
      long maxDecompressedBytes)
      throws InvalidBatchException {
    long decompressedBytes =
        validator.validateBatch(append.batch, maxDecompressedBytes, append.rules);
    if (operation.version < FIRST_VERSION_WITH_ZSTD && Codecs.containsZstd(append.batch)) {
      append.refuse(Errors.UNSUPPORTED_COMPRESSION_TYPE, null);
    }
    return decompressedBytes;
  }
}
