package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.log.ClusterView;

/** Implements {@link ClusterView#isRecent} from the topology versions that other nodes report. */
final class TopologyRecency {
  /** A relay holds a watch for 0.5 s, so the latest answered one can be 1 s old. */
  private static final long MAX_AGE_NANOS = ClusterView.RECENCY_NANOS;

  /** Each extension replaces the view, and with it the cached Metadata. */
  private static final long MIN_EXTENSION_NANOS = MILLISECONDS.toNanos(200);

  private final ClusterContext context;
  private final RouteTable table;
  private final TopologyStore topologies;
  private long expiryNanos;

  TopologyRecency(ClusterContext context, RouteTable table, TopologyStore topologies) {
    this.table = table;
    this.context = context;
    this.topologies = topologies;
    expiryNanos = context.scheduler().getNanoTime();
  }

  /** Takes the {@code version} in the answer to a request that was sent at {@code requestNanos}. */
  void recordVersion(long version, long requestNanos) {
    topologies.waitForVersion(
        version,
        MAX_AGE_NANOS,
        reached -> {
          long newExpiryNanos = requestNanos + MAX_AGE_NANOS;
          if (reached && newExpiryNanos - expiryNanos >= MIN_EXTENSION_NANOS) {
            expiryNanos = newExpiryNanos;
            // A time and not a flag, because no timer runs while the process is paused.
            table.setRecencyCheck(() -> newExpiryNanos - context.scheduler().getNanoTime() > 0);
          }
        });
  }
}
