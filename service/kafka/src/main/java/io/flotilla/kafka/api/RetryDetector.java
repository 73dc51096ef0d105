package io.flotilla.kafka.api;

import io.flotilla.common.log.RecordBatches;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Recognizes the retries of refused kafkajs calls by their records. The batch's header does not
 * identify a call, because each attempt gets a new timestamp and sequence.
 */
final class RetryDetector {
  /** kafkajs waits longer before a retry by default, so closer requests are distinct calls. */
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(200).toNanos();

  /** One repetition can be a second call with equal records, behind a stall of the client. */
  private static final int MIN_ATTEMPT_COUNT = 3;

  private static final int MAX_CALL_COUNT = 32;

  private record Call(int attemptCount, long lastAttemptNanos, boolean isAmbiguous) {}

  private final Map<Long, Call> callsByChecksum = new HashMap<>();

  /** {@code batch} has a complete header. */
  void recordBatch(byte[] batch, long nowNanos) {
    var checksum = new CRC32C();
    checksum.update(batch, RecordBatches.HEADER_BYTES, batch.length - RecordBatches.HEADER_BYTES);
    Call call = callsByChecksum.get(checksum.getValue());
    if (call != null) {
      boolean isAmbiguous =
          call.isAmbiguous || nowNanos - call.lastAttemptNanos < MIN_BACKOFF_NANOS;
      callsByChecksum.put(
          checksum.getValue(), new Call(call.attemptCount + 1, nowNanos, isAmbiguous));
    } else if (callsByChecksum.size() < MAX_CALL_COUNT) {
      callsByChecksum.put(checksum.getValue(), new Call(1, nowNanos, false));
    }
  }

  boolean hasSeenRetry() {
    return callsByChecksum.values().stream()
        .anyMatch(call -> call.attemptCount >= MIN_ATTEMPT_COUNT && !call.isAmbiguous);
  }
}
