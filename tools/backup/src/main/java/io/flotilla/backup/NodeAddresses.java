package io.flotilla.backup;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Selects nodes of a cluster. Each attempt at one that is switched off takes seconds, so it leaves
 * out retired nodes, and seldom tries those that have failed. Thread-safe.
 */
final class NodeAddresses {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LongSupplier nanoClock;
  private final Set<String> knownAddresses;
  private List<String> listedAddresses;

  /** In the order of their latest failures. */
  private final SequencedSet<String> failedAddresses = new LinkedHashSet<>();

  /** In the order of their latest answers. */
  private final SequencedSet<String> answeringAddresses = new LinkedHashSet<>();

  private long retryNanos;
  private int nextIndex;

  NodeAddresses(List<String> initialAddresses, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    knownAddresses = new LinkedHashSet<>(initialAddresses);
    listedAddresses = List.copyOf(initialAddresses);
    retryNanos = nanoClock.getAsLong();
  }

  /** The list can be outdated, so the other addresses remain as a last resort. */
  synchronized void setListedAddresses(Collection<String> addresses) {
    knownAddresses.addAll(addresses);
    listedAddresses = List.copyOf(addresses);
  }

  synchronized void recordFailure(String address) {
    failedAddresses.addLast(address);
    answeringAddresses.remove(address);
  }

  synchronized void recordAnswer(String address) {
    failedAddresses.remove(address);
    answeringAddresses.addLast(address);
  }

  /** Returns the node that has answered last. */
  synchronized String selectAddress() {
    return answeringAddresses.isEmpty() ? selectNextAddress() : answeringAddresses.getLast();
  }

  /** Returns another node each time. */
  synchronized String selectNextAddress() {
    if (nanoClock.getAsLong() - retryNanos > RETRY_INTERVAL_NANOS) {
      retryNanos = nanoClock.getAsLong();
      for (String address : failedAddresses) {
        if (listedAddresses.contains(address)) {
          return address;
        }
      }
    }
    List<String> candidates = new ArrayList<>(listedAddresses);
    candidates.removeAll(failedAddresses);
    if (candidates.isEmpty()) {
      candidates.addAll(knownAddresses);
    }
    return candidates.get(Math.floorMod(nextIndex++, candidates.size()));
  }
}
