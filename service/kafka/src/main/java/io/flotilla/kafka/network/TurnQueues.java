package io.flotilla.kafka.network;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Lets the turns with equal keys run one after another, on any event loops. Thread-safe. */
public final class TurnQueues {
  /** Has an entry while a turn of the key runs. */
  private final Map<Object, Deque<Runnable>> waitersByKey = new HashMap<>();

  /**
   * {@code starter} runs on any thread under a lock, so it must only submit a task, which leads to
   * one call of {@link #endTurn}. With {@code next}, it precedes the waiting turns.
   */
  public synchronized void addTurn(Object key, boolean next, Runnable starter) {
    Deque<Runnable> waiters = waitersByKey.putIfAbsent(key, new ArrayDeque<>());
    if (waiters == null) {
      starter.run();
    } else if (next) {
      waiters.addFirst(starter);
    } else {
      waiters.addLast(starter);
    }
  }

  public synchronized void endTurn(Object key) {
    Deque<Runnable> waiters = waitersByKey.remove(key);
    if (waiters != null && !waiters.isEmpty()) {
      waitersByKey.put(key, waiters);
      waiters.removeFirst().run();
    }
  }
}
