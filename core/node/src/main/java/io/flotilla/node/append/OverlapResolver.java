package io.flotilla.node.append;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RecordCompressor;
import io.flotilla.common.log.Route;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.node.cleaner.BatchRewriter;
import io.flotilla.node.context.NodeMetrics;
import io.flotilla.partition.ProducerWindow;
import java.io.IOException;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers a retry that begins inside a stored batch and has other bounds, because Sarama forms new
 * batches after a disconnection. The records that both have are compared. The remainder is appended
 * as a batch of its own, which can be a retry again.
 */
final class OverlapResolver {
  /** The records with common sequences in each batch, and the later ones of the retry, if any. */
  private record Slices(byte[] retried, byte[] stored, byte @Nullable [] remainder) {}

  private final NodeMetrics metrics;
  private final Supplier<IoExecutor> executorFactory;
  private final AppendService service;
  private @Nullable IoExecutor executor;
  private @Nullable RecordCompressor compressor;

  OverlapResolver(
      NodeMetrics metrics, Supplier<IoExecutor> executorFactory, AppendService service) {
    this.metrics = metrics;
    this.executorFactory = executorFactory;
    this.service = service;
  }

  void setCompressor(RecordCompressor compressor) {
    this.compressor = compressor;
  }

  /** {@code onCompared} runs when {@code storedBatch} is no longer needed. */
  void resolveOverlap(
      RetriedAppend retry, byte[] storedBatch, long startOffset, Runnable onCompared) {
    RecordCompressor currentCompressor = compressor;
    if (currentCompressor == null) {
      failAppend(retry.callback(), LogError.OUTCOME_UNKNOWN);
      onCompared.run();
      return;
    }
    if (executor == null) {
      executor = executorFactory.get();
    }
    long baseOffset =
        RecordBatches.getBaseOffset(storedBatch, 0) + findStoredIndex(retry.batch(), storedBatch);
    executor.submit(
        () -> sliceBatches(retry.batch(), storedBatch, currentCompressor),
        result -> {
          Consumer<Boolean> resultHandler =
              equal -> {
                if (equal) {
                  appendRemainder(retry, result.orElseThrow(), baseOffset, startOffset);
                } else {
                  failAppend(retry.callback(), LogError.SEQUENCE_CONFLICT);
                }
                onCompared.run();
              };
          result.ifPresentOrElse(
              slices ->
                  retry.callback().compareRecords(slices.retried, slices.stored, resultHandler),
              () -> resultHandler.accept(false));
        });
  }

  private void appendRemainder(
      RetriedAppend retry, Slices slices, long baseOffset, long startOffset) {
    LogService.AppendCallback callback = retry.callback();
    int sliceCount = callback instanceof RemainderCallback outer ? outer.sliceCount + 1 : 1;
    if (slices.remainder == null) {
      callback.completeAppend(LogError.NONE, baseOffset, startOffset, null);
    } else if (sliceCount > ProducerWindow.MAX_BATCH_COUNT) {
      // Each slice parses the whole remainder, and no client has more unacknowledged batches.
      failAppend(callback, LogError.SEQUENCE_CONFLICT);
    } else {
      int recordCount = RecordBatches.getRecordCount(slices.retried, 0);
      service.append(
          retry.partitionId(),
          slices.remainder,
          new RemainderCallback(callback, baseOffset, recordCount, sliceCount));
    }
  }

  /** Returns the index of the record in {@code storedBatch} with the retry's first sequence. */
  private static int findStoredIndex(byte[] batch, byte[] storedBatch) {
    return RecordBatches.subtractSequences(
        RecordBatches.getBaseSequence(batch, 0), RecordBatches.getBaseSequence(storedBatch, 0));
  }

  /** Returns no result if a slice cannot be encoded as one batch. */
  private static Optional<Slices> sliceBatches(
      byte[] batch, byte[] storedBatch, RecordCompressor compressor) {
    int storedIndex = findStoredIndex(batch, storedBatch);
    int recordCount = RecordBatches.getRecordCount(batch, 0);
    int commonCount =
        Math.min(recordCount, RecordBatches.getRecordCount(storedBatch, 0) - storedIndex);
    try {
      return Optional.of(
          new Slices(
              sliceBatch(batch, 0, commonCount, compressor),
              sliceBatch(storedBatch, storedIndex, storedIndex + commonCount, compressor),
              commonCount == recordCount
                  ? null
                  : sliceBatch(batch, commonCount, recordCount, compressor)));
    } catch (IOException | RuntimeException _) {
      // The codec libraries report errors with unchecked exceptions too.
      return Optional.empty();
    }
  }

  private static byte[] sliceBatch(
      byte[] batch, int startIndex, int endIndex, RecordCompressor compressor) throws IOException {
    if (endIndex - startIndex == RecordBatches.getRecordCount(batch, 0)) {
      return batch;
    }
    var indexes = new BitSet();
    indexes.set(startIndex, endIndex);
    byte[] slice = BatchRewriter.rewriteBatch(batch, compressor, indexes);
    if (slice == null || slice.length != RecordBatches.getSizeBytes(slice, 0)) {
      throw new IOException(
          "The records exceed one batch: startIndex=%d endIndex=%d"
              .formatted(startIndex, endIndex));
    }
    int baseSequence = (RecordBatches.getBaseSequence(batch, 0) + startIndex) & Integer.MAX_VALUE;
    RecordBatches.copyProducer(batch, slice, baseSequence);
    return slice;
  }

  private void failAppend(LogService.AppendCallback callback, LogError error) {
    metrics.recordAppendErrors(error, 1);
    callback.completeAppend(error, -1, -1, null);
  }

  /** Answers a retry whose first {@code recordCount} records are stored at {@code baseOffset}. */
  private final class RemainderCallback implements LogService.AppendCallback {
    private final LogService.AppendCallback original;
    private final long baseOffset;
    private final int recordCount;
    private final int sliceCount;

    RemainderCallback(
        LogService.AppendCallback original, long baseOffset, int recordCount, int sliceCount) {
      this.original = original;
      this.baseOffset = baseOffset;
      this.recordCount = recordCount;
      this.sliceCount = sliceCount;
    }

    @Override
    public void completeAppend(
        LogError error, long remainderOffset, long startOffset, @Nullable Route route) {
      if (error != LogError.NONE) {
        original.completeAppend(error, -1, startOffset, route);
      } else if (remainderOffset == baseOffset + recordCount) {
        original.completeAppend(LogError.NONE, baseOffset, startOffset, route);
      } else {
        // The client would report wrong offsets. Its next batch follows without a gap.
        failAppend(original, LogError.POSSIBLE_DUPLICATE);
      }
    }

    @Override
    public void compareRecords(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback) {
      original.compareRecords(batch, storedBatch, callback);
    }

    @Override
    public long getTimeoutNanos() {
      return original.getTimeoutNanos();
    }
  }
}
