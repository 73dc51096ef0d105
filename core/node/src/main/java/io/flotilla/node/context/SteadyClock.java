package io.flotilla.node.context;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flotilla.common.runtime.Scheduler;

/** The wall clock of the start of the process plus the monotonic time since then. */
public final class SteadyClock {
  private final Scheduler scheduler;
  private final long originMillis;

  SteadyClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    originMillis = scheduler.getWallClockMillis() - NANOSECONDS.toMillis(scheduler.getNanoTime());
  }

  public long getMillis() {
    return originMillis + NANOSECONDS.toMillis(scheduler.getNanoTime());
  }
}
