package io.flotilla.node.divergence;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import io.flotilla.cluster.RouteTable;
import io.flotilla.cluster.Topologies;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.node.checkpoint.SegmentReferences;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.replica.Replica;
import io.flotilla.node.replica.ReplicaTable;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Asks the owners of partitions whether a local replica has records that their logs lack. */
final class GapSearch {
  enum Result {
    OVERLAP,
    NO_OVERLAP,
    NO_RESPONSE
  }

  private record Query(List<Integer> partitionIds) {}

  private record Gaps(Map<Integer, List<OffsetRange>> rangesByPartition) {
    boolean overlapsSegment(SegmentInfo segment) {
      return rangesByPartition.getOrDefault(segment.id().partitionId(), List.of()).stream()
          .anyMatch(segment.getOffsetRange()::overlapsRange);
    }
  }

  private static final Endpoint<Query, Gaps> LIST_GAPS =
      Endpoint.create("list-gaps", Lane.CONTROL, Query.class, Gaps.class);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final Messenger messenger;
  private final ClusterInfo clusterInfo;
  private final RouteTable routeTable;
  private final SegmentStore store;
  private final ReplicaTable replicas;

  GapSearch(
      Messenger messenger,
      ClusterInfo clusterInfo,
      RouteTable routeTable,
      SegmentStore store,
      ReplicaTable replicas) {
    this.messenger = messenger;
    this.clusterInfo = clusterInfo;
    this.routeTable = routeTable;
    this.store = store;
    this.replicas = replicas;
  }

  void serveQueries() {
    messenger.serve(LIST_GAPS, (_, query, responder) -> responder.accept(listGaps(query)));
  }

  void compareWithGaps(Replica replica, Consumer<Result> callback) {
    List<SegmentInfo> segments = listLocalSegments(replica);
    Set<Integer> nodeIds = new TreeSet<>(clusterInfo.listSourceNodes(replica.getGroupId()));
    for (SegmentInfo segment : segments) {
      Route route = routeTable.findRoute(segment.id().partitionId());
      if (route != null) {
        nodeIds.add(route.leaderNodeId());
      }
    }
    queryGaps(segments, List.copyOf(nodeIds), _ -> {}, callback);
  }

  /**
   * Keeps the copies of remote history that are in a gap from deletion. All nodes are asked,
   * because the routes of a node that has just returned can be outdated.
   */
  void preserveHistoryInGaps(Replica replica, Consumer<Result> callback) {
    if (replica.getAppliedIndex() == 0) {
      callback.accept(Result.NO_OVERLAP);
      return;
    }
    Set<SegmentId> ownIds =
        replica.getGroup().listStoredSegments().stream().map(SegmentExtent::id).collect(toSet());
    queryGaps(
        listLocalSegments(replica).stream()
            .filter(segment -> !ownIds.contains(segment.id()))
            .toList(),
        Topologies.listUnretiredNodeIds(clusterInfo.getTopology()),
        store::preserveSegments,
        callback);
  }

  private List<SegmentInfo> listLocalSegments(Replica replica) {
    return SegmentReferences.listNamedSegments(replica).stream()
        .filter(segment -> store.getLength(segment.id()) > 0)
        .toList();
  }

  private void queryGaps(
      List<SegmentInfo> segments,
      List<Integer> nodeIds,
      Consumer<List<SegmentId>> overlapListener,
      Consumer<Result> callback) {
    if (segments.isEmpty()) {
      callback.accept(Result.NO_OVERLAP);
      return;
    }
    List<Integer> partitionIds =
        segments.stream().map(segment -> segment.id().partitionId()).distinct().toList();
    messenger.callAll(
        nodeIds,
        LIST_GAPS,
        new Query(partitionIds),
        TIMEOUT_NANOS,
        responses -> {
          List<SegmentId> overlappingIds =
              segments.stream()
                  .filter(
                      segment ->
                          responses.values().stream()
                              .anyMatch(gaps -> gaps.overlapsSegment(segment)))
                  .map(SegmentInfo::id)
                  .toList();
          if (!overlappingIds.isEmpty()) {
            overlapListener.accept(overlappingIds);
            callback.accept(Result.OVERLAP);
          } else if (responses.keySet().stream().allMatch(id -> id == messenger.getLocalNodeId())) {
            callback.accept(Result.NO_RESPONSE);
          } else {
            callback.accept(Result.NO_OVERLAP);
          }
        });
  }

  private Gaps listGaps(Query query) {
    Map<Integer, List<OffsetRange>> rangesByPartition = new TreeMap<>();
    for (Replica replica : replicas.listReplicas()) {
      for (int partitionId : replica.isClosed() ? List.<Integer>of() : query.partitionIds) {
        for (OffsetRange gap : replica.getGroup().listGaps(partitionId)) {
          rangesByPartition.computeIfAbsent(partitionId, _ -> new ArrayList<>()).add(gap);
        }
      }
    }
    return new Gaps(rangesByPartition);
  }
}
