package io.flotilla.simulator.fault;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.node.replica.Replica;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.Map;

/**
 * Follows the manual for a group whose running majority waits for a destroyed machine, because
 * nothing can verify a rebooted disk: starts that node ID with empty directories. No group may
 * depend on a retired machine, and no node may wait although it has the evidence to continue.
 */
final class MachineReplacement {
  private static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Far more than a witness needs, and than most network faults last. */
  private static final int MAX_WAIT_SECONDS = 20;

  private final SimulatedCluster cluster;
  private final WitnessedFailures failures;
  private final Map<Integer, Integer> waitSecondsByNode = new HashMap<>();

  private MachineReplacement(SimulatedCluster cluster) {
    this.cluster = cluster;
    failures = WitnessedFailures.install(cluster);
  }

  static void install(SimulatedCluster cluster) {
    new MachineReplacement(cluster).replaceAwaitedMachines();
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
    return requireNonNull(node.findNode())
            .getDiskVerifier()
            .listAwaitedNodes(groupId)
            .contains(nodeId)
        && !failures.hasEvidence(node, groupId, nodeId)
        && replica
            .getStatus()
            .configuration()
            .hasQuorum(voter -> !cluster.getNode(voter.nodeId()).hasLostMember(groupId));
  }
}
