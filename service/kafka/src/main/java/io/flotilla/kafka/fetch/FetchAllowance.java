package io.flotilla.kafka.fetch;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The size limit of one connection's next Fetch response.
 *
 * <p>Clients ask for up to 50 MB and mostly wait for a few hundred bytes, and a poll that waits for
 * memory reserves its whole limit. Instead the allowance follows the size of the recent responses:
 * it stays at the minimum for a tail reader and grows quickly for a history reader.
 *
 * <p>A client has one Fetch in flight, so it gets one response per round trip and poll. The maximum
 * grows with that delay, or a distant reader could not follow a busy leader.
 */
final class FetchAllowance {
  static final int MIN_BYTES = 128 * 1024;

  private static final int GROWTH_FACTOR = 4;

  /** A response can have {@link #maxFetchBytes} for each such part of the delay. */
  private static final long DELAY_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Bounds the time for which one response occupies the event loop. */
  private static final int MAX_DELAY_STEP_COUNT = 4;

  private final int maxFetchBytes;
  private int allowanceBytes;

  FetchAllowance(int maxFetchBytes) {
    this.maxFetchBytes = maxFetchBytes;
    allowanceBytes = Math.min(MIN_BYTES, maxFetchBytes);
  }

  int getBytes() {
    return allowanceBytes;
  }

  /** {@code delayNanos} is called only after a large response. */
  void recordResponse(long returnedBytes, LongSupplier delayNanos) {
    long targetBytes = Math.max(GROWTH_FACTOR * returnedBytes, allowanceBytes / 2);
    long limitBytes = maxFetchBytes;
    if (targetBytes > limitBytes) {
      limitBytes *= Math.clamp(delayNanos.getAsLong() / DELAY_STEP_NANOS, 1, MAX_DELAY_STEP_COUNT);
    }
    allowanceBytes = (int) Math.min(Math.max(MIN_BYTES, targetBytes), limitBytes);
  }
}
