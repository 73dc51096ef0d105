package io.flotilla.kafka.quota;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A rate that saves up for at most one second. Work is admitted while there is no debt, so a
 * request of any size proceeds, and the next one waits. Thread-safe.
 */
final class TokenBucket {
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Keeps a tiny rate from overflowing the clock. */
  private static final long MAX_DEBT_NANOS = TimeUnit.HOURS.toNanos(1);

  private final double nanosPerUnit;

  /** When the debt ends. An earlier time than now stands for saved tokens. */
  private final AtomicLong debtEndNanos;

  TokenBucket(double unitsPerSecond, long nowNanos) {
    nanosPerUnit = 1e9 / unitsPerSecond;
    debtEndNanos = new AtomicLong(nowNanos - BURST_NANOS);
  }

  /** A negative {@code unitCount} reverses an earlier charge. */
  void chargeUnits(long unitCount, long nowNanos) {
    long costNanos =
        Math.clamp(Math.round(unitCount * nanosPerUnit), -MAX_DEBT_NANOS, MAX_DEBT_NANOS);
    debtEndNanos.updateAndGet(
        endNanos ->
            nowNanos
                + Math.min(
                    Math.max(endNanos - nowNanos, -BURST_NANOS) + costNanos, MAX_DEBT_NANOS));
  }

  long getDebtNanos(long nowNanos) {
    return Math.max(0, debtEndNanos.get() - nowNanos);
  }
}
