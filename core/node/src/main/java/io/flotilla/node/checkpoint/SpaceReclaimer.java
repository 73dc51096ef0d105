package io.flotilla.node.checkpoint;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.RouteTable;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.node.replica.HostedGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.node.replica.ReplicaTable;
import io.flotilla.raft.EntryId;
import io.flotilla.schema.Since;
import io.flotilla.storage.segment.SegmentId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Frees space on a full disk for the replicas that are behind. Such a replica can neither store the
 * log nor copy segments, so it would never apply the deletions that make room for both. It asks its
 * leader which segments the group still has instead. The retained segments of discarded replicas
 * and those that wait for a checkpoint can occupy the space for their own release in the same way.
 */
public final class SpaceReclaimer {
  private static final Endpoint<Query, GroupSegments> LIST_SEGMENTS =
      Endpoint.create("list-group-segments", Lane.BULK, Query.class, GroupSegments.class);
  private static final Endpoint<SegmentList, SegmentList> FIND_EXPIRED_SEGMENTS =
      Endpoint.create("find-expired-segments", Lane.BULK, SegmentList.class, SegmentList.class);
  private static final long INTERVAL_NANOS = SECONDS.toNanos(2);

  private record Query(int groupId) {}

  private record SegmentList(List<SegmentId> segmentIds) {}

  public record GroupSegments(
      EntryId appliedEntry, List<SegmentId> segmentIds, @Since(2) List<EntryId> termEnds) {
    public TermHistory getHistory() {
      return new TermHistory(termEnds, appliedEntry);
    }
  }

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final RouteTable routeTable;
  private final DiskSpaceMonitor diskMonitor;
  private final ReplicaTable replicas;
  private final Checkpointer checkpointer;
  private final IntPredicate isCatchingUp;

  public SpaceReclaimer(
      Scheduler scheduler,
      Messenger messenger,
      RouteTable routeTable,
      DiskSpaceMonitor diskMonitor,
      ReplicaTable replicas,
      Checkpointer checkpointer,
      IntPredicate isCatchingUp) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.routeTable = routeTable;
    this.diskMonitor = diskMonitor;
    this.replicas = replicas;
    this.checkpointer = checkpointer;
    this.isCatchingUp = isCatchingUp;
  }

  public void start() {
    messenger.serve(
        LIST_SEGMENTS,
        (_, query, responder) -> {
          Replica replica = replicas.findReplica(query.groupId);
          if (replica != null) {
            responder.accept(
                new GroupSegments(
                    replica.getAppliedEntry(),
                    SegmentReferences.listSegmentIds(replica),
                    replica.getCommits().listTermEnds()));
          }
        });
    messenger.serve(
        FIND_EXPIRED_SEGMENTS,
        (_, query, responder) -> responder.accept(findExpiredSegments(query)));
    scheduler.scheduleRepeatedly(INTERVAL_NANOS, this::reclaimSpace);
  }

  private void reclaimSpace() {
    if (diskMonitor.isDiskFull()) {
      queryLeaders();
      queryOwnersOfRetainedSegments();
    }
    if (diskMonitor.isReserveExhausted()) {
      replicas.listReplicas().forEach(this::dropCapturedSegments);
    }
  }

  private void dropCapturedSegments(Replica replica) {
    if (!replica.isFrozen()
        && replica.getAppliedIndex() >= replica.getRaft().getLastIndex()
        && checkpointer.getReferences(replica).dropCapturedSegments()) {
      checkpointer.requestSweep();
    }
  }

  private void queryOwnersOfRetainedSegments() {
    Map<Integer, List<SegmentId>> idsByNode = new TreeMap<>();
    for (SegmentId id : checkpointer.getRegistry().listRetainedSegments()) {
      Route route = routeTable.findRoute(id.partitionId());
      if (route != null) {
        idsByNode.computeIfAbsent(route.leaderNodeId(), _ -> new ArrayList<>()).add(id);
      }
    }
    idsByNode.forEach(
        (nodeId, ids) ->
            messenger.call(
                nodeId,
                FIND_EXPIRED_SEGMENTS,
                new SegmentList(ids),
                INTERVAL_NANOS,
                this::releaseExpiredSegments));
  }

  private SegmentList findExpiredSegments(SegmentList query) {
    List<HostedGroup> groups = replicas.listReplicas().stream().map(Replica::getGroup).toList();
    return new SegmentList(
        query.segmentIds.stream()
            .filter(id -> groups.stream().anyMatch(group -> group.hasExpiredSegment(id)))
            .toList());
  }

  private void releaseExpiredSegments(@Nullable SegmentList expired) {
    if (expired != null && !expired.segmentIds.isEmpty()) {
      checkpointer.releaseExpiredSegments(new HashSet<>(expired.segmentIds));
    }
  }

  private void queryLeaders() {
    for (Replica replica : replicas.listReplicas()) {
      queryLeader(messenger, replica, segments -> dropObsoleteSegments(replica, segments));
    }
  }

  /** Does nothing unless another node leads the group of {@code replica}. */
  public static void queryLeader(
      Messenger messenger, Replica replica, Messenger.Callback<GroupSegments> callback) {
    int leaderNodeId = replica.getLeaderNodeId();
    if (leaderNodeId != GroupResponse.NO_LEADER && leaderNodeId != messenger.getLocalNodeId()) {
      messenger.call(
          leaderNodeId, LIST_SEGMENTS, new Query(replica.getGroupId()), INTERVAL_NANOS, callback);
    }
  }

  private void dropObsoleteSegments(Replica replica, @Nullable GroupSegments segments) {
    if (segments != null
        && !replica.isFrozen()
        && !isCatchingUp.test(replica.getGroupId())
        && !replica.stopIfContradicted(segments.getHistory())
        && segments.appliedEntry.index() >= replica.getStatus().lastIndex()) {
      Set<SegmentId> keptIds = new HashSet<>(segments.segmentIds);
      if (replica.isVoter() && !diskMonitor.isReserveExhausted()) {
        keptIds.addAll(listReplacedIds(replica, segments.segmentIds));
      }
      checkpointer.getReferences(replica).dropObsoleteSegments(keptIds, segments.appliedEntry);
      checkpointer.requestSweep();
    }
  }

  /**
   * Returns the local segments that an output of the cleaner can cover. Unlike expired ones, they
   * have live records, so a voter keeps them while its reserve has room for their successors.
   */
  private static List<SegmentId> listReplacedIds(Replica replica, List<SegmentId> groupIds) {
    Map<Integer, Long> firstOutputOffsets = new HashMap<>();
    groupIds.stream()
        .filter(SegmentId::isSparse)
        .forEach(id -> firstOutputOffsets.merge(id.partitionId(), id.baseOffset(), Math::min));
    return SegmentReferences.listSegmentIds(replica).stream()
        .filter(
            id ->
                id.baseOffset()
                    >= firstOutputOffsets.getOrDefault(id.partitionId(), Long.MAX_VALUE))
        .toList();
  }
}
