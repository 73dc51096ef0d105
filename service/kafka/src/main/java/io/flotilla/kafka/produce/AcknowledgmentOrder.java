package io.flotilla.kafka.produce;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.RecordBatches;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Withholds the acknowledgments of the batches that a producer has pipelined behind one with a
 * retriable error. librdkafka would infer that the failed batch is stored, and report its records
 * without an offset. Instead it retries all of them, and each gets its offset.
 */
final class AcknowledgmentOrder {
  /** Further failures withhold nothing. */
  private static final int MAX_PARTITION_COUNT = 1024;

  /** A request that arrives later was sent after the client had the error. */
  private static final long MAX_TRANSIT_NANOS = SECONDS.toNanos(1);

  /**
   * A failed batch.
   *
   * @param answeredSequence the first sequence of the latest batch that has been answered since
   */
  private record Failure(
      long producerId, short producerEpoch, int answeredSequence, long responseNanos) {}

  /** By partition ID. */
  private final Map<Integer, Failure> failures = new HashMap<>();

  /** Takes the appends of a connection in the order of their responses, and can fail one. */
  void checkAppend(PartitionAppend append, long arrivalNanos, long nowNanos) {
    if (append.producerId <= RecordBatches.NO_PRODUCER_ID) {
      return;
    }
    Failure failure = failures.isEmpty() ? null : failures.remove(append.partitionId);
    boolean pipelined =
        failure != null
            && failure.producerId == append.producerId
            && failure.producerEpoch == append.producerEpoch
            && RecordBatches.subtractSequences(append.baseSequence, failure.answeredSequence) > 0
            && arrivalNanos - failure.responseNanos < MAX_TRANSIT_NANOS;
    if (pipelined && !append.hasError()) {
      append.error = Errors.REQUEST_TIMED_OUT;
      append.errorMessage =
          "An earlier batch of producerId=%d needs a retry".formatted(append.producerId);
      append.baseOffset = -1;
    }
    if (append.error.exception() instanceof RetriableException
        && failures.size() < MAX_PARTITION_COUNT) {
      failures.put(
          append.partitionId,
          new Failure(append.producerId, append.producerEpoch, append.baseSequence, nowNanos));
    }
  }
}
