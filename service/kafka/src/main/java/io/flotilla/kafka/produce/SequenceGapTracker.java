package io.flotilla.kafka.produce;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells a permanent sequence gap from one that the client's retries will close.
 *
 * <p>A gap usually follows a refused batch that the client is about to resend. On
 * OUT_OF_ORDER_SEQUENCE_NUMBER, librdkafka instead starts a new producer epoch and can store an
 * earlier batch twice. So that code is sent only when a producer has had no other outcome for a
 * partition during the timeout. The state is per connection; a reconnection restarts the timeout.
 */
final class SequenceGapTracker {
  /** Further gaps stay retriable until some of the tracked ones have closed. */
  private static final int MAX_GAP_COUNT = 1024;

  private record Key(int partitionId, long producerId) {}

  private record Gap(short producerEpoch, long startNanos) {}

  private final long timeoutNanos;
  private final Map<Key, Gap> gaps = new HashMap<>();

  SequenceGapTracker(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  /** Records a gap, and returns whether it has lasted for the timeout. */
  boolean recordGap(int partitionId, long producerId, short producerEpoch, long nowNanos) {
    var key = new Key(partitionId, producerId);
    Gap gap = gaps.get(key);
    if (gap != null && gap.producerEpoch() == producerEpoch) {
      return nowNanos - gap.startNanos() >= timeoutNanos;
    }
    if (gap != null || gaps.size() < MAX_GAP_COUNT) {
      gaps.put(key, new Gap(producerEpoch, nowNanos));
    }
    return false;
  }

  /** Records the permanent refusal of a batch. No retry closes the gap that follows it. */
  void recordConflict(int partitionId, long producerId, short producerEpoch, long nowNanos) {
    recordOtherOutcome(partitionId, producerId);
    var _ = recordGap(partitionId, producerId, producerEpoch, nowNanos - timeoutNanos);
  }

  void recordOtherOutcome(int partitionId, long producerId) {
    if (!gaps.isEmpty()) {
      gaps.remove(new Key(partitionId, producerId));
    }
  }
}
