package io.flotilla.simulator.fault;

import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;

/**
 * Runs a retired machine for the duration of the fault: erased, or with its directories, which have
 * stale replicas if it was down during its retirement.
 */
final class FormerMemberFault implements Fault {
  private final SimulatedCluster cluster;

  FormerMemberFault(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public Runnable inject() {
    List<SimulatedNode> retiredNodes =
        cluster.listDecommissionedNodeIds().stream()
            .map(cluster::getNode)
            .filter(node -> node.isRetired() && node.getMachine().findProcess() == null)
            .toList();
    if (retiredNodes.isEmpty()) {
      return () -> {};
    }
    SimulatedNode node = cluster.pickElement(retiredNodes);
    boolean erased = cluster.getRandom().nextInt(3) == 0;
    if (erased) {
      node.getMachine().getDataDisk().erase();
      node.getMachine().getStateDisk().erase();
    }
    cluster
        .getLog()
        .recordEvent(
            "Fault return of a former member, " + (erased ? "erased" : "stale") + ": nodeId={}",
            node.getNodeId());
    node.startProcess();
    return node.getMachine()::losePower;
  }
}
