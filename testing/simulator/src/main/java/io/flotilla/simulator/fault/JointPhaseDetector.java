package io.flotilla.simulator.fault;

import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftStatus;
import io.flotilla.raft.Role;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Notices a joint configuration as its leader sends it. The phase is too short to be hit by chance.
 */
final class JointPhaseDetector {
  private record ConfigurationId(int groupId, long index) {}

  private final SimulatedCluster cluster;
  private final Set<ConfigurationId> detectedIds = new HashSet<>();

  JointPhaseDetector(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * If {@code sender} has just appended a joint configuration, returns it and the incoming or the
   * outgoing voter, which together form exactly one of two majorities. Otherwise returns no nodes.
   */
  List<SimulatedNode> findSingleMajority(SimulatedNode sender) {
    for (Map.Entry<Integer, RaftStatus> entry : sender.getReplicaStatuses().entrySet()) {
      Configuration joint = entry.getValue().configuration();
      if (joint.isJoint()
          && entry.getValue().role() == Role.LEADER
          && detectedIds.add(new ConfigurationId(entry.getKey(), joint.index()))) {
        List<Member> changing =
            joint.listVoters().stream()
                .filter(
                    voter ->
                        joint.voters().contains(voter) != joint.outgoingVoters().contains(voter))
                .toList();
        return List.of(sender, cluster.getNode(cluster.pickElement(changing).nodeId()));
      }
    }
    return List.of();
  }
}
