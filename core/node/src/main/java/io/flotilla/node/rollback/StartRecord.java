package io.flotilla.node.rollback;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.runtime.NodeRuntime;

/**
 * What a start needs besides the {@link VerificationState}. It has a file of its own, which release
 * 0.3 ignores.
 *
 * @param startCounter rises at each start without a matching {@link VolatileMarker}; see {@link
 *     StartRegistration}
 * @param rolledBack the replicas of unknown age whose rollback is proven, and not just suspected
 * @param autoConfirmReboots the last known value of the cluster setting
 */
record StartRecord(long startCounter, UnverifiedReplicas rolledBack, boolean autoConfirmReboots) {
  static final StartRecord INITIAL =
      new StartRecord(0, UnverifiedReplicas.NONE, /* autoConfirmReboots= */ false);

  private static final int MAX_INCREMENT = 1000;

  /**
   * Raises the counter above its value and {@code peerCounter}. The wall clock lets a restored
   * directory pass the counters that it has lost without a second catch-up, and the random
   * increment separates two copies whose clocks are behind their counter.
   */
  StartRecord raiseCounter(long peerCounter, NodeRuntime runtime) {
    long clockMicros = MILLISECONDS.toMicros(runtime.getScheduler().getWallClockMillis());
    return new StartRecord(
        Math.max(Math.max(startCounter, peerCounter), clockMicros)
            + runtime.getRandom().nextInt(1, MAX_INCREMENT),
        rolledBack,
        autoConfirmReboots);
  }

  StartRecord withRolledBack(UnverifiedReplicas replicas) {
    return new StartRecord(startCounter, replicas, autoConfirmReboots);
  }

  StartRecord withAutoConfirmReboots(boolean enabled) {
    return new StartRecord(startCounter, rolledBack, enabled);
  }
}
