package io.flotilla.server.monitoring;

import io.flotilla.common.log.Topic;
import io.flotilla.common.metrics.DurationHistogram;
import io.flotilla.common.metrics.LatencyHistory;
import io.flotilla.node.group.IncomingMove;
import io.flotilla.node.monitoring.NodeActivity;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The response of {@code GET /v1/activity}: the merged answers of the nodes.
 *
 * @param latency the seconds with appends, oldest first
 * @param moves the partitions with the most history left to copy
 */
record ClusterActivity(
    long nowMs,
    int answeringNodeCount,
    List<LatencyPoint> latency,
    List<NodeActivity.Group> groups,
    List<Move> moves,
    List<NodeActivity.Disk> disks) {

  /** The batches that all leaders proposed in the second from {@code timeMs}. */
  record LatencyPoint(long timeMs, long appendCount, double p50Ms, double p99Ms) {}

  /** {@code partition} is TOPIC:INDEX. */
  record Move(
      String partition,
      int sourceGroup,
      int destinationGroup,
      long bytesTotal,
      long bytesRemaining) {}

  static ClusterActivity mergeNodes(
      long nowMillis, List<NodeActivity> nodes, Collection<Topic> topics) {
    return new ClusterActivity(
        nowMillis,
        nodes.size(),
        mergeLatency(nodes),
        nodes.stream().flatMap(node -> node.groups().stream()).toList(),
        mergeMoves(nodes, topics),
        nodes.stream().map(NodeActivity::disk).filter(Objects::nonNull).toList());
  }

  private static List<LatencyPoint> mergeLatency(List<NodeActivity> nodes) {
    Map<Long, long[]> countsBySecond = new TreeMap<>();
    for (NodeActivity node : nodes) {
      for (LatencyHistory.Second second : node.appendSeconds()) {
        long[] counts =
            countsBySecond.computeIfAbsent(
                second.epochSecond(), _ -> new long[DurationHistogram.BUCKET_COUNT]);
        Arrays.setAll(counts, index -> counts[index] + second.bucketCounts()[index]);
      }
    }
    return countsBySecond.entrySet().stream()
        .map(
            entry ->
                new LatencyPoint(
                    entry.getKey() * 1000,
                    Arrays.stream(entry.getValue()).sum(),
                    DurationHistogram.estimateQuantileSeconds(entry.getValue(), 0.5) * 1e3,
                    DurationHistogram.estimateQuantileSeconds(entry.getValue(), 0.99) * 1e3))
        .toList();
  }

  private static List<Move> mergeMoves(List<NodeActivity> nodes, Collection<Topic> topics) {
    List<IncomingMove> moves =
        nodes.stream()
            .flatMap(node -> node.largestMoves().stream())
            .sorted(Comparator.comparingLong(IncomingMove::bytesRemaining).reversed())
            .limit(NodeActivity.MAX_MOVE_COUNT)
            .toList();
    // The local topology can lack the newest topic.
    Int2ObjectMap<String> names = new Int2ObjectOpenHashMap<>();
    moves.forEach(move -> names.put(move.partitionId(), "#" + move.partitionId()));
    for (Topic topic : topics) {
      for (int index = 0; index < topic.partitionIds().length; index++) {
        if (names.containsKey(topic.partitionIds()[index])) {
          names.put(topic.partitionIds()[index], topic.name() + ":" + index);
        }
      }
    }
    return moves.stream()
        .map(
            move ->
                new Move(
                    names.get(move.partitionId()),
                    move.sourceGroupId(),
                    move.destinationGroupId(),
                    move.bytesTotal(),
                    move.bytesRemaining()))
        .toList();
  }
}
