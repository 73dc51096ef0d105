package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.NodeGroupTable;
import io.flotilla.catalog.state.Plan;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.Topic;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Describes the cluster and its topics from the state and the reports. */
final class StatusReporter {
  private final ControllerContext context;
  private final NodeMonitor nodes;

  StatusReporter(ControllerContext context) {
    this.context = context;
    this.nodes = context.nodes();
  }

  AdminResponse.Status createStatus() {
    NodeGroupTable nodeGroupTable = context.getNodeGroupTable();
    Int2IntOpenHashMap replicaCounts = new Int2IntOpenHashMap();
    nodeGroupTable
        .listGroups()
        .forEach(
            group ->
                group
                    .configuration()
                    .listMembers()
                    .forEach(member -> replicaCounts.addTo(member.nodeId(), 1)));
    return StatusRecords.createStatus(
        nodeGroupTable.listGroups().stream().allMatch(this::isHealthy),
        /* stale= */ false,
        nodeGroupTable.listNodes().stream()
            .map(
                node ->
                    StatusRecords.createNodeStatus(
                            node.info(), getState(node), replicaCounts.get(node.getNodeId()))
                        .withRelease(nodes.findRelease(node.getNodeId()))
                        .withRunning(findRunning(node)))
            .toList(),
        nodeGroupTable.listGroups().stream().map(this::describeGroup).toList());
  }

  /** Returns the segment bytes that {@code voter} has to copy, repair or verify. */
  long getRemainingCopyBytes(CatalogGroup group, Member voter) {
    NodeReport.Replica replica = nodes.findReplica(group.groupId(), voter);
    return replica == null ? 0 : replica.remainingCopyBytes();
  }

  /** The voters that a running change of the replication factor has yet to add do not count. */
  boolean isMissingVoters(CatalogGroup group) {
    int voterCount = group.configuration().voters().size();
    if (voterCount >= group.getTargetVoterCount()) {
      return false;
    }
    CatalogOperation changer = context.getOperations().findVoterChanger(group.groupId());
    Plan.VoterChange change =
        changer == null ? null : changer.getPlanOrEmpty().findVoterChange(group.groupId());
    return change == null || voterCount < change.previousCount();
  }

  AdminResponse.TopicList listTopics() {
    return new AdminResponse.TopicList(
        context.state().listTopics().stream()
            .filter(topic -> !topic.name().equals(OffsetsTopic.NAME))
            .map(topic -> new AdminResponse.TopicSummary(topic.name(), topic.partitionIds().length))
            .toList());
  }

  /** Asks the groups, so the offsets include every append that was acknowledged before the call. */
  void describeTopic(Topic topic, Consumer<AdminResponse> callback) {
    SortedSet<Integer> groupIds = new TreeSet<>();
    Arrays.stream(topic.partitionIds())
        .forEach(id -> groupIds.add(context.getPartitions().getOwner(id)));
    context
        .getPartitions()
        .listOpenMoves()
        .forEach(move -> groupIds.add(move.destinationGroupId()));
    context
        .descriptions()
        .describeGroups(
            groupIds,
            descriptions -> {
              Int2ObjectMap<GroupResponse.PartitionStatus> statuses = new Int2ObjectOpenHashMap<>();
              Int2IntMap owners = new Int2IntOpenHashMap();
              descriptions.forEach(
                  (groupId, description) -> {
                    for (GroupResponse.PartitionStatus status :
                        description.response().partitions()) {
                      GroupResponse.PartitionStatus other = statuses.get(status.partitionId());
                      if (other == null || other.epoch() < status.epoch()) {
                        statuses.put(status.partitionId(), status);
                        owners.put(status.partitionId(), groupId.intValue());
                      }
                    }
                  });
              List<AdminResponse.PartitionStatus> partitions = new ArrayList<>();
              for (int id : topic.partitionIds()) {
                int groupId = owners.getOrDefault(id, context.getPartitions().getOwner(id));
                NodeMonitor.Leader leader = nodes.findLeader(groupId);
                GroupResponse.PartitionStatus status = statuses.get(id);
                partitions.add(
                    new AdminResponse.PartitionStatus(
                        partitions.size(),
                        groupId,
                        leader == null ? null : leader.nodeId(),
                        status == null ? null : status.startOffset(),
                        status == null ? null : status.endOffset()));
              }
              callback.accept(
                  new AdminResponse.TopicDescription(
                      topic.name(),
                      topic.topicId(),
                      topic.retention().maxAgeMillis(),
                      topic.retention().maxBytes(),
                      partitions,
                      topic.settings()));
            });
  }

  private @Nullable Boolean findRunning(CatalogNode node) {
    if (getState(node) != AdminResponse.NodeState.MAINTENANCE) {
      return null;
    }
    return !nodes.isDown(node.getNodeId());
  }

  private AdminResponse.NodeState getState(CatalogNode node) {
    if (context.isOutOfService(node)) {
      return AdminResponse.NodeState.RETIRED;
    }
    if (context.getMaintenance().isInMaintenance(node.getNodeId())) {
      return AdminResponse.NodeState.MAINTENANCE;
    }
    if (nodes.isDown(node.getNodeId())) {
      return AdminResponse.NodeState.DOWN;
    }
    if (context.getMaintenance().isDegraded(node.getNodeId())) {
      return AdminResponse.NodeState.DEGRADED;
    }
    return node.retired() || context.getOperations().isRetiring(node.getNodeId())
        ? AdminResponse.NodeState.RETIRING
        : AdminResponse.NodeState.UP;
  }

  /** A group counts as leaderless until it can get partitions. */
  private NodeMonitor.@Nullable Leader findLeader(CatalogGroup group) {
    return group.isCreated() ? nodes.findLeader(group.groupId()) : null;
  }

  /** The catalog of a large cluster is healthy without the voters above the replication factor. */
  private boolean isUnderReplicated(CatalogGroup group) {
    return isMissingVoters(group)
        && group.configuration().voters().size()
            < context.getNodeGroupTable().getReplicationFactor();
  }

  private boolean isHealthy(CatalogGroup group) {
    NodeMonitor.Leader leader = findLeader(group);
    return leader != null
        && !isUnderReplicated(group)
        && leader.leadership().configuration().listVoters().stream()
            .allMatch(
                voter ->
                    nodes.isUp(voter.nodeId())
                        && !nodes.hasStalledDisk(voter.nodeId())
                        && leader.isCurrent(voter)
                        && getRemainingCopyBytes(group, voter) == 0
                        && !context.getNodeGroupTable().hasLostDirectory(voter));
  }

  private AdminResponse.GroupStatus describeGroup(CatalogGroup group) {
    NodeMonitor.Leader leader = findLeader(group);
    Configuration configuration =
        leader == null
                || leader.leadership().configuration().index() < group.configuration().index()
            ? group.configuration()
            : leader.leadership().configuration();
    return new AdminResponse.GroupStatus(
        group.groupId(),
        leader == null ? null : leader.nodeId(),
        leader == null ? 0 : leader.term(),
        CatalogState.listNodeIds(configuration.voters()),
        CatalogState.listNodeIds(configuration.outgoingVoters()),
        CatalogState.listNodeIds(configuration.learners()),
        context.getPartitions().countOwnedBy(group.groupId()));
  }
}
