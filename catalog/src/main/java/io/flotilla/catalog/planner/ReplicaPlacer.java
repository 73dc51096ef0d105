package io.flotilla.catalog.planner;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Fleet;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses nodes for replicas, and counts each choice against later ones. No two members of a group
 * share a host.
 */
public final class ReplicaPlacer {
  private final List<NodeInfo> candidates;

  /** Data replicas only: a catalog replica is too small to make a node less empty. */
  private final Int2IntOpenHashMap replicaCounts = new Int2IntOpenHashMap();

  /** Creates a placer for nodes that have no replicas. */
  public ReplicaPlacer(List<NodeInfo> candidates) {
    this.candidates =
        candidates.stream().sorted(Comparator.comparingInt(NodeInfo::nodeId)).toList();
  }

  /**
   * Creates a placer for the nodes that accept replicas and match {@code isCandidate}. Replicas of
   * draining groups and of {@code droppedGroupIds} are not counted.
   */
  public static ReplicaPlacer create(
      CatalogState state, IntPredicate isCandidate, List<Integer> droppedGroupIds) {
    ReplicaPlacer placer =
        new ReplicaPlacer(
            state.getFleet().listNodes().stream()
                .map(CatalogNode::info)
                .filter(
                    node ->
                        state.acceptsReplicas(node.nodeId())
                            && !state.getMaintenance().isInMaintenance(node.nodeId())
                            && isCandidate.test(node.nodeId()))
                .toList());
    for (CatalogGroup group : state.getFleet().listDataGroups()) {
      if (!droppedGroupIds.contains(group.groupId())
          && !state.getOperations().isDraining(group.groupId())) {
        group.listFutureVoters().forEach(voter -> placer.replicaCounts.addTo(voter.nodeId(), 1));
      }
    }
    return placer;
  }

  int getReplicaCount(int nodeId) {
    return replicaCounts.get(nodeId);
  }

  public void recordMove(int groupId, int fromNodeId, int toNodeId) {
    if (groupId != CATALOG_GROUP_ID) {
      replicaCounts.addTo(fromNodeId, -1);
      replicaCounts.addTo(toNodeId, 1);
    }
  }

  /** Returns the emptiest nodes for a new group, in different zones where equally empty. */
  public List<Integer> placeGroup(int replicationFactor) throws RefusalException {
    List<NodeInfo> chosen = new ArrayList<>();
    while (chosen.size() < replicationFactor) {
      List<NodeInfo> eligible = listEligible(chosen.stream().map(NodeInfo::host).toList());
      if (eligible.isEmpty()) {
        throw new RefusalException(
            ("A group needs running nodes on different hosts: replication_factor=%d available_hosts=%d;"
                    + " add nodes on other hosts")
                .formatted(replicationFactor, chosen.size()));
      }
      eligible = keepLowest(eligible, node -> getReplicaCount(node.nodeId()));
      NodeInfo node = chooseFromLargestDomain(keepLowest(eligible, n -> countInZone(chosen, n)));
      chosen.add(node);
      replicaCounts.addTo(node.nodeId(), 1);
    }
    return chosen.stream().map(NodeInfo::nodeId).sorted().toList();
  }

  /**
   * Returns the best other node to succeed {@code outgoing}, or null if none is eligible. Zones
   * count before emptiness, so that a replacement does not reduce the zones of a group needlessly.
   *
   * @param planned nodes that are about to join the group in the place of other members
   */
  public @Nullable NodeInfo findSuccessor(
      Fleet fleet, CatalogGroup group, Member outgoing, List<NodeInfo> planned) {
    return findSuccessor(fleet, group, outgoing, planned, _ -> true);
  }

  /** Chooses only among the nodes whose IDs match {@code hasRoom}. */
  public @Nullable NodeInfo findSuccessor(
      Fleet fleet,
      CatalogGroup group,
      Member outgoing,
      List<NodeInfo> planned,
      IntPredicate hasRoom) {
    List<String> hosts = new ArrayList<>(fleet.listOccupiedHosts(group, outgoing));
    planned.forEach(node -> hosts.add(node.host()));
    List<NodeInfo> peers = new ArrayList<>(planned);
    group.listFutureVoters().stream()
        .filter(voter -> voter.nodeId() != outgoing.nodeId())
        .forEach(voter -> peers.add(fleet.getNode(voter.nodeId()).info()));
    List<NodeInfo> eligible =
        listEligible(hosts).stream()
            .filter(node -> node.nodeId() != outgoing.nodeId() && hasRoom.test(node.nodeId()))
            .toList();
    eligible = keepLowest(eligible, node -> countInZone(peers, node));
    return keepLowest(eligible, node -> getReplicaCount(node.nodeId())).stream()
        .findFirst()
        .orElse(null);
  }

  /** Returns the best node for a further voter of {@code group}, or null if none is eligible. */
  public @Nullable NodeInfo findAddition(Fleet fleet, CatalogGroup group) {
    // No node has a negative ID, so every member stays.
    return findSuccessor(fleet, group, new Member(Long.MAX_VALUE, -1, 0), List.of());
  }

  private List<NodeInfo> listEligible(List<String> occupiedHosts) {
    return candidates.stream().filter(node -> !occupiedHosts.contains(node.host())).toList();
  }

  /** Uses up the largest zone and host first, so that the last groups still find different ones. */
  private static NodeInfo chooseFromLargestDomain(List<NodeInfo> nodes) {
    return keepLargestDomains(keepLargestDomains(nodes, NodeInfo::zone), NodeInfo::host).getFirst();
  }

  private static List<NodeInfo> keepLargestDomains(
      List<NodeInfo> nodes, Function<NodeInfo, String> domain) {
    Map<String, Integer> sizes = new HashMap<>();
    nodes.forEach(node -> sizes.merge(domain.apply(node), 1, Integer::sum));
    return keepLowest(nodes, node -> -sizes.getOrDefault(domain.apply(node), 0));
  }

  private static int countInZone(List<NodeInfo> peers, NodeInfo node) {
    int count = 0;
    for (NodeInfo peer : peers) {
      count += peer.zone().equals(node.zone()) ? 1 : 0;
    }
    return count;
  }

  private static List<NodeInfo> keepLowest(List<NodeInfo> nodes, ToIntFunction<NodeInfo> cost) {
    int lowest = nodes.stream().mapToInt(cost).min().orElse(0);
    return nodes.stream().filter(node -> cost.applyAsInt(node) == lowest).toList();
  }
}
