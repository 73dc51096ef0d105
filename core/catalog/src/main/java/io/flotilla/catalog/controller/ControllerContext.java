package io.flotilla.catalog.controller;

import io.flotilla.catalog.planner.Measurements;
import io.flotilla.catalog.planner.ReplicaPlacer;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.MaintenanceTable;
import io.flotilla.catalog.state.NodeGroupTable;
import io.flotilla.catalog.state.OperationTable;
import io.flotilla.catalog.state.PartitionTable;
import io.flotilla.catalog.state.Replacement;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.raft.Member;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the reconcilers of one leadership term share. They only read {@code state}. */
record ControllerContext(
    CatalogState state,
    Scheduler scheduler,
    CatalogTuning tuning,
    NodeMonitor nodes,
    StallMonitor stalls,
    OutageDetector outages,
    StoppedGroups stoppedGroups,
    LostEntryDetector lostEntries,
    PartitionMonitor descriptions,
    StepExecutor steps)
    implements Measurements {

  /** Returns the context of one request, which proposes only what {@code admitsCommand} accepts. */
  ControllerContext restrictCommands(Predicate<CatalogCommand> admitsCommand) {
    return new ControllerContext(
        state,
        scheduler,
        tuning,
        nodes,
        stalls,
        outages,
        stoppedGroups,
        lostEntries,
        descriptions,
        new StepExecutor(steps, admitsCommand));
  }

  NodeGroupTable getNodeGroupTable() {
    return state.getNodeGroupTable();
  }

  PartitionTable getPartitions() {
    return state.getPartitions();
  }

  OperationTable getOperations() {
    return state.getOperations();
  }

  MaintenanceTable getMaintenance() {
    return state.getMaintenance();
  }

  long getDeadTimeoutNanos() {
    return getMaintenance()
        .getDurationNanos(ClusterSetting.DEAD_NODE_DELAY, tuning.deadTimeoutNanos());
  }

  /** Returns whether every node has reported to this leader or has had the time to. */
  boolean hasNodeStates() {
    return getNodeGroupTable().listNodes().stream()
        .allMatch(
            node ->
                node.retired() || nodes.isUp(node.getNodeId()) || nodes.isDown(node.getNodeId()));
  }

  /** A recovery can continue a group on a retired node. */
  boolean isOutOfService(CatalogNode node) {
    return node.retired() && !getNodeGroupTable().hasMemberOn(List.of(node.getNodeId()));
  }

  /** Returns whether operations have stopped waiting for the node. */
  boolean hasTimedOut(int nodeId) {
    return nodes.isSilentFor(nodeId, tuning.blockingTimeoutNanos()) && !outages.hasRecentOutage();
  }

  /** Returns whether the node is not expected to return. */
  boolean isDead(int nodeId) {
    return nodes.isSilentFor(nodeId, getDeadTimeoutNanos()) && !outages.isOutage();
  }

  /**
   * Returns whether the group has a leader, and that leader's configuration is the recorded one.
   */
  boolean hasRecordedLeader(CatalogGroup group) {
    NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
    return leader != null
        && leader.leadership().configuration().index() == group.configuration().index();
  }

  /**
   * Returns whether a replica is to be deleted. The recorded members are outdated if the catalog
   * has lost entries, and can have no state yet during a recovery, so the group's leader must
   * confirm them. The lost members of a finished recovery are fenced without a leader.
   */
  boolean isRemoved(NodeReport.Replica replica) {
    if (!getNodeGroupTable().isRemoved(replica.groupId(), replica.replicaId())) {
      return false;
    }
    CatalogGroup group = getNodeGroupTable().findGroup(replica.groupId());
    if (group != null && hasRecordedLeader(group)) {
      return true;
    }
    return !state.getRecovery().isRunning()
        && (group == null || replica.term() < Recovery.getFirstTerm(group.configuration().index()));
  }

  boolean isPaused(Replacement replacement) {
    return replacement.operationId() != Replacement.REPAIR
        && !getOperations().isRunning(replacement.operationId());
  }

  /** Returns how long a node must have served before it is given a leadership. */
  long getLeadershipDelayNanos(int nodeId) {
    return nodes
        .getFlappingNodes()
        .getDelayNanos(nodeId, 2 * tuning.leaderBalanceIntervalNanos(), scheduler.getNanoTime());
  }

  @Override
  public List<Integer> listStoppedGroupIds() {
    return stoppedGroups.listGroupIds();
  }

  ReplicaPlacer createPlacer() {
    return ReplicaPlacer.create(state, this, List.of());
  }

  @Override
  public boolean isServing(int nodeId) {
    return nodes.isServing(nodeId);
  }

  @Override
  public boolean hasOutdatedRelease(int nodeId) {
    return nodes.hasOutdatedRelease(nodeId, steps.getMessenger().getFormatVersion());
  }

  @Override
  public boolean isStalled(int nodeId) {
    return stalls.isExcluded(nodeId);
  }

  @Override
  public boolean isUp(int nodeId) {
    return nodes.isUp(nodeId);
  }

  @Override
  public long getUsableDiskBytes(int nodeId) {
    return nodes.getUsableDiskBytes(nodeId);
  }

  long getFreeDiskBytes(int nodeId) {
    return nodes.getFreeDiskBytes(nodeId);
  }

  @Override
  public long getMaxHeapBytes(int nodeId) {
    return nodes.getMaxHeapBytes(nodeId);
  }

  @Override
  public long getStoredBytes(int groupId) {
    return nodes.getStoredBytes(groupId);
  }

  @Override
  public long getRemoteBytes(int groupId) {
    NodeMonitor.Leader leader = nodes.findLeader(groupId);
    return leader == null ? 0 : leader.leadership().remoteBytes();
  }

  @Override
  public long getUncopiedBytes(int groupId) {
    PartitionMonitor.Description description =
        descriptions.findRecentDescription(groupId, tuning.downTimeoutNanos());
    return description == null ? getRemoteBytes(groupId) : description.sumUncopiedBytes();
  }

  /** A learner also reports no remaining bytes before its copy has started. */
  @Override
  public long getMissingBytes(CatalogGroup group, Member member) {
    NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
    NodeReport.Replica replica = nodes.findReplica(group.groupId(), member);
    long remainingBytes = replica == null ? 0 : replica.remainingCopyBytes();
    boolean hasState =
        group.configuration().isVoter(member)
            || (replica != null && leader != null && leader.isCurrent(member));
    return remainingBytes > 0 || hasState ? remainingBytes : getStoredBytes(group.groupId());
  }

  @Override
  public GroupResponse.@Nullable PartitionStatus findPartition(int partitionId) {
    return descriptions.findStatus(partitionId, 0);
  }
}
