package io.flotilla.catalog.controller;

import io.flotilla.common.runtime.ClusterSetting;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The controller's intervals and timeouts.
 *
 * @param reconcileIntervalNanos between passes when nothing happens, and before a step is repeated
 * @param callTimeoutNanos for one request to a node or a group
 * @param describeIntervalNanos between polls of the groups that an operation waits for
 * @param downTimeoutNanos without a report, after which a node is down
 * @param blockingTimeoutNanos down or full time after which a node that blocks an operation is
 *     replaced
 * @param deadTimeoutNanos down or full time after which any node's replicas are replaced
 * @param leaderBalanceIntervalNanos between rounds of leadership transfers
 * @param waveIntervalNanos between the waves of moves to a new group or from a busy one
 * @param maxHeapBytes of the local node
 */
public record CatalogTuning(
    long reconcileIntervalNanos,
    long callTimeoutNanos,
    long describeIntervalNanos,
    long downTimeoutNanos,
    long blockingTimeoutNanos,
    long deadTimeoutNanos,
    long leaderBalanceIntervalNanos,
    long waveIntervalNanos,
    long maxHeapBytes) {

  public static CatalogTuning createDefault(long maxHeapBytes) {
    return new CatalogTuning(
        Duration.ofMillis(100).toNanos(),
        Duration.ofMillis(1500).toNanos(),
        Duration.ofMillis(250).toNanos(),
        Duration.ofSeconds(2).toNanos(),
        Duration.ofSeconds(20).toNanos(),
        Duration.ofMillis(ClusterSetting.DEAD_NODE_DELAY.getDefaultValue()).toNanos(),
        Duration.ofSeconds(2).toNanos(),
        Duration.ofMillis(800).toNanos(),
        maxHeapBytes);
  }

  /** Returns values that make repairs frequent in a simulation of a few minutes. */
  public static CatalogTuning createSmall(RandomGenerator random) {
    CatalogTuning defaults = createDefault(/* maxHeapBytes= */ 1 << 30);
    return new CatalogTuning(
        defaults.reconcileIntervalNanos,
        defaults.callTimeoutNanos,
        defaults.describeIntervalNanos,
        defaults.downTimeoutNanos,
        Duration.ofSeconds(random.nextInt(3, 21)).toNanos(),
        Duration.ofSeconds(random.nextInt(30, 120)).toNanos(),
        Duration.ofMillis(random.nextInt(1000, 4000)).toNanos(),
        Duration.ofMillis(random.nextInt(1, 200)).toNanos(),
        defaults.maxHeapBytes);
  }
}
