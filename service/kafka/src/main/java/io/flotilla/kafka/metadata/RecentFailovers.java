package io.flotilla.kafka.metadata;

import io.flotilla.common.log.Failover;
import io.flotilla.kafka.api.Backend;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The latest failover of each partition, written by the node thread and read by an event loop. */
final class RecentFailovers {
  private final Map<Integer, Failover> failoversByPartition = new ConcurrentHashMap<>();

  /** From this time on, every producer is due for all entries. */
  private volatile long expiryNanos = System.nanoTime();

  private RecentFailovers() {}

  static RecentFailovers create(Backend backend) {
    var failovers = new RecentFailovers();
    backend
        .nodeThread()
        .execute(() -> backend.logService().addFailoverListener(failovers::recordFailover));
    return failovers;
  }

  private void recordFailover(Failover failover, int partitionId) {
    if (isExpired()) {
      failoversByPartition.clear();
    }
    failoversByPartition.put(partitionId, failover);
    expiryNanos = failover.timeNanos() + Failover.MAX_PERIOD_NANOS;
  }

  boolean isExpired() {
    return System.nanoTime() - expiryNanos >= 0;
  }

  @Nullable Failover findFailover(int partitionId) {
    return failoversByPartition.get(partitionId);
  }
}
