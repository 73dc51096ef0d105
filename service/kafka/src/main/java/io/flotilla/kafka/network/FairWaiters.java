package io.flotilla.kafka.network;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Tasks that wait for a resource. Their owners take turns, and each owner's tasks keep their order.
 */
final class FairWaiters<K> {
  private final SequencedMap<K, SequencedSet<Runnable>> waitersByOwner = new LinkedHashMap<>();

  boolean isEmpty() {
    return waitersByOwner.isEmpty();
  }

  boolean hasOnlyOtherOwners(K owner) {
    return !isEmpty() && !waitersByOwner.containsKey(owner);
  }

  void addWaiter(K owner, Runnable waiter) {
    waitersByOwner.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(waiter);
  }

  void removeWaiter(K owner, Runnable waiter) {
    SequencedSet<Runnable> waiters = waitersByOwner.get(owner);
    if (waiters != null && waiters.remove(waiter) && waiters.isEmpty()) {
      waitersByOwner.remove(owner);
    }
  }

  /** Runs the waiters of the eligible owners while {@code hasCapacity} holds. */
  void runWaiters(BooleanSupplier hasCapacity, Predicate<K> isEligible) {
    List<Runnable> reinsertions = new ArrayList<>();
    while (!isEmpty() && hasCapacity.getAsBoolean()) {
      var entry = waitersByOwner.pollFirstEntry();
      K owner = entry.getKey();
      SequencedSet<Runnable> waiters = entry.getValue();
      if (isEligible.test(owner)) {
        Runnable waiter = waiters.removeFirst();
        if (!waiters.isEmpty()) {
          waitersByOwner.putLast(owner, waiters);
        }
        waiter.run();
      } else {
        reinsertions.add(() -> waitersByOwner.merge(owner, waiters, FairWaiters::joinWaiters));
      }
    }
    reinsertions.forEach(Runnable::run);
  }

  private static SequencedSet<Runnable> joinWaiters(
      SequencedSet<Runnable> later, SequencedSet<Runnable> earlier) {
    earlier.addAll(later);
    return earlier;
  }
}
