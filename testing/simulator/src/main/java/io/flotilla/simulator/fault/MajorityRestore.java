package io.flotilla.simulator.fault;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.raft.Lifecycle;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.fault.Backups.Backup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Restores the majority of a group from backups, and checks that none of them votes. */
final class MajorityRestore {
  /** A majority that boots from block-level snapshots equals one after a power failure. */
  private static final List<Restore> DETECTABLE_RESTORES =
      List.of(Restore.WITH_ERASED_STATE, Restore.VOLUME_SNAPSHOT, Restore.COPIED_FILES);

  private static final long OBSERVATION_NANOS = SECONDS.toNanos(5);

  private final SimulatedCluster cluster;
  private final LossGate gate;
  private final Map<SimulatedNode, Backup> backups = new HashMap<>();

  MajorityRestore(SimulatedCluster cluster, LossGate gate) {
    this.cluster = cluster;
    this.gate = gate;
  }

  void takeBackups(List<SimulatedNode> voterNodes) {
    voterNodes.forEach(node -> backups.put(node, Backup.copyDisks(node)));
  }

  /** Returns whether the voters are still those of {@link #takeBackups}. */
  boolean hasBackups(List<SimulatedNode> voterNodes) {
    return backups.keySet().containsAll(voterNodes);
  }

  /** Runs the simulation. */
  void restoreNodes(int groupId, List<SimulatedNode> nodes) {
    cluster.getLog().recordEvent("Fault restored majority: nodeIds={}", Targets.listIds(nodes));
    for (SimulatedNode node : nodes) {
      gate.markOutdated(node);
      // After this start, even the backup of an idle node is outdated.
      node.getMachine().crashProcess();
      node.start();
      Restore restore =
          node.findNode() == null ? Restore.COPIED_FILES : cluster.pickElement(DETECTABLE_RESTORES);
      restore.restoreBackup(node.getMachine(), requireNonNull(backups.get(node)));
    }
    // A power loss before the end of the start turns a volume snapshot into an undetectable one.
    nodes.forEach(SimulatedNode::start);
    if (nodes.stream().allMatch(node -> node.findNode() != null)
        && cluster
            .getSimulation()
            .tryRunUntil(() -> areActive(groupId, nodes), OBSERVATION_NANOS)) {
      throw new PromiseViolation(
          "Restored disks verify each other",
          "groupId=%d nodeIds=%s".formatted(groupId, Targets.listIds(nodes)));
    }
  }

  private static boolean areActive(int groupId, List<SimulatedNode> nodes) {
    return nodes.stream()
        .map(node -> node.getReplicaStatuses().get(groupId))
        .allMatch(status -> status != null && status.lifecycle() == Lifecycle.ACTIVE);
  }
}
