package io.flotilla.node.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.checkpoint.SegmentReferences;
import io.flotilla.node.checkpoint.SpaceReclaimer;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.node.divergence.RemovalCheck;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.node.persistence.Registry;
import io.flotilla.node.replica.Replica;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.Lifecycle;
import io.flotilla.raft.Member;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the retention of discarded replicas. A group no longer needs one when this node has a voter
 * of it again or has left it, because either follows a promotion with complete history. A group
 * that has lost its majority does neither, so its last copies stay.
 */
public final class RebuildMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(RebuildMonitor.class);
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final ClusterInfo clusterInfo;
  private final SegmentStore store;
  private final DiskSpaceMonitor diskMonitor;
  private final ReplicaHost host;
  private final Cluster cluster;
  private final TopicService catalog;
  private final QuarantinedReplicas quarantinedReplicas;

  /** Most retained segments belong to no known group, so one finding applies to all of them. */
  private boolean keepsFiles;

  public RebuildMonitor(
      Scheduler scheduler,
      Messenger messenger,
      ClusterInfo clusterInfo,
      SegmentStore store,
      DiskSpaceMonitor diskMonitor,
      ReplicaHost host,
      Cluster cluster,
      TopicService catalog,
      QuarantinedReplicas quarantinedReplicas) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.clusterInfo = clusterInfo;
    this.store = store;
    this.diskMonitor = diskMonitor;
    this.host = host;
    this.cluster = cluster;
    this.catalog = catalog;
    this.quarantinedReplicas = quarantinedReplicas;
  }

  public void start() {
    scheduler.scheduleRepeatedly(
        INTERVAL_NANOS,
        () -> {
          checkRetainedSegments();
          checkSegmentsOfFormerPartitions();
        });
  }

  /**
   * The segments of deleted and moved partitions, and those that the cleaner has replaced, can take
   * the space that the learners need. Their promotion would release them, and depends only on
   * segments that the leaders name.
   */
  private void checkSegmentsOfFormerPartitions() {
    if (diskMonitor.isDiskFull() && !listAwaitedLearners().isEmpty()) {
      catalog.refreshTopics(
          current -> {
            if (current) {
              queryLeaders(listAwaitedLearners());
            }
          });
    }
  }

  /** Returns the learners if only their promotion is missing to release all segments, or none. */
  private List<Replica> listAwaitedLearners() {
    Set<Integer> retainedIds = listRetainedGroups();
    if (keepsFiles || retainedIds.isEmpty()) {
      return List.of();
    }
    if (retainedIds.remove(Registry.ANY_GROUP)) {
      clusterInfo.listDataGroupIds().stream()
          .filter(id -> !isRebuilt(id))
          .forEach(retainedIds::add);
    }
    retainedIds.remove(Topology.CATALOG_GROUP_ID);
    List<Replica> learners =
        retainedIds.stream()
            .flatMap(groupId -> Stream.ofNullable(host.findReplica(groupId)))
            .filter(replica -> !replica.isFrozen() && !replica.isVoter())
            .filter(replica -> !host.getDivergedReplicas().isExporting(replica.getGroupId()))
            .toList();
    return learners.size() == retainedIds.size() ? learners : List.of();
  }

  private void queryLeaders(List<Replica> learners) {
    Set<SegmentId> releasedIds =
        new HashSet<>(host.getCheckpointer().getRegistry().listRetainedSegments());
    Set<Replica> pendingLearners = new HashSet<>(learners);
    for (Replica learner : learners) {
      SpaceReclaimer.queryLeader(
          messenger,
          learner,
          segments -> {
            if (segments == null || !continuesSetAsideLog(learner, segments.getHistory())) {
              return;
            }
            segments.segmentIds().forEach(releasedIds::remove);
            pendingLearners.remove(learner);
            if (pendingLearners.isEmpty()
                && !releasedIds.isEmpty()
                && learners.equals(listAwaitedLearners())) {
              LOGGER.info(
                  "Releasing retained segments that no leader names: nodeId={} segmentCount={}",
                  messenger.getLocalNodeId(),
                  releasedIds.size());
              host.getCheckpointer().releaseExpiredSegments(releasedIds);
            }
          });
    }
  }

  /** After a recovery, any retained segment can have records that the group has given up. */
  private boolean continuesSetAsideLog(Replica learner, TermHistory history) {
    Recovery.ReplicaPosition local = quarantinedReplicas.findPosition(learner.getGroupId());
    EntryId localEntry = local == null ? SegmentReferences.FIRST_ENTRY : local.lastEntry();
    return Recovery.getGeneration(history.lastEntry().index())
            == Recovery.getGeneration(localEntry.index())
        && history.lastEntry().compareTo(localEntry) >= 0
        && !history.excludesEntry(localEntry);
  }

  private void checkRetainedSegments() {
    // The stored topology can be as old as the disk, so only a confirmed one decides.
    List<Integer> candidateIds = listRebuiltGroups();
    if (!candidateIds.isEmpty() && messenger.getClusterId() != Messenger.NO_CLUSTER) {
      catalog.refreshTopics(
          current -> {
            if (current) {
              listRebuiltGroups().stream()
                  .filter(candidateIds::contains)
                  .forEach(this::confirmAndRelease);
            }
          });
    }
  }

  /** A catalog that was restored or recovered can have outdated members, so the group confirms. */
  private void confirmAndRelease(int groupId) {
    if (groupId == Registry.ANY_GROUP
        || host.findReplica(groupId) != null
        || clusterInfo.listSourceNodes(groupId).isEmpty()) {
      releaseGroup(groupId);
      return;
    }
    messenger.callAll(
        clusterInfo.listSourceNodes(groupId),
        Recovery.INSPECT,
        new Recovery.InspectReplica(groupId),
        INTERVAL_NANOS,
        inspections -> {
          if (confirmsDeparture(groupId, inspections.values())
              && listRebuiltGroups().contains(groupId)) {
            releaseGroup(groupId);
          }
        });
  }

  /** Former members can have a quorum too, but in a configuration that precedes the local one. */
  private boolean confirmsDeparture(int groupId, Collection<Recovery.Inspection> inspections) {
    Recovery.ReplicaPosition local = quarantinedReplicas.findPosition(groupId);
    List<Recovery.ReplicaPosition> replicas =
        inspections.stream()
            .flatMap(inspection -> Stream.ofNullable(inspection.replica()))
            .filter(Recovery.ReplicaPosition::active)
            .toList();
    List<Member> activeMembers = replicas.stream().map(Recovery.ReplicaPosition::member).toList();
    return replicas.stream()
        .map(Recovery.ReplicaPosition::configuration)
        .max(Comparator.comparingLong(Configuration::index))
        .filter(latest -> local == null || latest.index() >= local.configuration().index())
        .filter(latest -> latest.hasQuorum(activeMembers::contains))
        .filter(
            latest ->
                isCompleteWithoutLocalNode(
                    groupId,
                    latest.voters().size(),
                    latest.listMembers().stream().map(Member::nodeId).toList()))
        .isPresent();
  }

  /** A replica that no recovery has seen can have records that its group lacks. */
  private void releaseGroup(int groupId) {
    if (groupId == Topology.CATALOG_GROUP_ID
        || !quarantinedReplicas.listGroupIds().contains(groupId)
        || clusterInfo.isGroupDeleted(groupId)) {
      finishRelease(groupId);
      return;
    }
    RemovalCheck check = host.getRemovalCheck();
    check.queryHistories(
        groupId,
        histories -> {
          if (histories.stream().allMatch(history -> history.lastEntry().equals(EntryId.NONE))
              || !listRebuiltGroups().contains(groupId)) {
            return;
          }
          if (histories.stream()
              .anyMatch(history -> check.hasGivenUpDiscardedEntries(groupId, history))) {
            keepsFiles = true;
          }
          finishRelease(groupId);
        });
  }

  private void finishRelease(int groupId) {
    if (keepsFiles && groupId != Topology.CATALOG_GROUP_ID) {
      store.setAside(host.getCheckpointer().listReleasedSegments(groupId));
    }
    LOGGER.info(
        "Releasing retained segments: nodeId={} groupId={}", messenger.getLocalNodeId(), groupId);
    // After a restart, the manifest leads to the same finding.
    quarantinedReplicas.discardReplica(groupId, /* keepsManifest= */ keepsFiles);
    host.getCheckpointer().releaseRetainedSegments(List.of(groupId));
  }

  private Set<Integer> listRetainedGroups() {
    Set<Integer> groupIds =
        new TreeSet<>(host.getCheckpointer().getRegistry().retainedSegments().keySet());
    groupIds.addAll(quarantinedReplicas.listGroupIds());
    return groupIds;
  }

  private List<Integer> listRebuiltGroups() {
    return listRetainedGroups().stream()
        .filter(
            groupId -> groupId == Registry.ANY_GROUP ? areDataGroupsRebuilt() : isRebuilt(groupId))
        .toList();
  }

  private boolean areDataGroupsRebuilt() {
    return quarantinedReplicas.listGroupIds().stream()
            .allMatch(id -> id == Topology.CATALOG_GROUP_ID)
        && clusterInfo.listDataGroupIds().stream().allMatch(this::isRebuilt);
  }

  private boolean isRebuilt(int groupId) {
    if (host.getDivergedReplicas().isExporting(groupId)) {
      return false;
    }
    Replica replica = host.findReplica(groupId);
    return replica == null
        ? hasLeftGroup(groupId)
        : !replica.isFrozen()
            && replica.isVoter()
            && replica.getStatus().lifecycle() == Lifecycle.ACTIVE;
  }

  /** Returns whether the topology shows a group as deleted, or all its voters on other nodes. */
  private boolean hasLeftGroup(int groupId) {
    Topology topology = cluster.getTopology();
    return groupId < topology.nextGroupId()
        && topology.groups().stream()
            .filter(group -> group.groupId() == groupId)
            .allMatch(
                group ->
                    isCompleteWithoutLocalNode(
                        groupId, group.voterNodeIds().size(), Topologies.listMemberNodeIds(group)));
  }

  /** A recovered group has too few voters until its copies are complete. */
  private boolean isCompleteWithoutLocalNode(
      int groupId, int voterCount, List<Integer> memberNodeIds) {
    BootstrapRecord bootstrapRecord = cluster.findBootstrapRecord();
    return bootstrapRecord != null
        && voterCount >= getTargetVoterCount(groupId, bootstrapRecord)
        && !memberNodeIds.contains(messenger.getLocalNodeId());
  }

  private int getTargetVoterCount(int groupId, BootstrapRecord bootstrapRecord) {
    for (Topology.Group group : cluster.getTopology().groups()) {
      if (group.groupId() == groupId && group.targetVoterCount() > 0) {
        return group.targetVoterCount();
      }
    }
    return groupId == Topology.CATALOG_GROUP_ID
        ? bootstrapRecord.catalogVoters().size()
        : bootstrapRecord.replicationFactor();
  }
}
