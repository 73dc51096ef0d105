package io.flotilla.catalog.controller;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.planner.PartitionNames;
import io.flotilla.common.log.Topic;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/** Builds a list of problems, starting with those that a status shows, even a stale one. */
public final class ProblemCollector {
  private static final int MAX_LISTED_PARTITIONS = 100;

  private final AdminResponse.Status status;
  private final PartitionsByGroup partitionsByGroup;
  private final DiskSurvey disks;
  private final List<Topic> topics;
  private final List<AdminResponse.Problem> problems = new ArrayList<>();
  private final List<Integer> downNodeIds;

  /** {@code ownerLookup} maps a partition ID to a group ID. */
  public ProblemCollector(
      AdminResponse.Status status,
      DiskSurvey disks,
      List<Topic> topics,
      IntUnaryOperator ownerLookup) {
    this(status, disks, topics, ownerLookup, _ -> false, _ -> 0);
  }

  /**
   * {@code isDown} is asked about the nodes in maintenance, whose state does not show it. {@code
   * copyBytesLookup} maps a group ID to the bytes that its running voters have yet to copy.
   */
  ProblemCollector(
      AdminResponse.Status status,
      DiskSurvey disks,
      List<Topic> topics,
      IntUnaryOperator ownerLookup,
      IntPredicate isDown,
      IntToLongFunction copyBytesLookup) {
    this.status = status;
    this.disks = disks;
    this.topics = topics;
    partitionsByGroup = new PartitionsByGroup(topics, ownerLookup);
    downNodeIds =
        status.nodes().stream()
            .filter(
                node ->
                    node.state() == AdminResponse.NodeState.DOWN
                        || (node.state() == AdminResponse.NodeState.MAINTENANCE
                            && isDown.test(node.id())))
            .map(AdminResponse.NodeStatus::id)
            .toList();
    if (status.stale()) {
      addLeaderlessGroup(CATALOG_GROUP_ID, status.catalog().voters(), /* remainingBytes= */ 0);
    }
    for (AdminResponse.GroupStatus group : status.groups()) {
      if (group.leader() == null) {
        addLeaderlessGroup(group.id(), group.voters(), copyBytesLookup.applyAsLong(group.id()));
      }
    }
    status.nodes().forEach(this::addNodeState);
  }

  public AdminResponse.ProblemList createList() {
    return new AdminResponse.ProblemList(
        status.healthy(),
        status.stale(),
        problems.stream().sorted(Comparator.comparing(AdminResponse.Problem::kind)).toList());
  }

  void addProblem(
      AdminResponse.ProblemKind kind,
      String cause,
      IntPredicate affectsPartition,
      String nextCommand) {
    int partitionCount;
    List<String> listedNames;
    if (affectsPartition instanceof PartitionsByGroup.Selection selection) {
      partitionCount = selection.countPartitions();
      listedNames = selection.listFirstNames(MAX_LISTED_PARTITIONS);
    } else {
      Collection<String> names = PartitionNames.findNames(topics, affectsPartition).values();
      partitionCount = names.size();
      listedNames = names.stream().limit(MAX_LISTED_PARTITIONS).toList();
    }
    problems.add(new AdminResponse.Problem(kind, cause, partitionCount, listedNames, nextCommand));
  }

  IntPredicate selectPartitionsOfGroup(int groupId) {
    return selectPartitionsOfGroups(IntSet.of(groupId));
  }

  IntPredicate selectPartitionsOfNode(int nodeId) {
    return selectPartitionsOfGroups(
        IntOpenHashSet.toSet(
            status.groups().stream()
                .filter(group -> group.voters().contains(nodeId))
                .mapToInt(AdminResponse.GroupStatus::id)));
  }

  IntPredicate selectPartitionsOfGroups(IntSet groupIds) {
    return partitionsByGroup.new Selection(groupIds);
  }

  private void addLeaderlessGroup(int groupId, List<Integer> voterIds, long remainingBytes) {
    List<Integer> downIds = voterIds.stream().filter(downNodeIds::contains).toList();
    var diagnosis =
        OutageDiagnosis.diagnoseGroup(groupId, voterIds, downIds, remainingBytes, disks);
    addProblem(
        AdminResponse.ProblemKind.NO_LEADER,
        "No leader in %s: %s".formatted(NameFormatter.formatGroup(groupId), diagnosis.cause()),
        selectPartitionsOfGroup(groupId),
        diagnosis.nextCommand());
  }

  private void addNodeState(AdminResponse.NodeStatus node) {
    int nodeId = node.id();
    String retirement = "flotilla node retire " + nodeId;
    if (node.state() == AdminResponse.NodeState.MAINTENANCE && downNodeIds.contains(nodeId)) {
      addProblem(
          AdminResponse.ProblemKind.NODE_DOWN,
          "Node %d on host %s is down during its maintenance. Start it, or end the maintenance so that its replicas are replaced"
              .formatted(nodeId, node.host()),
          selectPartitionsOfNode(nodeId),
          "flotilla node maintenance stop " + nodeId);
    }
    switch (node.state()) {
      case DOWN ->
          addProblem(
              AdminResponse.ProblemKind.NODE_DOWN,
              "Node %d on host %s is down. Start it, or retire it if it is lost"
                  .formatted(nodeId, node.host()),
              selectPartitionsOfNode(nodeId),
              retirement);
      case DEGRADED ->
          addProblem(
              AdminResponse.ProblemKind.SLOW_DISK,
              "Node %d writes much more slowly than its peers. Check its disk, and retire the node if that lasts"
                  .formatted(nodeId),
              selectPartitionsOfNode(nodeId),
              retirement);
      case MAINTENANCE ->
          addProblem(
              AdminResponse.ProblemKind.MAINTENANCE,
              "Node %d is in maintenance, so its replicas are not replaced if it fails"
                  .formatted(nodeId),
              selectPartitionsOfNode(nodeId),
              "flotilla node maintenance stop " + nodeId);
      case UP, RETIRING, RETIRED -> {}
    }
  }
}
