package io.flotilla.client;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * After a change of the leader, all producers would connect to the new one at once. The previous
 * leader forwards their appends instead, or after a failure any node, and tells each producer when
 * to connect. Thread-safe.
 */
final class ProxySelector {
  /** Exceeds the time for which nodes forward appends after a failover. */
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(24);

  /** The same after a move, in which only the previous leader forwards. */
  private static final long MOVE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(72);

  /** Below the election timeout, so a node that has failed together with the leader exceeds it. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Every node that can reach the successor has its route by then. */
  private static final long PROPAGATION_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** A node that leads nothing can be switched off after this time without an append. */
  private static final long DRAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A proxy may exceed twice the median latency by this much. */
  private static final long LATENCY_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int LATENCY_SMOOTHING_DIVISOR = 8;

  private record Candidate(Connection connection, long latencyNanos) {}

  /** The moving mean of each node's acknowledgments in the periods after failures. */
  private final Map<Broker, Long> latencyNanosByBroker = new ConcurrentHashMap<>();

  private volatile long periodEndNanos = System.nanoTime();

  /** Records a failed connection or an unknown outcome, at any node. */
  void recordFailure() {
    periodEndNanos = System.nanoTime() + PERIOD_NANOS;
  }

  void recordAcknowledgment(Broker broker, long attemptNanos, long nowNanos) {
    if (nowNanos - periodEndNanos < 0) {
      latencyNanosByBroker.merge(
          broker,
          nowNanos - attemptNanos,
          (mean, sample) -> mean + (sample - mean) / LATENCY_SMOOTHING_DIVISOR);
    }
  }

  /** Returns null if an append for {@code route} goes to its leader. */
  @Nullable Connection findProxy(Partition.Route route, ConnectionPool connections) {
    if (!route.hasChangedLeaderWithin(MOVE_PERIOD_NANOS)
        || connections.findEstablishedConnection(route.leader()) != null) {
      return null;
    }
    Connection previous = findPreviousLeader(requireNonNull(route.change()), connections);
    return previous != null
            || !route.hasChangedLeaderWithin(PERIOD_NANOS)
            || System.nanoTime() - periodEndNanos >= 0
        ? previous
        : findResponsiveNode(connections);
  }

  private static @Nullable Connection findPreviousLeader(
      Partition.LeaderChange change, ConnectionPool connections) {
    Broker broker = change.previousLeader();
    Connection connection = connections.findEstablishedConnection(broker);
    return connection == null
            || connection.hasRedirectedSince(change.timeNanos())
            || (!broker.isLeading()
                && (broker.isUnresponsive() || broker.getSilenceNanos() >= DRAIN_NANOS))
        ? null
        : connection;
  }

  private @Nullable Connection findResponsiveNode(ConnectionPool connections) {
    List<Connection> established = connections.listEstablishedConnections();
    List<Connection> responsive =
        established.stream()
            .filter(connection -> connection.getBroker().getSilenceNanos() < MAX_SILENCE_NANOS)
            .toList();
    if (!responsive.isEmpty()) {
      return selectFastConnection(responsive);
    }
    return established.stream()
        .filter(connection -> connection.getBroker().isLeading())
        .min(Comparator.comparingLong(connection -> connection.getBroker().getSilenceNanos()))
        .orElse(null);
  }

  /** Spreads the appends over all nodes that are not overloaded. */
  private Connection selectFastConnection(List<Connection> connections) {
    List<Candidate> candidates =
        connections.stream()
            .map(
                connection ->
                    new Candidate(
                        connection, latencyNanosByBroker.getOrDefault(connection.getBroker(), 0L)))
            .sorted(Comparator.comparingLong(Candidate::latencyNanos))
            .toList();
    long maxLatencyNanos =
        2 * candidates.get((candidates.size() - 1) / 2).latencyNanos + LATENCY_MARGIN_NANOS;
    long fastCount =
        candidates.stream().filter(candidate -> candidate.latencyNanos <= maxLatencyNanos).count();
    return candidates.get(ThreadLocalRandom.current().nextInt((int) fastCount)).connection;
  }

  /** Returns whether a proxy that refuses an append can be about to learn of {@code route}. */
  static boolean isPropagating(Partition.Route route) {
    return route.hasChangedLeaderWithin(PROPAGATION_NANOS);
  }
}
