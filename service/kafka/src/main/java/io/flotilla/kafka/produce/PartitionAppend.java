package io.flotilla.kafka.produce;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.ProducerTraits;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Route;
import io.flotilla.kafka.api.ErrorMapping;
import io.flotilla.kafka.api.TopicLookup;
import io.flotilla.kafka.batch.BatchRules;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The batch of one partition in a Produce request, and its outcome. */
final class PartitionAppend implements LogService.AppendCallback {
  private static final byte[] NO_BATCH = {};

  private final ProduceOperation operation;

  final String topicName;

  final int partitionIndex;
  final int batchBytes;
  int partitionId = TopicLookup.NO_PARTITION;
  byte[] batch;
  BatchRules rules = BatchRules.DEFAULT;
  long producerId = RecordBatches.NO_PRODUCER_ID;
  short producerEpoch;
  int baseSequence;
  int recordCount;
  ProducerTraits traits = ProducerTraits.NONE;

  /** Whether a lasting sequence gap first leads to an attempt to resume the producer. */
  boolean resumable;

  /** False for a batch that was refused before it reached the log service. */
  boolean submitted;

  Errors error = Errors.NONE;
  @Nullable String errorMessage;
  LogError outcome = LogError.NONE;

  /** Replaces the code of {@link #error} unless it is 0. */
  short clientSpecificErrorCode;

  long baseOffset = -1;
  long startOffset = -1;
  @Nullable Route route;

  PartitionAppend(ProduceOperation operation, String topicName, int partitionIndex, byte[] batch) {
    this.operation = operation;
    this.topicName = topicName;
    this.partitionIndex = partitionIndex;
    this.batch = batch;
    batchBytes = batch.length;
    if (batch.length >= RecordBatches.HEADER_BYTES) {
      producerId = RecordBatches.getProducerId(batch, 0);
      producerEpoch = RecordBatches.getProducerEpoch(batch, 0);
      baseSequence = RecordBatches.getBaseSequence(batch, 0);
      recordCount = RecordBatches.getRecordCount(batch, 0);
    }
  }

  /** Reads only the fields that the constructor has set, because the node thread writes others. */
  PartitionAppend copyAsTimedOut(ProduceOperation timedOut, int timeoutMillis) {
    var copy = new PartitionAppend(timedOut, topicName, partitionIndex, NO_BATCH);
    copy.producerId = producerId;
    copy.producerEpoch = producerEpoch;
    copy.baseSequence = baseSequence;
    copy.recordCount = recordCount;
    // The errors of a connection keep the names of submitted appends.
    copy.submitted = TopicLookup.isValidName(topicName);
    copy.outcome = LogError.OUTCOME_UNKNOWN;
    copy.refuse(
        Errors.REQUEST_TIMED_OUT, "The outcome is unknown after timeoutMs=" + timeoutMillis);
    return copy;
  }

  short getErrorCode() {
    return clientSpecificErrorCode == 0 ? error.code() : clientSpecificErrorCode;
  }

  boolean hasError() {
    return error != Errors.NONE;
  }

  boolean hasRetriableError() {
    return error.exception() instanceof RetriableException;
  }

  void refuse(Errors error, @Nullable String errorMessage) {
    this.error = error;
    this.errorMessage = errorMessage;
    batch = NO_BATCH;
  }

  /** Gives a batch without an error the outcome of a refusal by the log service. */
  void refuseForOverload() {
    if (!hasError()) {
      refuse(ErrorMapping.mapAppendError(LogError.UNAVAILABLE, null), null);
      outcome = LogError.UNAVAILABLE;
      submitted = true;
    }
  }

  /** Hands the validated batch to {@code service}, which owns it afterwards. */
  void submitTo(PartitionService service) {
    byte[] submittedBatch = batch;
    batch = NO_BATCH;
    submitted = true;
    service.append(partitionId, submittedBatch, this);
  }

  @Override
  public void completeAppend(
      LogError outcome, long baseOffset, long startOffset, @Nullable Route route) {
    error = ErrorMapping.mapAppendError(outcome, route);
    if (outcome == LogError.POSSIBLE_DUPLICATE) {
      errorMessage =
          "producerId=%d producerEpoch=%d repeats stored records, and has no single base offset"
              .formatted(producerId, producerEpoch);
    }
    this.outcome = outcome;

    this.baseOffset = outcome == LogError.NONE ? baseOffset : -1;
    this.startOffset = startOffset;
    this.route = route;
    operation.finishAppend();
  }

  @Override
  public ProducerTraits getProducerTraits() {
    return traits;
  }

  @Override
  public long getTimeoutNanos() {
    return operation.acks != 0 && operation.timeoutMillis > 0
        ? TimeUnit.MILLISECONDS.toNanos(operation.timeoutMillis)
        : Long.MAX_VALUE;
  }

  @Override
  public long getAuthorizingTopologyVersion() {
    return operation.authorizingTopologyVersion;
  }

  @Override
  public void compareRecords(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback) {
    operation.recordParser.compareRecords(batch, storedBatch, callback);
  }

  @Override
  public void detectOverlap(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback) {
    operation.recordParser.detectOverlap(batch, storedBatch, callback);
  }
}
