package io.flotilla.node.data;

import io.flotilla.node.context.NodeContext;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.HistoryRange;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.transfer.Download;
import io.flotilla.transfer.Priority;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Downloads the closed segments that a replica's state refers to and the node lacks: remote history
 * before its adoption, and history that was adopted while this replica was no voter.
 */
final class HistoryCopier {
  private record Copy(Set<SegmentInfo> segments, Download download) {}

  /** The segments that one ownership needs, and the groups that should have them. */
  private record Need(Set<SegmentInfo> segments, Set<Integer> holderGroupIds) {}

  private final NodeContext context;
  private final Replica replica;
  private final Map<PartitionEpoch, Copy> copies = new LinkedHashMap<>();

  private boolean suspended;

  HistoryCopier(NodeContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Returns how many bytes of the remote history of {@code partition} are not durable here. */
  static long getUncopiedBytes(OwnedPartition partition, SegmentStore store) {
    long uncopiedBytes = 0;
    for (HistoryRange range : partition.getRemoteHistory()) {
      for (SegmentInfo segment : range.segments()) {
        uncopiedBytes += segment.sizeBytes() - store.getDurableLength(segment.id());
      }
    }
    return uncopiedBytes;
  }

  /** Starts and cancels downloads to match {@code state}. */
  void reconcileDownloads(GroupState state) {
    suspended = context.isDiskFull();
    Map<PartitionEpoch, Need> needs = suspended ? Map.of() : findNeeds(state);
    copies
        .entrySet()
        .removeIf(
            entry -> {
              Need need = needs.get(entry.getKey());
              boolean outdated = need == null || !entry.getValue().segments.equals(need.segments);
              if (outdated) {
                entry.getValue().download.cancel();
              }
              return outdated;
            });
    needs.forEach(
        (ownership, need) -> copies.computeIfAbsent(ownership, _ -> startCopy(ownership, need)));
  }

  /** Suspends the downloads while the disk is full. */
  void checkDiskSpace(GroupState state) {
    if (suspended != context.isDiskFull()) {
      reconcileDownloads(state);
    }
  }

  void cancelDownloads() {
    copies.values().forEach(copy -> copy.download.cancel());
    copies.clear();
  }

  private Map<PartitionEpoch, Need> findNeeds(GroupState state) {
    Map<PartitionEpoch, Need> needs = new LinkedHashMap<>();
    for (OwnedPartition partition : state.getPartitions()) {
      if (getUncopiedBytes(partition, context.getStore()) > 0) {
        Need need = getNeed(needs, partition.getOwnership());
        for (HistoryRange range : partition.getRemoteHistory()) {
          need.segments.addAll(range.segments());
          need.holderGroupIds.add(range.holderGroupId());
        }
      }
      addMissingSegments(needs, partition.getOwnership(), partition.getClosedSegments());
    }
    state
        .getLedger()
        .getHeldCopies()
        .forEach((copy, segments) -> addMissingSegments(needs, copy, segments));
    return needs;
  }

  private void addMissingSegments(
      Map<PartitionEpoch, Need> needs, PartitionEpoch ownership, List<SegmentInfo> segments) {
    for (SegmentInfo segment : segments) {
      if (context.getStore().getLength(segment.id()) < segment.sizeBytes()) {
        getNeed(needs, ownership).segments.add(segment);
      }
    }
  }

  private static Need getNeed(Map<PartitionEpoch, Need> needs, PartitionEpoch ownership) {
    return needs.computeIfAbsent(
        ownership, _ -> new Need(new LinkedHashSet<>(), new LinkedHashSet<>()));
  }

  private Copy startCopy(PartitionEpoch ownership, Need need) {
    Supplier<List<Integer>> sources =
        () ->
            Stream.concat(
                    need.holderGroupIds.stream()
                        .flatMap(id -> context.listSourceNodes(id).stream()),
                    replica.listPeerNodes().stream())
                .distinct()
                .toList();
    Priority priority = need.holderGroupIds.isEmpty() ? Priority.LEARNER : Priority.HISTORY;
    return new Copy(
        need.segments,
        context
            .getTransfer()
            .fetch(List.copyOf(need.segments), sources, priority, () -> copies.remove(ownership)));
  }
}
