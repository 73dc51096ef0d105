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
    if (isAddressFull(address)) {
      return "The address has reached --max-connections-per-address "
          + limits.maxConnectionCountPerAddress();
    }
    addConnection(address);
    return null;
  }

  int getMaxCount() {
    return limits.maxConnectionCount();
  }

  synchronized int getTotalCount() {
    return totalCount;
  }

  synchronized boolean isAddressFull(InetAddress address) {
    return countsByAddress.getOrDefault(address, 0) >= limits.maxConnectionCountPerAddress();
  }

  /** Counts a connection regardless of the limits, in place of one that is being closed. */
  synchronized void addConnection(InetAddress address) {
    totalCount++;
    countsByAddress.merge(address, 1, Integer::sum);
  }

  synchronized void removeConnection(InetAddress address) {
    totalCount--;
    countsByAddress.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
  }
}
