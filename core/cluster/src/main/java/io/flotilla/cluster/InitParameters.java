package io.flotilla.cluster;

import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.raft.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The operator's arguments to init, and the founding record that follows from them. */
record InitParameters(
    String requestId, int groupCount, int expectedNodeCount, int replicationFactor) {

  /** Returns why the parameters are invalid on any nodes, or null. */
  @Nullable String findError() {
    if (groupCount < 1) {
      return "--groups must be at least 1, but is " + groupCount;
    }
    if (replicationFactor < 1) {
      return "--replication-factor must be at least 1, but is " + replicationFactor;
    }
    if (expectedNodeCount < replicationFactor) {
      return "--expected-nodes is %d, but must be at least --replication-factor, which is %d"
          .formatted(expectedNodeCount, replicationFactor);
    }
    return null;
  }

  /** Returns why {@code nodes}, which are sorted by ID, cannot form the cluster, or null. */
  @Nullable String findPlacementError(List<NodeInfo> nodes) {
    for (int i = 1; i < nodes.size(); i++) {
      NodeInfo first = nodes.get(i - 1);
      NodeInfo second = nodes.get(i);
      if (first.nodeId() == second.nodeId()) {
        return "The nodes at %s and %s both have --node-id %d. Stop one of them."
            .formatted(first.peerAddress(), second.peerAddress(), first.nodeId());
      }
    }
    long hostCount = nodes.stream().map(NodeInfo::host).distinct().count();
    if (hostCount < replicationFactor) {
      return "--replication-factor is %d, but the %d nodes have %d distinct --host values. Add hosts or lower the replication factor."
          .formatted(replicationFactor, nodes.size(), hostCount);
    }
    return null;
  }

  /** Each catalog voter is the lowest node on an unused host in a zone with the fewest voters. */
  BootstrapRecord createBootstrapRecord(long clusterId, List<NodeInfo> nodes, int formatVersion) {
    List<NodeInfo> candidates = new ArrayList<>(nodes);
    Map<String, Integer> voterCountsByZone = new HashMap<>();
    List<Member> voters = new ArrayList<>();
    while (voters.size() < Topology.getCatalogVoterCount(replicationFactor)) {
      NodeInfo chosen =
          Collections.min(
              candidates,
              Comparator.comparingInt(
                      (NodeInfo node) -> voterCountsByZone.getOrDefault(node.zone(), 0))
                  .thenComparingInt(NodeInfo::nodeId));
      candidates.removeIf(node -> node.host().equals(chosen.host()));
      voterCountsByZone.merge(chosen.zone(), 1, Integer::sum);
      voters.add(new Member(voters.size() + 1, chosen.nodeId(), chosen.directoryId()));
    }
    return new BootstrapRecord(
        clusterId,
        nodes,
        List.copyOf(voters),
        groupCount,
        replicationFactor,
        formatVersion,
        requestId);
  }

  boolean matchesBootstrapRecord(BootstrapRecord bootstrapRecord) {
    return requestId.equals(bootstrapRecord.requestId())
        && groupCount == bootstrapRecord.groupCount()
        && replicationFactor == bootstrapRecord.replicationFactor();
  }
}
