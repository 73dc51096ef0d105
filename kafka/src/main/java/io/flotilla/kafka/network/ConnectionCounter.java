package io.flotilla.kafka.network;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the open connections, in total and by client address. Thread-safe. */
final class ConnectionCounter {
  private final ConnectionLimits limits;
  private final Map<InetAddress, Integer> countsByAddress = new HashMap<>();
  private int totalCount;

  ConnectionCounter(ConnectionLimits limits) {
    this.limits = limits;
  }

  /** Counts a connection and returns null, or returns why it is refused. */
  synchronized @Nullable String tryAddConnection(InetAddress address) {
    if (totalCount >= limits.maxConnectionCount()) {
      return "The server has reached --max-connections " + limits.maxConnectionCount();
    }
    if (countsByAddress.getOrDefault(address, 0) >= limits.maxConnectionCountPerAddress()) {
      return "The address has reached --max-connections-per-address "
          + limits.maxConnectionCountPerAddress();
    }
    totalCount++;
    countsByAddress.merge(address, 1, Integer::sum);
    return null;
  }

  synchronized void removeConnection(InetAddress address) {
    totalCount--;
    countsByAddress.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
  }
}
