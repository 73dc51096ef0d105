package io.flotilla.catalog.planner;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Replacement;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes of all replicas, planned or automatic, and counts each choice against later
 * ones. Of the nodes without an {@link ExclusionReason}, it takes those in the zones with the
 * fewest voters of the group, and of these the emptiest.
 */
public final class ReplicaPlacer {
  private static final int MAX_DESCRIBED_NODE_COUNT = 4;

  /** The outgoing voter of an addition. No node has a negative ID, so every member stays. */
  private static final Member ABSENT_MEMBER = new Member(Long.MAX_VALUE, -1, 0);

  /** What one new replica needs. {@code peers} are the nodes of its group's other future voters. */
  private record Constraints(
      List<NodeInfo> peers, List<String> occupiedHosts, long replicaBytes, long heapBytes) {
    Constraints(List<NodeInfo> peers, List<String> occupiedHosts, long replicaBytes) {
      this(peers, occupiedHosts, replicaBytes, /* heapBytes= */ 0);
    }
  }

  /** The founding nodes have just answered init, and store nothing. */
  private static final class BootstrapMeasurements implements Measurements {
    @Override
    public boolean isUp(int nodeId) {
      return true;
    }

    @Override
    public long getUsableDiskBytes(int nodeId) {
      return 0;
    }

    @Override
    public long getStoredBytes(int groupId) {
      return 0;
    }

    @Override
    public GroupResponse.@Nullable PartitionStatus findPartition(int partitionId) {
      return null;
    }
  }

  private final CatalogState state;
  private final DiskBudget budget;

  /** The nodes that are neither retiring nor retired, by ID. */
  private final Map<Integer, NodeInfo> candidates = new TreeMap<>();

  /** The reasons that hold for every group. */
  private final Map<Integer, ExclusionReason> exclusionsByNode = new HashMap<>();

  /** By node ID. Empty for a plan, whose final state {@link HeapLimits} checks instead. */
  private final Map<Integer, Long> freeHeapBytes = new HashMap<>();

  /** Data replicas only. */
  private final Int2IntOpenHashMap replicaCounts = new Int2IntOpenHashMap();

  private final IntSet catalogNodeIds = new IntOpenHashSet();

  /** The recorded moves, by outgoing voter. */
  private final Map<Member, NodeInfo> successors = new HashMap<>();

  private ReplicaPlacer(
      CatalogState state, Measurements measurements, DiskBudget budget, List<NodeInfo> nodes) {
    this.state = state;
    this.budget = budget;
    for (NodeInfo node : nodes) {
      candidates.put(node.nodeId(), node);
      exclusionsByNode.compute(
          node.nodeId(), (id, _) -> findNodeExclusion(state, measurements, id));
    }
  }

  static ReplicaPlacer createForBootstrap(List<NodeInfo> nodes) {
    CatalogState state = CatalogState.createEmpty();
    var measurements = new BootstrapMeasurements();
    return new ReplicaPlacer(state, measurements, new DiskBudget(state, measurements), nodes);
  }

  /** Replicas of draining groups and of {@code droppedGroupIds} are not counted. */
  public static ReplicaPlacer create(
      CatalogState state, Measurements measurements, List<Integer> droppedGroupIds) {
    ReplicaPlacer placer =
        create(
            state, measurements, new DiskBudget(state, measurements), List.of(), droppedGroupIds);
    placer.freeHeapBytes.putAll(HeapLimits.computeFreeBytes(state, measurements));
    return placer;
  }

  static ReplicaPlacer create(
      CatalogState state,
      Measurements measurements,
      DiskBudget budget,
      List<Integer> retiredNodeIds,
      List<Integer> droppedGroupIds) {
    List<NodeInfo> nodes =
        state.getNodeGroupTable().listNodes().stream()
            .map(CatalogNode::info)
            .filter(node -> state.acceptsReplicas(node.nodeId()))
            .filter(node -> !retiredNodeIds.contains(node.nodeId()))
            .toList();
    var placer = new ReplicaPlacer(state, measurements, budget, nodes);
    for (CatalogGroup group : state.getNodeGroupTable().listDataGroups()) {
      if (!droppedGroupIds.contains(group.groupId())
          && !state.getOperations().isDraining(group.groupId())) {
        group.listFutureVoters().forEach(voter -> placer.replicaCounts.addTo(voter.nodeId(), 1));
      }
    }
    state
        .getNodeGroupTable()
        .getGroup(CATALOG_GROUP_ID)
        .listFutureVoters()
        .forEach(voter -> placer.catalogNodeIds.add(voter.nodeId()));
    return placer;
  }

  public int getReplicaCount(int nodeId) {
    return replicaCounts.get(nodeId);
  }

  /** A voter of the catalog stores little, and counts as half a data replica. */
  private int getHalfReplicaCount(int nodeId) {
    return 2 * getReplicaCount(nodeId) + (catalogNodeIds.contains(nodeId) ? 1 : 0);
  }

  boolean hasSuccessor(Member voter) {
    return successors.containsKey(voter);
  }

  public void recordMove(CatalogGroup group, Member outgoing, int targetNodeId) {
    successors.put(outgoing, getNode(targetNodeId));
    recordRemoval(group, outgoing);
    recordAddition(group, targetNodeId);
  }

  private void recordRemoval(CatalogGroup group, Member voter) {
    if (group.groupId() == CATALOG_GROUP_ID) {
      catalogNodeIds.remove(voter.nodeId());
    } else {
      replicaCounts.addTo(voter.nodeId(), -1);
    }
  }

  public void recordAddition(CatalogGroup group, int targetNodeId) {
    if (group.groupId() == CATALOG_GROUP_ID) {
      catalogNodeIds.add(targetNodeId);
    } else {
      replicaCounts.addTo(targetNodeId, 1);
      freeHeapBytes.computeIfPresent(
          targetNodeId,
          (_, freeBytes) -> freeBytes - HeapLimits.estimateReplicaBytes(state, group));
      budget.reserveBytes(targetNodeId, budget.getReplicaBytes(group.groupId()));
    }
  }

  /** Returns the nodes for a new group that receives no history. */
  public List<Integer> placeGroup(int replicationFactor) throws RefusalException {
    return chooseNodes(replicationFactor, /* replicaBytes= */ 0, /* checksZones= */ false);
  }

  /** Returns the nodes for the substitute of {@code group}, which has never had a leader. */
  public List<Integer> placeSubstitute(CatalogGroup group) throws RefusalException {
    return chooseNodes(
        group.getTargetVoterCount(), budget.releaseGroup(group), /* checksZones= */ true);
  }

  /** Returns the nodes for the new group {@code groupId} of a plan. */
  List<Integer> placePlannedGroup(int groupId) throws RefusalException {
    return chooseNodes(
        state.getNodeGroupTable().getReplicationFactor(),
        budget.getReplicaBytes(groupId),
        /* checksZones= */ true);
  }

  /** Returns the nodes for the further voters with which {@code group} has {@code voterCount}. */
  List<Integer> placeAdditions(CatalogGroup group, int voterCount) throws RefusalException {
    List<NodeInfo> peers = createConstraints(group, ABSENT_MEMBER).peers;
    List<Integer> nodeIds =
        chooseNodes(
            peers, voterCount, budget.getReplicaBytes(group.groupId()), /* checksZones= */ true);
    if (group.groupId() == CATALOG_GROUP_ID) {
      nodeIds.forEach(nodeId -> replicaCounts.addTo(nodeId, -1));
    }
    return nodeIds;
  }

  /** Returns the nodes of the voters without which {@code group} has {@code voterCount}. */
  List<Integer> planRemovals(CatalogGroup group, int voterCount) {
    List<Member> voters = new ArrayList<>(group.listFutureVoters());
    List<Integer> nodeIds = new ArrayList<>();
    while (voters.size() > voterCount) {
      Member removed =
          chooseRemoval(voters, voter -> findExclusion(voter.nodeId()) != null ? 0 : 1);
      voters.remove(removed);
      nodeIds.add(removed.nodeId());
      recordRemoval(group, removed);
    }
    return nodeIds;
  }

  /**
   * Returns a voter in a zone with the most of {@code voters}: of those with the lowest {@code
   * rank}, the one on the fullest node.
   */
  public Member chooseRemoval(List<Member> voters, ToIntFunction<Member> rank) {
    List<NodeInfo> nodes = voters.stream().map(voter -> getNode(voter.nodeId())).toList();
    return Collections.min(
        voters,
        Comparator.<Member>comparingInt(voter -> -countInZone(nodes, getNode(voter.nodeId())))
            .thenComparingInt(rank)
            .thenComparingInt(voter -> -getHalfReplicaCount(voter.nodeId()))
            .thenComparingLong(voter -> -voter.replicaId()));
  }

  private List<Integer> chooseNodes(int voterCount, long replicaBytes, boolean checksZones)
      throws RefusalException {
    return chooseNodes(List.of(), voterCount, replicaBytes, checksZones);
  }

  /** Returns the nodes that complete {@code peers} to {@code voterCount} voters. */
  private List<Integer> chooseNodes(
      List<NodeInfo> peers, int voterCount, long replicaBytes, boolean checksZones)
      throws RefusalException {
    List<NodeInfo> chosen = new ArrayList<>(peers);
    while (chosen.size() < voterCount) {
      var constraints =
          new Constraints(chosen, chosen.stream().map(NodeInfo::host).toList(), replicaBytes);
      List<NodeInfo> best = listBestNodes(constraints, candidates.values().stream());
      if (best.isEmpty()) {
        throw new RefusalException(
            "A group needs running nodes on different hosts: replication_factor=%d available_hosts=%d%s; add nodes on other hosts"
                .formatted(voterCount, chosen.size(), describeExclusions(constraints, _ -> true)));
      }
      NodeInfo node = chooseFromLargestDomain(best);
      if (checksZones) {
        checkZone(constraints, node, voterCount);
      }
      chosen.add(node);
      replicaCounts.addTo(node.nodeId(), 1);
      budget.reserveBytes(node.nodeId(), replicaBytes);
    }
    return chosen.stream().skip(peers.size()).map(NodeInfo::nodeId).sorted().toList();
  }

  /** Returns the best other node to succeed {@code outgoing}, or null if none is eligible. */
  public @Nullable NodeInfo findSuccessor(CatalogGroup group, Member outgoing) {
    return findSuccessor(group, outgoing, _ -> true);
  }

  public @Nullable NodeInfo findSuccessor(
      CatalogGroup group, Member outgoing, Predicate<NodeInfo> filter) {
    return findBestNode(
        createSuccessorConstraints(group, outgoing),
        filter.and(node -> node.nodeId() != outgoing.nodeId()));
  }

  /** Returns whether a node other than the incoming one could carry out {@code replacement}. */
  public boolean hasAlternative(CatalogGroup group, Replacement replacement) {
    Constraints constraints = createConstraints(group, replacement.outgoing());
    return candidates.values().stream()
        .filter(node -> node.nodeId() != replacement.outgoing().nodeId())
        .filter(node -> node.nodeId() != replacement.incoming().nodeId())
        .anyMatch(node -> findExclusion(constraints, node) == null);
  }

  /**
   * Returns the best node for a further voter of the recovered {@code group}, or null if none is
   * eligible. A former member reuses its segments, so a node without room is the last resort. A
   * group of two voters stops with either, so the catalog's nodes, which the recovery needs anyway,
   * are not avoided.
   */
  public @Nullable NodeInfo findAddition(CatalogGroup group) {
    Constraints constraints = createConstraints(group, ABSENT_MEMBER);
    return Stream.of(constraints, new Constraints(constraints.peers, constraints.occupiedHosts, 0))
        .flatMap(attempt -> listEmptiestNodes(attempt, candidates.values().stream()).stream())
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns an eligible node for a further voter of {@code group}, or null. It is one of {@code
   * plannedNodeIds} unless another node is in a zone with fewer voters.
   */
  public @Nullable NodeInfo findPlannedAddition(CatalogGroup group, List<Integer> plannedNodeIds) {
    Constraints constraints = createConstraints(group, ABSENT_MEMBER);
    NodeInfo best = findBestNode(constraints, _ -> true);
    NodeInfo planned = findBestNode(constraints, node -> plannedNodeIds.contains(node.nodeId()));
    if (planned != null
        && best != null
        && countInZone(constraints.peers, planned) <= countInZone(constraints.peers, best)) {
      return planned;
    }
    if (best == null) {
      return null;
    }
    // A zone whose nodes are merely absent must not leave the group dependent on another one.
    return findZoneExclusions(constraints, best, group.getTargetVoterCount()).isEmpty()
        ? best
        : null;
  }

  /** Returns why the nodes on free hosts cannot become voters, as a message's suffix. */
  public String describeAdditionExclusions(CatalogGroup group) {
    return describeExclusions(group, ABSENT_MEMBER);
  }

  /** Returns why {@code nodeId} can take no replica of any group, or null. */
  @Nullable ExclusionReason findExclusion(int nodeId) {
    return candidates.containsKey(nodeId) ? exclusionsByNode.get(nodeId) : ExclusionReason.RETIRED;
  }

  /** Returns why {@code nodeId} cannot succeed {@code outgoing}, or null. */
  public @Nullable ExclusionReason findExclusion(CatalogGroup group, Member outgoing, int nodeId) {
    return candidates.containsKey(nodeId)
        ? findExclusion(createConstraints(group, outgoing), getNode(nodeId))
        : ExclusionReason.RETIRED;
  }

  private @Nullable ExclusionReason findExclusion(Constraints constraints, NodeInfo node) {
    int nodeId = node.nodeId();
    if (constraints.occupiedHosts.contains(node.host())) {
      return ExclusionReason.SHARED_HOST;
    }
    ExclusionReason reason = exclusionsByNode.get(nodeId);
    if (reason != null) {
      return reason;
    }
    if (!budget.hasRoom(nodeId, constraints.replicaBytes)) {
      return ExclusionReason.INSUFFICIENT_SPACE;
    }
    return constraints.heapBytes > 0
            && constraints.heapBytes > freeHeapBytes.getOrDefault(nodeId, Long.MAX_VALUE)
        ? ExclusionReason.INSUFFICIENT_HEAP
        : null;
  }

  private static @Nullable ExclusionReason findNodeExclusion(
      CatalogState state, Measurements measurements, int nodeId) {
    if (state.getMaintenance().isInMaintenance(nodeId)) {
      return ExclusionReason.MAINTENANCE;
    }
    if (!measurements.isServing(nodeId)) {
      return ExclusionReason.DOWN;
    }
    if (measurements.hasOutdatedRelease(nodeId)) {
      return ExclusionReason.OUTDATED_RELEASE;
    }
    if (measurements.getUsableDiskBytes(nodeId) < 0) {
      return ExclusionReason.FULL_DISK;
    }
    return measurements.isStalled(nodeId) ? ExclusionReason.STALLED : null;
  }

  /** Returns why the nodes on free hosts cannot succeed {@code outgoing}, as a message's suffix. */
  public String describeExclusions(CatalogGroup group, Member outgoing) {
    return describeExclusions(
        createSuccessorConstraints(group, outgoing), node -> node.nodeId() != outgoing.nodeId());
  }

  private String describeExclusions(Constraints constraints, Predicate<NodeInfo> filter) {
    List<String> descriptions = new ArrayList<>();
    for (NodeInfo node : candidates.values()) {
      ExclusionReason reason = findExclusion(constraints, node);
      if (reason != null
          && reason != ExclusionReason.SHARED_HOST
          && filter.test(node)
          && descriptions.size() < MAX_DESCRIBED_NODE_COUNT) {
        descriptions.add(
            reason == ExclusionReason.INSUFFICIENT_SPACE
                ? "a replica would overfill the disk of node %d: %s"
                    .formatted(
                        node.nodeId(),
                        budget.describeShortage(node.nodeId(), constraints.replicaBytes))
                : reason.describeNode(node.nodeId()));
      }
    }
    return descriptions.isEmpty() ? "" : " (%s)".formatted(String.join(", ", descriptions));
  }

  /**
   * Returns a negative number if the zone of {@code target} has fewer other voters of {@code group}
   * than that of {@code outgoing}, and a positive one if it has more.
   */
  public int compareZones(CatalogGroup group, Member outgoing, NodeInfo target) {
    List<NodeInfo> peers = createConstraints(group, outgoing).peers;
    return countInZone(peers, target) - countInZone(peers, getNode(outgoing.nodeId()));
  }

  /**
   * Returns the nodes, eligible or not, whose zone has fewer other voters than {@code target}'s.
   */
  public Stream<NodeInfo> streamNodesInBetterZones(
      CatalogGroup group, Member outgoing, NodeInfo target) {
    List<NodeInfo> peers = createConstraints(group, outgoing).peers;
    return candidates.values().stream()
        .filter(node -> countInZone(peers, node) < countInZone(peers, target));
  }

  /** Returns whether an outage of the zone of {@code voter} would leave no quorum. */
  public boolean dependsOnZone(CatalogGroup group, Member voter) {
    List<NodeInfo> peers = createConstraints(group, voter).peers;
    return dependsOnZone(peers, getNode(voter.nodeId()), peers.size() + 1);
  }

  private static boolean dependsOnZone(List<NodeInfo> peers, NodeInfo node, int voterCount) {
    return !node.zone().isEmpty() && voterCount - (countInZone(peers, node) + 1) <= voterCount / 2;
  }

  boolean sharesHost(CatalogGroup group, Member voter) {
    String host = getNode(voter.nodeId()).host();
    return createConstraints(group, voter).peers.stream()
        .anyMatch(peer -> peer.host().equals(host));
  }

  /** Refuses a dependency on the zone of {@code target} that an excluded node would avoid. */
  void checkZone(CatalogGroup group, Member outgoing, NodeInfo target) throws RefusalException {
    checkZone(createConstraints(group, outgoing), target, group.getTargetVoterCount());
  }

  private void checkZone(Constraints constraints, NodeInfo target, int voterCount)
      throws RefusalException {
    String exclusions = findZoneExclusions(constraints, target, voterCount);
    if (!exclusions.isEmpty()) {
      throw new RefusalException(
          "The operation would make a group depend on zone '%s', because no node of another zone can take its replica%s; add a node there, or restore or retire those nodes"
              .formatted(target.zone(), exclusions));
    }
  }

  /** Describes the excluded nodes that would avoid a dependency on the zone of {@code target}. */
  private String findZoneExclusions(Constraints constraints, NodeInfo target, int voterCount) {
    int peerCount = countInZone(constraints.peers, target);
    return dependsOnZone(constraints.peers, target, voterCount)
        ? describeExclusions(constraints, node -> countInZone(constraints.peers, node) < peerCount)
        : "";
  }

  /**
   * The host of the running replacement of {@code outgoing} is free: it has no second successor.
   */
  private Constraints createConstraints(CatalogGroup group, Member outgoing) {
    List<String> hosts =
        new ArrayList<>(state.getNodeGroupTable().listOccupiedHosts(group, outgoing));
    List<Member> voters = new ArrayList<>(group.listFutureVoters());
    Replacement running = group.findReplacement(outgoing.replicaId());
    voters.remove(running == null ? outgoing : running.incoming());
    if (running != null && running.incoming().nodeId() != outgoing.nodeId()) {
      hosts.remove(getNode(running.incoming().nodeId()).host());
    }
    List<NodeInfo> peers =
        voters.stream()
            .map(voter -> successors.getOrDefault(voter, getNode(voter.nodeId())))
            .toList();
    peers.forEach(peer -> hosts.add(peer.host()));
    return new Constraints(peers, hosts, budget.getReplicaBytes(group.groupId()));
  }

  private Constraints createSuccessorConstraints(CatalogGroup group, Member outgoing) {
    Constraints base = createConstraints(group, outgoing);
    return new Constraints(
        base.peers,
        base.occupiedHosts,
        base.replicaBytes,
        HeapLimits.estimateReplicaBytes(state, group));
  }

  private @Nullable NodeInfo findBestNode(Constraints constraints, Predicate<NodeInfo> filter) {
    List<NodeInfo> best = listBestNodes(constraints, candidates.values().stream().filter(filter));
    return best.isEmpty() ? null : best.getFirst();
  }

  private List<NodeInfo> listBestNodes(Constraints constraints, Stream<NodeInfo> nodes) {
    return keepLowest(
        listEmptiestNodes(constraints, nodes), node -> getHalfReplicaCount(node.nodeId()));
  }

  private List<NodeInfo> listEmptiestNodes(Constraints constraints, Stream<NodeInfo> nodes) {
    List<NodeInfo> eligible =
        nodes.filter(node -> findExclusion(constraints, node) == null).toList();
    return keepLowest(
        keepLowest(eligible, node -> countInZone(constraints.peers, node)),
        node -> getReplicaCount(node.nodeId()));
  }

  private NodeInfo getNode(int nodeId) {
    return state.getNodeGroupTable().getNode(nodeId).info();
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
