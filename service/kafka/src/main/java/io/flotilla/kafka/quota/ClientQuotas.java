package io.flotilla.kafka.quota;

import io.flotilla.common.quota.QuotaKey;
import io.flotilla.kafka.protocol.Api;
import java.util.List;
import java.util.Map;

/** The token buckets that one client's requests are charged to. Thread-safe. */
public final class ClientQuotas {
  public static final ClientQuotas UNLIMITED = new ClientQuotas(Map.of(), () -> {});

  private final Map<QuotaKey, List<TokenBucket>> bucketsByKey;
  private final Runnable releaser;
  private final boolean unlimited;
  private final boolean limitingTime;

  ClientQuotas(Map<QuotaKey, List<TokenBucket>> bucketsByKey, Runnable releaser) {
    this.bucketsByKey = bucketsByKey;
    this.releaser = releaser;
    unlimited = bucketsByKey.isEmpty();
    limitingTime = bucketsByKey.containsKey(QuotaKey.REQUEST_PERCENTAGE);
  }

  public void chargeUnits(QuotaKey key, long unitCount) {
    if (!unlimited) {
      for (TokenBucket bucket : bucketsByKey.getOrDefault(key, List.of())) {
        bucket.chargeUnits(unitCount, System.nanoTime());
      }
    }
  }

  /** Returns whether the time of the client's requests must be measured. */
  public boolean isLimitingTime() {
    return limitingTime;
  }

  /** Runs {@code task}, and charges its duration. */
  public void runMeasured(Runnable task) {
    long startNanos = System.nanoTime();
    task.run();
    chargeUnits(QuotaKey.REQUEST_PERCENTAGE, System.nanoTime() - startNanos);
  }

  /** Returns how long the next request of {@code api} must wait. */
  public long getDelayNanos(Api api) {
    if (unlimited) {
      return 0;
    }
    long nowNanos = System.nanoTime();
    long byteDelayNanos =
        switch (api) {
          case PRODUCE -> getDebtNanos(QuotaKey.PRODUCER_BYTE_RATE, nowNanos);
          case FETCH -> getDebtNanos(QuotaKey.CONSUMER_BYTE_RATE, nowNanos);
          default -> 0;
        };
    return Math.max(
        byteDelayNanos,
        Math.max(
            getDebtNanos(QuotaKey.REQUEST_RATE, nowNanos),
            getDebtNanos(QuotaKey.REQUEST_PERCENTAGE, nowNanos)));
  }

  private long getDebtNanos(QuotaKey key, long nowNanos) {
    long debtNanos = 0;
    for (TokenBucket bucket : bucketsByKey.getOrDefault(key, List.of())) {
      debtNanos = Math.max(debtNanos, bucket.getDebtNanos(nowNanos));
    }
    return debtNanos;
  }

  public void close() {
    releaser.run();
  }
}
