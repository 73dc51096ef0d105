package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;

import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Rolls machines back so that their nodes cannot detect it at the next start: the kernel's memory
 * returns with both disks, and no start counter has risen since.
 */
final class MemorySnapshots {
  private final List<SimulatedNode> nodes;
  private final Map<SimulatedDisk, SimulatedDisk> copies = new LinkedHashMap<>();

  MemorySnapshots(List<SimulatedNode> nodes) {
    this.nodes = nodes;
    for (SimulatedNode node : nodes) {
      SimulatedMachine machine = node.getMachine();
      List.of(machine.getDataDisk(), machine.getStateDisk(), machine.getVolatileFiles())
          .forEach(disk -> copies.put(disk, disk.copy()));
    }
  }

  /** Restarts the nodes from the snapshots. */
  void restoreNodes(ScenarioCluster cluster) {
    nodes.forEach(node -> node.getMachine().crashProcess());
    // A heartbeat of a crashed leader that is still in flight would expose the rollback.
    cluster.runFor(ofMillis(1));
    copies.forEach(SimulatedDisk::restoreFrom);
    nodes.forEach(cluster::startNode);
  }
}
