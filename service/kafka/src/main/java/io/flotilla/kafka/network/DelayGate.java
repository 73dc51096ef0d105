package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Holds tasks in order while a delay is positive, with one timer for all. Even the shortest delay
 * lets the event loop read its sockets first, which a submitted task does not.
 */
final class DelayGate {
  /** The delay can fall, as when a quota is raised. */
  private static final long MAX_TIMER_NANOS = MILLISECONDS.toNanos(100);

  private final EventExecutor eventLoop;
  private final LongSupplier delayNanos;
  private final Runnable timerListener;
  private final SequencedSet<Runnable> waiters = new LinkedHashSet<>();
  private boolean timerScheduled;
  private boolean runningWaiters;

  /** {@code timerListener} runs after each wait, before the delay is read again. */
  DelayGate(EventExecutor eventLoop, LongSupplier delayNanos, Runnable timerListener) {
    this.eventLoop = eventLoop;
    this.delayNanos = delayNanos;
    this.timerListener = timerListener;
  }

  /** After returning false, it runs {@code waiter} when the gate is open for it. */
  boolean tryPass(Runnable waiter) {
    if ((waiters.isEmpty() || runningWaiters) && delayNanos.getAsLong() <= 0) {
      return true;
    }
    waiters.add(waiter);
    scheduleTimer();
    return false;
  }

  void removeWaiter(Runnable waiter) {
    waiters.remove(waiter);
  }

  private void scheduleTimer() {
    if (!timerScheduled && !runningWaiters && !waiters.isEmpty() && !eventLoop.isShuttingDown()) {
      timerScheduled = true;
      long timerNanos = Math.min(delayNanos.getAsLong(), MAX_TIMER_NANOS);
      var _ = eventLoop.schedule(this::runWaiters, timerNanos, NANOSECONDS);
    }
  }

  private void runWaiters() {
    timerScheduled = false;
    timerListener.run();
    runningWaiters = true;
    while (!waiters.isEmpty() && delayNanos.getAsLong() <= 0) {
      waiters.removeFirst().run();
    }
    runningWaiters = false;
    scheduleTimer();
  }
}
