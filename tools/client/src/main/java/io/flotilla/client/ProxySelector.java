package io.flotilla.client;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * After a failover, all producers would connect to the successor at once. Other nodes forward their
 * appends instead, until they redirect each producer in its turn.
 */
final class ProxySelector {
  /** Exceeds the time for which nodes forward appends after a failover. */
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(24);

  /** Below the election timeout, so a node that has failed together with the leader exceeds it. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Every node that can reach the successor has its route by then. */
  private static final long PROPAGATION_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private ProxySelector() {}

  /** Returns null if an append for {@code route} goes to its leader. */
  static @Nullable Connection findProxy(
      Partition.Route route, ConnectionPool connections, MetadataCache metadata) {
    if (connections.hasConnection(route.leader())
        || !metadata.hasFailureWithin(PERIOD_NANOS)
        || !route.hasChangedLeaderWithin(PERIOD_NANOS)) {
      return null;
    }
    List<Connection> candidates = connections.listEstablishedConnections();
    List<Connection> responsive =
        candidates.stream()
            .filter(candidate -> candidate.getBroker().getSilenceNanos() < MAX_SILENCE_NANOS)
            .toList();
    if (!responsive.isEmpty()) {
      return responsive.get(ThreadLocalRandom.current().nextInt(responsive.size()));
    }
    return candidates.stream()
        .filter(candidate -> !candidate.getBroker().isSuspected())
        .min(Comparator.comparingLong(candidate -> candidate.getBroker().getSilenceNanos()))
        .orElse(null);
  }

  /** Returns whether a proxy that refuses an append can be about to learn of {@code route}. */
  static boolean isPropagating(Partition.Route route) {
    return route.hasChangedLeaderWithin(PROPAGATION_NANOS);
  }
}
