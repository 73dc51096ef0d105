package io.flotilla.catalog.planner;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.NodeGroupTable;
import io.flotilla.catalog.state.PartitionTable;
import io.flotilla.catalog.state.Plan;
import io.flotilla.catalog.state.Replacement;
import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.log.Topic;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Turns the goal of an operation into a {@link Plan}. It changes nothing. */
public final class Planner {
  private final CatalogState state;
  private final NodeGroupTable nodeGroupTable;
  private final Measurements measurements;
  private final DiskBudget budget;

  private Planner(CatalogState state, Measurements measurements) {
    this.state = state;
    this.nodeGroupTable = state.getNodeGroupTable();
    this.measurements = measurements;
    this.budget = DiskBudget.createForPlan(state, measurements);
  }

  /** Places the first data groups. Init has checked that there are enough hosts. */
  public static CatalogCommand.Found planBootstrap(BootstrapRecord bootstrapRecord) {
    ReplicaPlacer placer = ReplicaPlacer.createForBootstrap(bootstrapRecord.nodes());
    List<List<Integer>> groupNodeIds = new ArrayList<>();
    try {
      while (groupNodeIds.size() < bootstrapRecord.groupCount()) {
        groupNodeIds.add(placer.placeGroup(bootstrapRecord.replicationFactor()));
      }
    } catch (RefusalException e) {
      throw new InvariantViolationError("The founding cannot be placed: " + e.getMessage());
    }
    return new CatalogCommand.Found(bootstrapRecord, groupNodeIds);
  }

  public static Plan createPlan(CatalogState state, Measurements measurements, OperationSpec spec)
      throws RefusalException {
    SpecChecks.checkSpec(state, spec);
    Planner planner = new Planner(state, measurements);
    Plan plan =
        switch (spec) {
          case OperationSpec.Resize resize -> planner.planResize(resize);
          case OperationSpec.SetReplicationFactor(int factor) ->
              VoterCountPlanner.createPlan(
                  state, measurements, planner.createPlacer(List.of(), List.of()), factor);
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
    List<CatalogGroup> groups = nodeGroupTable.listDataGroups();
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
    List<Integer> newIds = new ArrayList<>();
    for (int groupId = nodeGroupTable.getNextGroupId();
        keptIds.size() < resize.groups();
        groupId++) {
      newIds.add(groupId);
      keptIds.add(groupId);
    }
    List<Plan.PartitionMove> partitionMoves =
        balancePartitions(state.getPartitions().streamPartitionIds(), keptIds);
    budget.reserveHistory(partitionMoves);
    List<Plan.NewGroup> newGroups = new ArrayList<>();
    for (int groupId : newIds) {
      newGroups.add(new Plan.NewGroup(groupId, placer.placePlannedGroup(groupId)));
    }
    List<Plan.ReplicaMove> replicaMoves = planEvacuation(placer, retiredIds, droppedIds);
    return new Plan(newGroups, droppedIds, retiredIds, partitionMoves, replicaMoves);
  }

  private Plan planRebalance() {
    List<Plan.PartitionMove> partitionMoves =
        measurements.listStoppedGroupIds().isEmpty()
            ? balancePartitions(state.getPartitions().streamPartitionIds(), listDataGroupIds())
            : balanceServingGroups();
    budget.reserveHistory(partitionMoves);
    return new Plan(List.of(), List.of(), List.of(), partitionMoves, balanceReplicas());
  }

  /** A stopped group can hold the history of any unsettled partition, so those stay too. */
  private List<Plan.PartitionMove> balanceServingGroups() {
    PartitionTable partitions = state.getPartitions();
    IntSet groupIds = new IntLinkedOpenHashSet(state.listOpenGroupIds());
    measurements.listStoppedGroupIds().forEach(groupId -> groupIds.remove((int) groupId));
    if (groupIds.isEmpty()) {
      return List.of();
    }
    return balancePartitions(
            partitions
                .streamPartitionIds()
                .filter(id -> groupIds.contains(partitions.getOwner(id))),
            List.copyOf(groupIds))
        .stream()
        .filter(
            move ->
                !partitions.isMoving(move.partitionId())
                    && !measurements.hasUnsettledHistory(move.partitionId()))
        .toList();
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
            .map(id -> createItem(id, /* topicIndex= */ 0))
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
    ReplicaPlacer placer = createPlacer(List.of(), List.of());
    ExclusionReason reason = placer.findExclusion(targetId);
    if (reason != null) {
      throw new RefusalException(
          "Node %d cannot take replicas because it %s; choose another node"
              .formatted(targetId, reason.getDescription()));
    }
    String host = nodeGroupTable.getNode(targetId).info().host();
    List<Integer> retiredIds = List.of(replace.node());
    List<Plan.ReplicaMove> moves = new ArrayList<>();
    for (CatalogGroup group : nodeGroupTable.listGroups()) {
      for (Member voter : listVotersOn(group, retiredIds)) {
        if (placer.findExclusion(group, voter, targetId) == ExclusionReason.SHARED_HOST) {
          throw new RefusalException(
              "Node %d cannot replace node %d: host '%s' already has a member of %s; choose a node on another host"
                  .formatted(
                      targetId, replace.node(), host, NameFormatter.formatGroup(group.groupId())));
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
    for (CatalogGroup group : nodeGroupTable.listGroups()) {
      if (droppedIds.contains(group.groupId())) {
        continue;
      }
      for (Member voter : listVotersOn(group, retiredIds)) {
        Replacement running = group.findReplacement(voter.replicaId());
        int targetId =
            running != null && placer.findExclusion(running.incoming().nodeId()) == null
                ? running.incoming().nodeId()
                : chooseSuccessor(placer, group, voter);
        moves.add(createReplicaMove(group, voter, targetId));
      }
    }
    return moves;
  }

  private int chooseSuccessor(ReplicaPlacer placer, CatalogGroup group, Member voter)
      throws RefusalException {
    NodeInfo target = placer.findSuccessor(group, voter);
    if (target == null) {
      throw new RefusalException(
          "No node can take the replica of %s from node %d: it needs a running node with space on a host without a member of that group%s; add a node first"
              .formatted(
                  NameFormatter.formatGroup(group.groupId()),
                  voter.nodeId(),
                  placer.describeExclusions(group, voter)));
    }
    // A voter in any zone is better than one that is down.
    if (measurements.isUp(voter.nodeId()) && placer.compareZones(group, voter, target) > 0) {
      placer.checkZone(group, voter, target);
    }
    placer.recordMove(group, voter, target.nodeId());
    return target.nodeId();
  }

  /**
   * Separates voters that share a host or a zone, and then moves replicas to nodes that have at
   * least two fewer, and the catalog's voters to nodes that have fewer, without losing a zone.
   */
  private List<Plan.ReplicaMove> balanceReplicas() {
    ReplicaPlacer placer = createPlacer(List.of(), List.of());
    List<Plan.ReplicaMove> moves = new ArrayList<>();
    for (CatalogGroup group : nodeGroupTable.listGroups()) {
      List<Member> voters = listMovableVoters(placer, group);
      voters.sort(Comparator.comparingInt(voter -> -placer.getReplicaCount(voter.nodeId())));
      for (Member voter : voters) {
        NodeInfo target = placer.findSuccessor(group, voter);
        if (target != null
            && (placer.sharesHost(group, voter) || placer.compareZones(group, voter, target) < 0)) {
          placer.recordMove(group, voter, target.nodeId());
          moves.add(createReplicaMove(group, voter, target.nodeId()));
        }
      }
    }
    int highestCount =
        nodeGroupTable.listNodes().stream()
            .mapToInt(n -> placer.getReplicaCount(n.getNodeId()))
            .max()
            .orElse(0);
    // The fullest nodes give first, so that no node gives a replica and then needs one.
    for (int count = highestCount; count >= 2; count--) {
      for (CatalogGroup group : nodeGroupTable.listDataGroups()) {
        for (Member voter : listMovableVoters(placer, group)) {
          if (placer.getReplicaCount(voter.nodeId()) < count) {
            continue;
          }
          NodeInfo target = placer.findSuccessor(group, voter);
          if (target != null
              && placer.getReplicaCount(target.nodeId()) <= count - 2
              && placer.compareZones(group, voter, target) <= 0) {
            placer.recordMove(group, voter, target.nodeId());
            moves.add(createReplicaMove(group, voter, target.nodeId()));
          }
        }
      }
    }
    CatalogGroup catalog = nodeGroupTable.getGroup(Topology.CATALOG_GROUP_ID);
    for (Member voter : listMovableVoters(placer, catalog)) {
      NodeInfo target = placer.findSuccessor(catalog, voter);
      if (target != null
          && placer.getReplicaCount(target.nodeId()) < placer.getReplicaCount(voter.nodeId())
          && placer.compareZones(catalog, voter, target) <= 0) {
        placer.recordMove(catalog, voter, target.nodeId());
        moves.add(createReplicaMove(catalog, voter, target.nodeId()));
      }
    }
    return moves;
  }

  private List<Member> listMovableVoters(ReplicaPlacer placer, CatalogGroup group) {
    List<Member> voters = new ArrayList<>(group.configuration().voters());
    voters.removeIf(
        voter ->
            placer.hasSuccessor(voter)
                || measurements.listStoppedGroupIds().contains(group.groupId())
                || state.getOperations().isDraining(group.groupId())
                || group.findReplacement(voter.replicaId()) != null
                || state.getMaintenance().isInMaintenance(voter.nodeId()));
    return voters;
  }

  private List<Plan.PartitionMove> balancePartitions(
      IntStream partitionIds, List<Integer> groupIds) {
    int[] topicIndexes = new int[state.getPartitions().getIdLimit()];
    List<Topic> topics = state.listTopics();
    for (int index = 0; index < topics.size(); index++) {
      for (int partitionId : topics.get(index).partitionIds()) {
        topicIndexes[partitionId] = index;
      }
    }
    List<PartitionBalancer.Item> items =
        partitionIds.mapToObj(id -> createItem(id, topicIndexes[id])).toList();
    List<Plan.PartitionMove> moves = new ArrayList<>(PartitionBalancer.planMoves(items, groupIds));
    IntSet movedIds = new IntOpenHashSet();
    moves.forEach(move -> movedIds.add(move.partitionId()));
    for (PartitionBalancer.Item item : items) {
      if (measurements.hasUnsettledHistory(item.partitionId())
          && !movedIds.contains(item.partitionId())) {
        moves.add(createRemainingCopy(item.partitionId()));
      }
    }
    return List.copyOf(moves);
  }

  private boolean isKnownAsSettled(int partitionId) {
    GroupResponse.PartitionStatus status = measurements.findPartition(partitionId);
    return status != null && status.settled() && !state.getPartitions().isMoving(partitionId);
  }

  /** Returns a move to the present owner, which only waits for the history of an earlier move. */
  private Plan.PartitionMove createRemainingCopy(int partitionId) {
    GroupResponse.PartitionStatus status = measurements.findPartition(partitionId);
    return new Plan.PartitionMove(
        partitionId,
        state.getPartitions().getOwner(partitionId),
        status == null ? 0 : status.uncopiedBytes());
  }

  private PartitionBalancer.Item createItem(int partitionId, int topicIndex) {
    int groupId = state.getPartitions().getOwner(partitionId);
    GroupResponse.PartitionStatus status = measurements.findPartition(partitionId);
    if (status == null) {
      return new PartitionBalancer.Item(partitionId, groupId, 0, 0, topicIndex);
    }

    return new PartitionBalancer.Item(
        partitionId, groupId, measurements.getLoad(status), status.sizeBytes(), topicIndex);
  }

  private Plan.ReplicaMove createReplicaMove(
      CatalogGroup group, Member outgoing, int targetNodeId) {
    return new Plan.ReplicaMove(
        group.groupId(), outgoing, targetNodeId, measurements.getStoredBytes(group.groupId()));
  }

  private ReplicaPlacer createPlacer(List<Integer> retiredIds, List<Integer> droppedIds) {
    return ReplicaPlacer.create(state, measurements, budget, retiredIds, droppedIds);
  }

  private List<Integer> listDataGroupIds() {
    return nodeGroupTable.listDataGroups().stream().map(CatalogGroup::groupId).toList();
  }

  private static List<Member> listVotersOn(CatalogGroup group, List<Integer> nodeIds) {
    return group.configuration().voters().stream()
        .filter(voter -> nodeIds.contains(voter.nodeId()))
        .toList();
  }
}
