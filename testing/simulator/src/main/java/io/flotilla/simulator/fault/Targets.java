package io.flotilla.simulator.fault;

import io.flotilla.raft.Member;
import io.flotilla.raft.RaftStatus;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the nodes that a fault hits. It prefers the members of groups in a membership change. */
final class Targets {
  private final SimulatedCluster cluster;
  private List<SimulatedNode> focus = List.of();

  Targets(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Makes the nodes at {@code addresses} the most likely targets. */
  void setFocus(List<String> addresses) {
    focus = addresses.stream().map(cluster::getNode).toList();
  }

  SimulatedNode pickNode() {
    if (!focus.isEmpty() && cluster.getRandom().nextInt(4) != 0) {
      return cluster.pickElement(focus);
    }
    List<RaftStatus> groups = List.copyOf(cluster.getGroupStatuses().values());
    if (groups.isEmpty() || cluster.getRandom().nextInt(4) == 0) {
      return cluster.pickNode();
    }
    RaftStatus group =
        groups.stream()
            .filter(
                status ->
                    status.configuration().isJoint()
                        || !status.configuration().learners().isEmpty())
            .findFirst()
            .orElse(cluster.pickElement(groups));
    List<Member> members = group.configuration().listMembers();
    if (group.leader() != null && cluster.getRandom().nextBoolean()) {
      return cluster.getNode(group.leader().nodeId());
    }
    return members.isEmpty()
        ? cluster.pickNode()
        : cluster.getNode(cluster.pickElement(members).nodeId());
  }

  /** Returns mostly one node, sometimes two or three, and rarely all. */
  List<SimulatedNode> pickNodes() {
    int draw = cluster.getRandom().nextInt(20);
    if (draw == 0) {
      return cluster.listNodes();
    }
    return Stream.generate(this::pickNode).limit(draw < 7 ? 3 : 1).distinct().toList();
  }

  static List<Integer> listIds(List<SimulatedNode> nodes) {
    return nodes.stream().map(SimulatedNode::getNodeId).toList();
  }
}
