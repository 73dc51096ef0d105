package io.flotilla.kafka.network;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Closes one idle connection of an event loop for each connection that a limit has refused, so that
 * the client's retry succeeds. Both have the same address, so no address displaces another.
 */
final class IdleConnectionEvictor {
  /** Exceeds the default interval of a group member's heartbeats, which is 3 s. */
  private static final Duration MIN_IDLE_TIME = Duration.ofSeconds(5);

  private Map<InetAddress, Integer> refusalCountsByAddress = new HashMap<>();

  /** Can be called on any thread. */
  synchronized void recordRefusal(InetAddress address) {
    refusalCountsByAddress.merge(address, 1, Integer::sum);
  }

  /** Called on the event loop. Forgets the refusals, also those without an idle connection. */
  void evictConnections(Set<Connection> connections) {
    Map<InetAddress, Integer> remainingCounts = takeRefusalCounts();
    if (remainingCounts.isEmpty()) {
      return;
    }
    long cutoffNanos = System.nanoTime() - MIN_IDLE_TIME.toNanos();
    for (Connection connection : List.copyOf(connections)) {
      if (connection.isIdleSince(cutoffNanos)
          && connection.getChannel().remoteAddress() instanceof InetSocketAddress address
          && remainingCounts.merge(address.getAddress(), -1, Integer::sum) >= 0) {
        connection.closeWithReason(
            "The client was idle for minIdleSeconds=%d while its address was at a connection limit"
                .formatted(MIN_IDLE_TIME.toSeconds()));
      }
    }
  }

  private synchronized Map<InetAddress, Integer> takeRefusalCounts() {
    Map<InetAddress, Integer> counts = refusalCountsByAddress;
    refusalCountsByAddress = new HashMap<>();
    return counts;
  }
}
