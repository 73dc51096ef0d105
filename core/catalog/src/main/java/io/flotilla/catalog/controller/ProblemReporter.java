package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.PartitionTable;
import io.flotilla.catalog.state.Plan;
import io.flotilla.catalog.state.RecoveryTable;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.raft.Member;
import io.flotilla.raft.StallCause;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Adds the problems that only the controller knows to those of the status. */
final class ProblemReporter {
  private static final int MIN_FLAPPING_FAILURE_COUNT = 3;

  private final ControllerContext context;
  private final StatusReporter status;
  private final OperationReporter operations;
  private final SkewMonitor skew;
  private final Messenger messenger;

  ProblemReporter(
      ControllerContext context,
      StatusReporter status,
      OperationReporter operations,
      SkewMonitor skew,
      Messenger messenger) {
    this.skew = skew;
    this.context = context;
    this.status = status;
    this.operations = operations;
    this.messenger = messenger;
  }

  void listProblems(Messenger.Callback<AdminResponse> callback) {
    DiskSurvey.surveyVoters(
        messenger,
        status.createStatus(),
        context.getNodeGroupTable().listGroups().stream()
            .flatMap(group -> listLaggingNodeIds(group).stream())
            .toList(),
        disks ->
            context
                .steps()
                .getFailures()
                .runGuarded(
                    () -> callback.handleResponse(collectProblems(disks)),
                    callback::handleResponse));
  }

  private List<Integer> listLaggingNodeIds(CatalogGroup group) {
    NodeMonitor.Leader leader = context.nodes().findLeader(group.groupId());
    return leader == null
        ? List.of()
        : leader.leadership().configuration().listVoters().stream()
            .filter(voter -> !leader.isCurrent(voter))
            .map(Member::nodeId)
            .toList();
  }

  private AdminResponse collectProblems(DiskSurvey disks) {
    var problems =
        new ProblemCollector(
            status.createStatus(),
            disks,
            context.state().listTopics(),
            context.getPartitions()::getOwner,
            context.nodes()::isDown,
            this::sumRemainingCopyBytes);
    new PlacementProblems(context.getNodeGroupTable(), problems).addProblems();
    addRecoveryProblems(problems);
    skew.addProblem(problems);
    addFullDisks(problems);
    context.getNodeGroupTable().listNodes().forEach(node -> addStall(problems, node.getNodeId()));
    context
        .getNodeGroupTable()
        .listNodes()
        .forEach(node -> addHungStateDisk(problems, node.getNodeId()));
    context.getNodeGroupTable().listNodes().forEach(node -> addOutdatedRelease(problems, node));
    context
        .getNodeGroupTable()
        .listNodes()
        .forEach(node -> addFlapping(problems, node.getNodeId()));
    addConsumerGroupLimits(problems);
    CleanerProblems.addProblems(context, problems);
    context
        .getNodeGroupTable()
        .listNodes()
        .forEach(node -> addProducerLimit(problems, node.getNodeId()));
    context
        .getNodeGroupTable()
        .listNodes()
        .forEach(node -> addDivergedReplicas(problems, node.getNodeId()));
    context
        .getNodeGroupTable()
        .listGroups()
        .forEach(group -> addVoterProblems(problems, group, disks));
    context
        .getOperations()
        .listUnfinished()
        .forEach(operation -> addBlockedOperation(problems, operation));
    for (String failure : context.steps().getFailures().listRecentFailures()) {
      problems.addProblem(
          AdminResponse.ProblemKind.OPERATION_BLOCKED,
          failure + ". If an operation causes that, cancel it",
          _ -> false,
          "flotilla operation list");
    }
    return problems.createList();
  }

  private long sumRemainingCopyBytes(int groupId) {
    CatalogGroup group = context.getNodeGroupTable().getGroup(groupId);
    return group.configuration().listVoters().stream()
        .filter(voter -> context.isUp(voter.nodeId()))
        .mapToLong(voter -> status.getRemainingCopyBytes(group, voter))
        .sum();
  }

  private void addRecoveryProblems(ProblemCollector problems) {
    RecoveryTable recovery = context.state().getRecovery();
    PartitionTable partitions = context.getPartitions();
    if (recovery.isRunning()) {
      boolean awaitsUpgrade =
          context.steps().getMessenger().getFormatVersion() < Recovery.MIN_FORMAT_VERSION;
      problems.addProblem(
          AdminResponse.ProblemKind.RECOVERY_PENDING,
          awaitsUpgrade
              ? "A recovery that an earlier release has begun waits until the upgrade is finished"
              : "A recovery is reconciling ownership, which needs a leader in every group",
          partitionId -> recovery.includesGroup(partitions.getOwner(partitionId)),
          awaitsUpgrade ? "flotilla upgrade finish" : "flotilla status --problems");
    }
    context
        .getNodeGroupTable()
        .listDataGroups()
        .forEach(group -> addIncompleteOnlyVoter(problems, group));
    for (int nodeId : context.nodes().getAbsences().listAwaitedIds()) {
      problems.addProblem(
          AdminResponse.ProblemKind.RECOVERY_PENDING,
          "A recovery waits for node %d, which is down and can have the only copy of moved history. Start it. If its disk is lost, retire it or start it with an empty one"
              .formatted(nodeId),
          problems.selectPartitionsOfNode(nodeId),
          "flotilla node retire " + nodeId);
    }
    new ImportRequests(context).addProblems(problems);
    if (partitions.streamPartitionIds().anyMatch(recovery::isReadOnly)) {
      problems.addProblem(
          AdminResponse.ProblemKind.READ_ONLY,
          "A recovery has left partitions read-only, because they may have lost appends",
          recovery::isReadOnly,
          "flotilla partition resume --all");
    }
  }

  private void addIncompleteOnlyVoter(ProblemCollector problems, CatalogGroup group) {
    List<Member> voters = group.configuration().voters();
    NodeReport.Replica replica = context.nodes().findReplica(group.groupId(), voters.getFirst());
    if (voters.size() == 1
        && group.getTargetVoterCount() > 1
        && replica != null
        && replica.remainingCopyBytes() > 0) {
      problems.addProblem(
          AdminResponse.ProblemKind.RECOVERY_PENDING,
          "The only voter of %s has segments that are damaged or not verified yet. If node %d keeps logging a corrupt one, no node has its bytes, and another recovery gives up the damaged blocks"
              .formatted(NameFormatter.formatGroup(group.groupId()), voters.getFirst().nodeId()),
          problems.selectPartitionsOfGroup(group.groupId()),
          NameFormatter.formatRecoveryCommand(group.groupId()) + " --dry-run");
    }
  }

  private void addDivergedReplicas(ProblemCollector problems, int nodeId) {
    for (NodeReport.DivergedReplica replica : context.nodes().listDivergedReplicas(nodeId)) {
      String groupName = NameFormatter.formatGroup(replica.groupId());
      String cause =
          replica.groupId() == NodeReport.DivergedReplica.NO_GROUP
              ? "A recovery has left out segments, which can have acknowledged records after their first 32 bytes"
              : replica.isSuperseded()
                  ? "After a rollback, %s was a second owner of partitions, whose records its recovery gives up"
                      .formatted(groupName)
                  : "A majority of %s has lost committed entries".formatted(groupName);
      problems.addProblem(
          AdminResponse.ProblemKind.REPLICA_DIVERGED,
          "%s. Node %d keeps its copy of them in %s of its data directory. %s"
              .formatted(
                  cause,
                  nodeId,
                  replica.directory(),
                  replica.exported()
                      ? "Append the missing records again from these Kafka log files, and move the directory away"
                      : "Wait until it has written that directory"),
          problems.selectPartitionsOfGroup(replica.groupId()),
          replica.exported()
              ? "mv DATA_DIRECTORY/" + replica.directory() + " BACKUP_DIRECTORY"
              : "flotilla status --problems");
    }
  }

  private void addFullDisks(ProblemCollector problems) {
    for (CatalogNode node : context.getNodeGroupTable().listNodes()) {
      int nodeId = node.getNodeId();
      if (context.isUp(nodeId)
          && context.nodes().isFullFor(nodeId, 0)
          && !context.isOutOfService(node)) {
        problems.addProblem(
            AdminResponse.ProblemKind.DISK_FULL,
            "The disk of node %d is full: free_bytes=%d. Add space, shorten the retention, or move to a larger node"
                .formatted(nodeId, context.getFreeDiskBytes(nodeId)),
            problems.selectPartitionsOfNode(nodeId),
            "flotilla node retire " + nodeId);
      }
    }
  }

  private void addStall(ProblemCollector problems, int nodeId) {
    StallCause cause = context.nodes().findStallCause(nodeId);
    if (cause == null || context.nodes().isFullFor(nodeId, 0)) {
      return;
    }
    String description =
        switch (cause) {
          case WRITES -> "its writes do not finish. Check its disk and its free inodes";
          case READS -> "a read does not finish. Check its disk";
          case REPLICATION ->
              "within the last 10 minutes, its entries did not reach voters that answered its heartbeats. Check the MTU and the packet loss of its links";
        };
    problems.addProblem(
        AdminResponse.ProblemKind.NODE_STALLED,
        "Node %d cannot serve as a leader: %s, and retire the node if that lasts"
            .formatted(nodeId, description),
        problems.selectPartitionsOfNode(nodeId),
        "flotilla node retire " + nodeId);
  }

  private void addFlapping(ProblemCollector problems, int nodeId) {
    int failureCount =
        context.nodes().getFlappingNodes().countFailures(nodeId, context.scheduler().getNanoTime());
    long delayNanos = context.getLeadershipDelayNanos(nodeId);
    if (failureCount >= MIN_FLAPPING_FAILURE_COUNT
        && messenger.getFormatVersion() >= 4
        && context.isServing(nodeId)
        && !context.nodes().isServingFor(nodeId, delayNanos)) {
      problems.addProblem(
          AdminResponse.ProblemKind.NODE_FLAPPING,
          "Node %d has failed and returned %d times, so it gets leaderships only after %d s without a failure. Check its machine and its link, and retire the node if that lasts"
              .formatted(nodeId, failureCount, TimeUnit.NANOSECONDS.toSeconds(delayNanos)),
          problems.selectPartitionsOfNode(nodeId),
          "flotilla node retire " + nodeId);
    }
  }

  private void addHungStateDisk(ProblemCollector problems, int nodeId) {
    if (context.nodes().hasHungStateDisk(nodeId)) {
      problems.addProblem(
          AdminResponse.ProblemKind.NODE_STALLED,
          "A sync in the state directory of node %d does not finish. The node serves, but cannot restart. Check that disk, and retire the node if that lasts"
              .formatted(nodeId),
          problems.selectPartitionsOfNode(nodeId),
          "flotilla node retire " + nodeId);
    }
  }

  private void addOutdatedRelease(ProblemCollector problems, CatalogNode node) {
    if (!node.retired() && context.hasOutdatedRelease(node.getNodeId())) {
      problems.addProblem(
          AdminResponse.ProblemKind.UPGRADE_PENDING,
          "Node %d runs a release that cannot read messages of format version %d. Restart it with the new release"
              .formatted(node.getNodeId(), messenger.getFormatVersion()),
          problems.selectPartitionsOfNode(node.getNodeId()),
          "flotilla status");
    }
  }

  private void addProducerLimit(ProblemCollector problems, int nodeId) {
    if (context.nodes().hasReachedProducerLimit(nodeId)) {
      problems.addProblem(
          AdminResponse.ProblemKind.PRODUCER_LIMIT,
          "Node %d has reached its limit of producer state, so its groups refuse new idempotent producers until others have been idle for 15 minutes. Reuse producers, or restart the node with a higher -Xmx"
              .formatted(nodeId),
          problems.selectPartitionsOfNode(nodeId),
          "flotilla status --problems");
    }
  }

  private void addConsumerGroupLimits(ProblemCollector problems) {
    Map<Integer, Integer> usedPercents = new TreeMap<>();
    for (CatalogNode node : context.getNodeGroupTable().listNodes()) {
      usedPercents.putAll(context.nodes().getNearlyFullOffsetsPartitions(node.getNodeId()));
    }
    if (!usedPercents.isEmpty()) {
      problems.addProblem(
          AdminResponse.ProblemKind.CONSUMER_GROUP_LIMIT,
          "Consumer groups are near their memory limit: used_percent=%d. At 100, new offsets and members are refused. Above that, a coordinator whose heap is too small for them does not serve them. Delete the groups that are not needed, and give all nodes the largest heap"
              .formatted(Collections.max(usedPercents.values())),
          usedPercents::containsKey,
          "kafka-consumer-groups.sh --bootstrap-server HOST:PORT --list --state Empty");
    }
  }

  private void addVoterProblems(ProblemCollector problems, CatalogGroup group, DiskSurvey disks) {
    NodeMonitor.Leader leader = context.nodes().findLeader(group.groupId());
    if (leader == null) {
      return;
    }
    String name = NameFormatter.formatGroup(group.groupId());
    IntPredicate partitions = problems.selectPartitionsOfGroup(group.groupId());
    if (status.isMissingVoters(group)) {
      problems.addProblem(
          AdminResponse.ProblemKind.MISSING_VOTER,
          "After a recovery, a cancelled resize or the growth of the cluster, %s has %d of %d voters. %s"
              .formatted(
                  name,
                  group.configuration().voters().size(),
                  group.getTargetVoterCount(),
                  group.replacements().isEmpty()
                      ? "Start a node on another host"
                      : "The next one is copying"),
          partitions,
          "flotilla status");
    }
    List<Integer> unverifiedIds =
        disks.listWaitingNodeIds(group.groupId(), OutageDiagnosis.CONFIRMABLE_CAUSES);
    if (!unverifiedIds.isEmpty()) {
      List<Integer> downIds =
          disks.listAwaitedNodeIds(group.groupId()).stream()
              .filter(context.nodes()::isDown)
              .toList();
      var diagnosis =
          OutageDiagnosis.diagnoseUnverifiedDisks(group.groupId(), unverifiedIds, downIds, disks);
      problems.addProblem(
          AdminResponse.ProblemKind.VOTER_BEHIND,
          "Voters of %s do not vote: %s".formatted(name, diagnosis.cause()),
          partitions,
          diagnosis.nextCommand());
    }
    for (Member voter : leader.leadership().configuration().listVoters()) {
      String cause = findVoterProblem(group, leader, voter);
      if (context.isUp(voter.nodeId())
          && cause != null
          && !unverifiedIds.contains(voter.nodeId())) {
        problems.addProblem(
            AdminResponse.ProblemKind.VOTER_BEHIND,
            "The replica of %s on node %d %s".formatted(name, voter.nodeId(), cause),
            partitions,
            "flotilla status --check");
      }
    }
  }

  private @Nullable String findVoterProblem(
      CatalogGroup group, NodeMonitor.Leader leader, Member voter) {
    if (context.getNodeGroupTable().hasLostDirectory(voter) || leader.isRegressed(voter)) {
      return "has lost its data and is being rebuilt";
    }
    if (!leader.isCurrent(voter)) {
      return "is more than 1 s behind its leader, or cannot reach it";
    }
    long remainingBytes = status.getRemainingCopyBytes(group, voter);
    return remainingBytes == 0
        ? null
        : "has missing, damaged or unverified segments: remaining_bytes=%d. It repairs them from the other replicas, so keep their disks"
            .formatted(remainingBytes);
  }

  private void addBlockedOperation(ProblemCollector problems, CatalogOperation operation) {
    String reason = operations.findObstacle(operation);
    if (reason != null) {
      IntSet partitionIds =
          IntOpenHashSet.toSet(
              operation.getPlanOrEmpty().partitionMoves().stream()
                  .mapToInt(Plan.PartitionMove::partitionId));
      problems.addProblem(
          AdminResponse.ProblemKind.OPERATION_BLOCKED,
          "Operation %d is not progressing. %s".formatted(operation.operationId(), reason),
          partitionIds::contains,
          "flotilla operation show " + operation.operationId());
    }
  }
}
