package io.flotilla.simulator.fault;

import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;

/**
 * Large wall clock jumps in both directions. Several nodes, or all, can jump by the same amount, as
 * with a wrong time server. The jumps stop no node, so they run in addition to the other faults.
 */
public final class ClockFaults {
  private static final List<Duration> MAX_JUMPS =
      List.of(Duration.ofHours(6), Duration.ofDays(100), Duration.ofDays(3650));

  private static final int MAX_INTERVAL_MILLIS = 2_000;

  private ClockFaults() {}

  /** The jumps continue until the end of the run. */
  public static void startJumps(SimulatedCluster cluster) {
    cluster.scheduleWithin(
        0,
        MAX_INTERVAL_MILLIS,
        () -> {
          shiftWallClocks(cluster, new Targets(cluster).pickNodes());
          startJumps(cluster);
        });
  }

  private static void shiftWallClocks(SimulatedCluster cluster, List<SimulatedNode> nodes) {
    long maxJumpMillis = cluster.pickElement(MAX_JUMPS).toMillis();
    long jumpMillis = cluster.getRandom().nextLong(-maxJumpMillis, maxJumpMillis);
    cluster
        .getLog()
        .recordEvent(
            "Fault large clock jump: nodeIds={} jumpMillis={}", Targets.listIds(nodes), jumpMillis);
    for (SimulatedNode node : nodes) {
      SimulatedProcess process = node.getMachine().findProcess();
      if (process != null) {
        process.shiftWallClock(jumpMillis);
      }
    }
  }
}
