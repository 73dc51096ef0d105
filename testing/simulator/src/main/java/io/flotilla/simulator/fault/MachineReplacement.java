package io.flotilla.simulator.fault;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.node.replica.Replica;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.Map;

/**
 * Follows the manual for a group whose running majority waits for a destroyed machine, because the
 * {@link DiskOperator} cannot confirm a rebooted disk: starts that node ID with empty directories.
 * No group may depend on a retired machine.
 */
final class MachineReplacement {
  private static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Far more than most network faults last. */
  private static final int MAX_WAIT_SECONDS = 20;

  private final SimulatedCluster cluster;
  private final LossGate gate;
  private final Map<Integer, Integer> waitSecondsByNode = new HashMap<>();

  private MachineReplacement(SimulatedCluster cluster, LossGate gate) {
    this.cluster = cluster;
    this.gate = gate;
  }

  static void install(SimulatedCluster cluster, LossGate gate) {
    new MachineReplacement(cluster, gate).replaceAwaitedMachines();
  }

  private void replaceAwaitedMachines() {
    for (int nodeId : cluster.listDecommissionedNodeIds()) {
      if (!cluster.getNode(nodeId).isDestroyed() || !isAwaited(nodeId)) {
        waitSecondsByNode.remove(nodeId);
      } else if (waitSecondsByNode.merge(nodeId, 1, Integer::sum) > MAX_WAIT_SECONDS) {
        waitSecondsByNode.remove(nodeId);
        cluster.getLog().recordEvent("Rare state - replacement of an awaited machine: {}", nodeId);
        cluster.getNode(nodeId).replaceMachine();
      }
    }
    cluster.getSimulation().schedule(POLL_INTERVAL_NANOS, this::replaceAwaitedMachines);
  }

  private boolean isAwaited(int nodeId) {
    return cluster.listNodes().stream()
        .anyMatch(
            node ->
                node.listReplicas().stream()
                    .anyMatch(replica -> isAwaitedBy(node, replica, nodeId)));
  }

  private boolean isAwaitedBy(SimulatedNode node, Replica replica, int nodeId) {
    int groupId = replica.getGroupId();
    return node.listAwaitedNodeIds(groupId).contains(nodeId)
        && gate.canBeOutdated(node)
        && replica
            .getStatus()
            .configuration()
            .hasQuorum(voter -> !cluster.getNode(voter.nodeId()).hasLostMember(groupId));
  }
}
