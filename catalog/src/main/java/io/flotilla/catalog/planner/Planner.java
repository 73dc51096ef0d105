package io.flotilla.catalog.planner;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Fleet;
import io.flotilla.catalog.state.Plan;
import io.flotilla.cluster.protocol.Founding;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.common.InvariantViolationError;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Turns the goal of an operation into a {@link Plan}. It changes nothing. */
public final class Planner {
  /** The throughput that counts as much load as one append per second. */
  private static final double BYTES_PER_APPEND = 16 << 10;

  private final CatalogState state;
  private final Fleet fleet;
  private final Measurements measurements;

  private Planner(CatalogState state, Measurements measurements) {
    this.state = state;
    this.fleet = state.getFleet();
    this.measurements = measurements;
  }

  /** Places the first data groups. Init has checked that there are enough hosts. */
  public static CatalogCommand.Found planFounding(Founding founding) {
    ReplicaPlacer placer = new ReplicaPlacer(founding.nodes());
    List<List<Integer>> groupNodeIds = new ArrayList<>();
    try {
      while (groupNodeIds.size() < founding.groupCount()) {
        groupNodeIds.add(placer.placeGroup(founding.replicationFactor()));
      }
    } catch (RefusalException e) {
      throw new InvariantViolationError("The founding cannot be placed: " + e.getMessage());
    }
    return new CatalogCommand.Found(founding, groupNodeIds);
  }

  public static Plan createPlan(CatalogState state, Measurements measurements, OperationSpec spec)
      throws RefusalException {
    SpecChecks.checkSpec(state, spec);
    Planner planner = new Planner(state, measurements);
    Plan plan =
        switch (spec) {
          case OperationSpec.Resize resize -> planner.planResize(resize);
          case OperationSpec.Rebalance _ -> planner.planRebalance();
          case OperationSpec.Move move -> planner.planMove(move);
          case OperationSpec.ReplaceNode replace -> planner.planReplacement(replace);
          case OperationSpec.RetireNodes retire -> planner.planRetirement(retire.nodes());
        };
    new PlanChecks(state, measurements, plan).checkPlan();
    return plan;
  }

  private Plan planResize(OperationSpec.Resize resize) throws RefusalException {
    List<Integer> retiredIds = resize.retireNodes().stream().distinct().sorted().toList();
    List<CatalogGroup> groups = fleet.listDataGroups();
    List<Integer> droppedIds =
        groups.stream()
            .sorted(
                Comparator.<CatalogGroup>comparingLong(
                        group -> listVotersOn(group, retiredIds).size())
                    .thenComparingInt(CatalogGroup::groupId)
                    .reversed())
            .limit(Math.max(0, groups.size() - resize.groups()))
            .map(CatalogGroup::groupId)
            .sorted()
            .toList();
    ReplicaPlacer placer = createPlacer(retiredIds, droppedIds);
    List<Integer> keptIds = new ArrayList<>(listDataGroupIds());
    keptIds.removeAll(droppedIds);
    List<Plan.NewGroup> newGroups = new ArrayList<>();
    int replicationFactor = fleet.getReplicationFactor();
    for (int groupId = fleet.getNextGroupId(); keptIds.size() < resize.groups(); groupId++) {
      newGroups.add(new Plan.NewGroup(groupId, placer.placeGroup(replicationFactor)));
      keptIds.add(groupId);
    }
    List<Plan.ReplicaMove> replicaMoves = planEvacuation(placer, retiredIds, droppedIds);
    return new Plan(newGroups, droppedIds, retiredIds, balancePartitions(keptIds), replicaMoves);
  }

  private Plan planRebalance() {
    return new Plan(
        List.of(), List.of(), List.of(), balancePartitions(listDataGroupIds()), balanceReplicas());
  }

  private Plan planMove(OperationSpec.Move move) throws RefusalException {
    int groupId = move.toGroup();
    SpecChecks.checkDataGroup(state, groupId);
    if (state.getOperations().isDraining(groupId)) {
      throw new RefusalException(
          "Group %d is being removed by a resize; choose another group".formatted(groupId));
    }
    List<Plan.PartitionMove> moves =
        SpecChecks.resolvePartitions(state, move).stream()
            .map(this::createItem)
            .filter(item -> item.groupId() != groupId || !isKnownAsSettled(item.partitionId()))
            .map(
                item ->
                    item.groupId() == groupId
                        ? createRemainingCopy(item.partitionId())
                        : new Plan.PartitionMove(item.partitionId(), groupId, item.sizeBytes()))
            .toList();
    return Plan.EMPTY.withPartitionMoves(moves);
  }

  private Plan planReplacement(OperationSpec.ReplaceNode replace) throws RefusalException {
    int targetId = replace.withNode();
    if (!state.acceptsReplicas(targetId) || !measurements.isUp(targetId)) {
      throw new RefusalException(
          "Node %d cannot take replicas because it is %s; choose another node"
              .formatted(
                  targetId, state.acceptsReplicas(targetId) ? "down" : "retiring or retired"));
    }
    String host = fleet.getNode(targetId).info().host();
    List<Integer> retiredIds = List.of(replace.node());
    List<Plan.ReplicaMove> moves = new ArrayList<>();
    for (CatalogGroup group : fleet.listGroups()) {
      for (Member voter : listVotersOn(group, retiredIds)) {
        if (fleet.listOccupiedHosts(group, voter).contains(host)) {
          throw new RefusalException(
              "Node %d cannot replace node %d: host '%s' already has a member of %s; choose a node on another host"
                  .formatted(targetId, replace.node(), host, Names.formatGroup(group.groupId())));
        }
        moves.add(createReplicaMove(group, voter, targetId));
      }
    }
    return new Plan(List.of(), List.of(), retiredIds, List.of(), moves);
  }

  private Plan planRetirement(List<Integer> nodeIds) throws RefusalException {
    List<Integer> retiredIds = nodeIds.stream().distinct().sorted().toList();
    return new Plan(
        List.of(),
        List.of(),
        retiredIds,
        List.of(),
        planEvacuation(createPlacer(retiredIds, List.of()), retiredIds, List.of()));
  }

  private List<Plan.ReplicaMove> planEvacuation(
      ReplicaPlacer placer, List<Integer> retiredIds, List<Integer> droppedIds)
      throws RefusalException {
    List<Plan.ReplicaMove> moves = new ArrayList<>();
    for (CatalogGroup group : fleet.listGroups()) {
      if (droppedIds.contains(group.groupId())) {
        continue;
      }
      List<NodeInfo> planned = new ArrayList<>();
      for (Member voter : listVotersOn(group, retiredIds)) {
        NodeInfo target = placer.findSuccessor(fleet, group, voter, planned);
        if (target == null) {
          throw new RefusalException(
              "No node can take the replica of %s from node %d: it needs a running node on a host without a member of that group; add a node first"
                  .formatted(Names.formatGroup(group.groupId()), voter.nodeId()));
        }
        planned.add(target);
        placer.recordMove(group.groupId(), voter.nodeId(), target.nodeId());
        moves.add(createReplicaMove(group, voter, target.nodeId()));
      }
    }
    return moves;
  }

  /** Moves replicas to nodes that have at least two fewer, without losing a zone. */
  private List<Plan.ReplicaMove> balanceReplicas() {
    ReplicaPlacer placer = createPlacer(List.of(), List.of());
    Map<Integer, List<NodeInfo>> plannedByGroup = new HashMap<>();
    Map<Member, Plan.ReplicaMove> moves = new LinkedHashMap<>();
    int highestCount =
        fleet.listNodes().stream()
            .mapToInt(n -> placer.getReplicaCount(n.getNodeId()))
            .max()
            .orElse(0);
    // The fullest nodes give first, so that no node gives a replica and then needs one.
    for (int count = highestCount; count >= 2; count--) {
      for (CatalogGroup group : fleet.listDataGroups()) {
        List<NodeInfo> planned =
            plannedByGroup.computeIfAbsent(group.groupId(), _ -> new ArrayList<>());
        for (Member voter : group.configuration().voters()) {
          if (placer.getReplicaCount(voter.nodeId()) < count || moves.containsKey(voter)) {
            continue;
          }
          NodeInfo target = placer.findSuccessor(fleet, group, voter, planned);
          if (target != null && placer.getReplicaCount(target.nodeId()) <= count - 2) {
            planned.add(target);
            placer.recordMove(group.groupId(), voter.nodeId(), target.nodeId());
            moves.put(voter, createReplicaMove(group, voter, target.nodeId()));
          }
        }
      }
    }
    return List.copyOf(moves.values());
  }

  private List<Plan.PartitionMove> balancePartitions(List<Integer> groupIds) {
    List<PartitionBalancer.Item> items =
        state.getPartitions().streamPartitionIds().mapToObj(this::createItem).toList();
    List<Plan.PartitionMove> moves = new ArrayList<>(PartitionBalancer.planMoves(items, groupIds));
    IntSet movedIds = new IntOpenHashSet();
    moves.forEach(move -> movedIds.add(move.partitionId()));
    for (PartitionBalancer.Item item : items) {
      GroupResponse.PartitionStatus status = measurements.findPartition(item.partitionId());
      if (status != null && !status.settled() && !movedIds.contains(item.partitionId())) {
        moves.add(createRemainingCopy(item.partitionId()));
      }
    }
    return List.copyOf(moves);
  }

  private boolean isKnownAsSettled(int partitionId) {
    GroupResponse.PartitionStatus status = measurements.findPartition(partitionId);
    return status != null && status.settled();
  }

  /** Returns a move to the present owner, which only waits for the history of an earlier move. */
  private Plan.PartitionMove createRemainingCopy(int partitionId) {
    GroupResponse.PartitionStatus status = measurements.findPartition(partitionId);
    return new Plan.PartitionMove(
        partitionId,
        state.getPartitions().getOwner(partitionId),
        status == null ? 0 : status.uncopiedBytes());
  }

  private PartitionBalancer.Item createItem(int partitionId) {
    int groupId = state.getPartitions().getOwner(partitionId);
    GroupResponse.PartitionStatus status = measurements.findPartition(partitionId);
    if (status == null) {
      return new PartitionBalancer.Item(partitionId, groupId, 0, 0);
    }
    double load = status.appendsPerSecond() + status.bytesPerSecond() / BYTES_PER_APPEND;
    return new PartitionBalancer.Item(partitionId, groupId, load, status.sizeBytes());
  }

  private Plan.ReplicaMove createReplicaMove(
      CatalogGroup group, Member outgoing, int targetNodeId) {
    return new Plan.ReplicaMove(
        group.groupId(), outgoing, targetNodeId, measurements.getStoredBytes(group.groupId()));
  }

  private ReplicaPlacer createPlacer(List<Integer> retiredIds, List<Integer> droppedIds) {
    return ReplicaPlacer.create(
        state,
        id ->
            measurements.isUp(id)
                && !measurements.hasOutdatedRelease(id)
                && !retiredIds.contains(id),
        droppedIds);
  }

  private List<Integer> listDataGroupIds() {
    return fleet.listDataGroups().stream().map(CatalogGroup::groupId).toList();
  }

  private static List<Member> listVotersOn(CatalogGroup group, List<Integer> nodeIds) {
    return group.configuration().voters().stream()
        .filter(voter -> nodeIds.contains(voter.nodeId()))
        .toList();
  }
}
