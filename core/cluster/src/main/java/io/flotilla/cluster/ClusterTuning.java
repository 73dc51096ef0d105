package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.schema.FormatVersion;
import java.util.random.RandomGenerator;

/**
 * Intervals and sizes of discovery, topology distribution, routing and group calls.
 *
 * @param callTimeoutNanos for a small request that is answered at once
 * @param bulkTimeoutNanos for a request that carries a topology or waits for a disk
 * @param discoveryIntervalNanos between the probes of a node that has no cluster or no relay
 * @param announceIntervalNanos between the announcements of a member to its ring successors
 * @param watchHoldNanos how long a relay holds a watch while nothing changes
 * @param routePageSize the most changes, and routes of a copy, in one message to or from a relay
 * @param routeLogCapacity the changes that a relay remembers; a slower subscriber reloads the table
 * @param pollFanOut the most nodes that are first contacted per discovery interval while no relay
 *     answers
 * @param hedgeDelayNanos how long a group call waits for one member before it also asks the next
 * @param resendIntervalNanos how long a group call waits before it asks a silent member again
 * @param initialFormatVersion of a cluster that this node founds
 */
public record ClusterTuning(
    long callTimeoutNanos,
    long bulkTimeoutNanos,
    long discoveryIntervalNanos,
    long announceIntervalNanos,
    long watchHoldNanos,
    int routePageSize,
    int routeLogCapacity,
    int pollFanOut,
    long hedgeDelayNanos,
    long resendIntervalNanos,
    int initialFormatVersion) {

  public static ClusterTuning createDefault() {
    return create(MILLISECONDS.toNanos(5_000), 2048, 131_072, 64, FormatVersion.LATEST);
  }

  /** Returns tiny random sizes, so that a simulation reaches paging and overflow. */
  public static ClusterTuning createSmall(RandomGenerator random, int initialFormatVersion) {
    return create(
        MILLISECONDS.toNanos(1_000),
        random.nextInt(2, 64),
        random.nextInt(2, 128),
        random.nextInt(2, 16),
        initialFormatVersion);
  }

  private static ClusterTuning create(
      long bulkTimeoutNanos,
      int routePageSize,
      int routeLogCapacity,
      int pollFanOut,
      int initialFormatVersion) {
    return new ClusterTuning(
        /* callTimeoutNanos= */ MILLISECONDS.toNanos(500),
        bulkTimeoutNanos,
        /* discoveryIntervalNanos= */ MILLISECONDS.toNanos(200),
        /* announceIntervalNanos= */ MILLISECONDS.toNanos(1_000),
        /* watchHoldNanos= */ MILLISECONDS.toNanos(500),
        routePageSize,
        routeLogCapacity,
        pollFanOut,
        /* hedgeDelayNanos= */ MILLISECONDS.toNanos(100),
        /* resendIntervalNanos= */ MILLISECONDS.toNanos(600),
        initialFormatVersion);
  }
}
