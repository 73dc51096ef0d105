package io.flotilla.simulator.fault;

import static java.util.Objects.requireNonNull;

import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Empties a data directory or restores it from a backup, with or without its state directory. To
 * stay within the failure model, a disk is lost only while every group has all its copies.
 */
final class DiskLossFaults {
  /** Longer than an election timeout, so that leaders have noticed the previous loss. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final SimulatedCluster cluster;
  private final Targets targets;
  private final Map<SimulatedNode, SimulatedDisk> backups = new LinkedHashMap<>();
  private long lastLossNanos;

  DiskLossFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.targets = new Targets(cluster);
  }

  List<Fault> listFaults() {
    return List.of(
        () -> loseDisk("Fault emptied disk", targets.pickNode(), SimulatedDisk::erase),
        this::rollBackDisk);
  }

  private Runnable rollBackDisk() {
    if (backups.isEmpty() || cluster.getRandom().nextInt(3) == 0) {
      SimulatedNode node = targets.pickNode();
      cluster.getLog().recordEvent("Backup: nodeId={}", node.getNodeId());
      backups.put(node, node.getMachine().getDataDisk().copy());
      return () -> {};
    }
    SimulatedNode node = cluster.pickElement(List.copyOf(backups.keySet()));
    SimulatedDisk backup = requireNonNull(backups.get(node));
    return loseDisk("Fault rolled-back disk", node, disk -> disk.restoreFrom(backup));
  }

  private Runnable loseDisk(String name, SimulatedNode node, Consumer<SimulatedDisk> damage) {
    if (node.isDecommissioned()
        || cluster.getNanoTime() - lastLossNanos < MIN_INTERVAL_NANOS
        || cluster.listNodes().stream().anyMatch(other -> other.findNode() == null)
        || !cluster.isFullyReplicated()) {
      return () -> {};
    }
    lastLossNanos = cluster.getNanoTime();
    boolean markerLost = cluster.getRandom().nextBoolean();
    cluster.getLog().recordEvent(name + ": nodeId={} markerLost={}", node.getNodeId(), markerLost);
    SimulatedMachine machine = node.getMachine();
    machine.losePower();
    damage.accept(machine.getDataDisk());
    if (markerLost) {
      machine.getStateDisk().erase();
    }
    return node::start;
  }
}
