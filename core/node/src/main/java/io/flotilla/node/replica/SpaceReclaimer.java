package io.flotilla.node.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.node.context.NodeContext;
import io.flotilla.raft.EntryId;
import io.flotilla.schema.Since;
import io.flotilla.storage.segment.SegmentId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Frees space on a full disk for the replicas that are behind. Such a replica can neither store the
 * log nor copy segments, so it would never apply the deletions that make room for both. It asks its
 * leader which segments the group still has instead. The retained segments of discarded replicas
 * and those that wait for a checkpoint can occupy the space for their own release in the same way.
 */
final class SpaceReclaimer {
  private static final Endpoint<Query, GroupSegments> LIST_SEGMENTS =
      Endpoint.create("list-group-segments", Lane.BULK, Query.class, GroupSegments.class);
  private static final Endpoint<SegmentList, SegmentList> FIND_EXPIRED_SEGMENTS =
      Endpoint.create("find-expired-segments", Lane.BULK, SegmentList.class, SegmentList.class);
  private static final long INTERVAL_NANOS = SECONDS.toNanos(2);

  private record Query(int groupId) {}

  private record SegmentList(List<SegmentId> segmentIds) {}

  record GroupSegments(
      EntryId appliedEntry, List<SegmentId> segmentIds, @Since(2) List<EntryId> termEnds) {
    TermHistory getHistory() {
      return new TermHistory(termEnds, appliedEntry);
    }
  }

  private final NodeContext context;
  private final ReplicaHost host;

  SpaceReclaimer(NodeContext context, ReplicaHost host) {
    this.context = context;
    this.host = host;
  }

  void start() {
    context
        .getMessenger()
        .serve(
            LIST_SEGMENTS,
            (_, query, responder) -> {
              Replica replica = host.findReplica(query.groupId);
              if (replica != null) {
                responder.accept(
                    new GroupSegments(
                        replica.getAppliedEntry(),
                        SegmentReferences.listSegmentIds(replica),
                        replica.getCommits().listTermEnds()));
              }
            });
    context
        .getMessenger()
        .serve(
            FIND_EXPIRED_SEGMENTS,
            (_, query, responder) -> responder.accept(findExpiredSegments(query)));
    context.getScheduler().scheduleRepeatedly(INTERVAL_NANOS, this::reclaimSpace);
  }

  private void reclaimSpace() {
    if (context.isDiskFull()) {
      queryLeaders();
      queryOwnersOfRetainedSegments();
    }
    if (context.isReserveExhausted()) {
      host.listReplicas().forEach(this::dropCapturedSegments);
    }
  }

  private void dropCapturedSegments(Replica replica) {
    if (!replica.isFrozen()
        && replica.getAppliedIndex() >= replica.getRaft().getLastIndex()
        && host.getCheckpointer().getReferences(replica).dropCapturedSegments()) {
      host.getCheckpointer().requestSweep();
    }
  }

  private void queryOwnersOfRetainedSegments() {
    Map<Integer, List<SegmentId>> idsByNode = new TreeMap<>();
    for (SegmentId id : host.getCheckpointer().getRegistry().listRetainedSegments()) {
      Route route = context.getRoutes().findRoute(id.partitionId());
      if (route != null) {
        idsByNode.computeIfAbsent(route.leaderNodeId(), _ -> new ArrayList<>()).add(id);
      }
    }
    idsByNode.forEach(
        (nodeId, ids) ->
            context
                .getMessenger()
                .call(
                    nodeId,
                    FIND_EXPIRED_SEGMENTS,
                    new SegmentList(ids),
                    INTERVAL_NANOS,
                    this::releaseExpiredSegments));
  }

  private SegmentList findExpiredSegments(SegmentList query) {
    List<HostedGroup> groups = host.listReplicas().stream().map(Replica::getGroup).toList();
    return new SegmentList(
        query.segmentIds.stream()
            .filter(id -> groups.stream().anyMatch(group -> group.hasExpiredSegment(id)))
            .toList());
  }

  private void releaseExpiredSegments(@Nullable SegmentList expired) {
    if (expired != null && !expired.segmentIds.isEmpty()) {
      host.getCheckpointer().releaseExpiredSegments(new HashSet<>(expired.segmentIds));
    }
  }

  private void queryLeaders() {
    for (Replica replica : host.listReplicas()) {
      queryLeader(context, replica, segments -> dropObsoleteSegments(replica, segments));
    }
  }

  /** Does nothing unless another node leads the group of {@code replica}. */
  static void queryLeader(
      NodeContext context, Replica replica, Messenger.Callback<GroupSegments> callback) {
    int leaderNodeId = replica.getLeaderNodeId();
    if (leaderNodeId != GroupResponse.NO_LEADER && leaderNodeId != context.getNodeId()) {
      context
          .getMessenger()
          .call(
              leaderNodeId,
              LIST_SEGMENTS,
              new Query(replica.getGroupId()),
              INTERVAL_NANOS,
              callback);
    }
  }

  private void dropObsoleteSegments(Replica replica, @Nullable GroupSegments segments) {
    if (segments != null
        && !replica.isFrozen()
        && !host.isCatchingUp(replica.getGroupId())
        && !replica.stopIfContradicted(segments.getHistory())
        && segments.appliedEntry.index() >= replica.getStatus().lastIndex()) {
      host.getCheckpointer()
          .getReferences(replica)
          .dropObsoleteSegments(new HashSet<>(segments.segmentIds), segments.appliedEntry);
      host.getCheckpointer().requestSweep();
    }
  }
}
