package io.flotilla.node.read;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.HistoryRange;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.ReadResult;
import io.flotilla.storage.segment.SegmentExtent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a batch by timestamp. The replicated state has the highest timestamp of every segment, so
 * only one segment is read, from the local store or, failing that, from another node.
 */
final class TimestampReads {
  /** A segment and the group that must have it, if that is not the owner. */
  private record Location(SegmentExtent extent, @Nullable Integer holderGroupId) {}

  private TimestampReads() {}

  /** See {@link LogService#findBatch}. */
  static void findBatch(
      NodeContext context,
      Replica replica,
      OwnedPartition partition,
      long timestamp,
      Consumer<LogService.FoundBatch> callback) {
    List<Location> locations = listLocations(partition);
    // A negative timestamp in a batch means that it has none, so it never matches.
    long target =
        timestamp == LogService.MAX_TIMESTAMP
            ? locations.stream().mapToLong(each -> each.extent.maxTimestamp()).reduce(0, Math::max)
            : timestamp;
    Location location =
        locations.stream()
            .filter(each -> each.extent.maxTimestamp() >= target)
            .findFirst()
            .orElse(null);
    if (location == null) {
      callback.accept(new LogService.FoundBatch(LogError.NONE, new byte[0]));
      return;
    }
    Consumer<ReadResult> finish =
        result ->
            callback.accept(
                new LogService.FoundBatch(
                    result.status() == ReadResult.Status.DATA
                        ? LogError.NONE
                        : LogError.UNAVAILABLE,
                    result.batches()));
    context
        .getStore()
        .readBatchAtTimestamp(
            location.extent,
            target,
            result -> {
              if (result.status() == ReadResult.Status.DATA
                  || result.status() == ReadResult.Status.OVERLOADED) {
                finish.accept(result);
              } else {
                List<Integer> sources =
                    SegmentReads.listSources(context, replica, location.holderGroupId);
                context
                    .getTransfer()
                    .readRemoteBatchAtTimestamp(location.extent, target, sources, finish);
              }
            });
  }

  /** Returns the segments of {@code partition} in offset order. */
  private static List<Location> listLocations(OwnedPartition partition) {
    List<Location> locations = new ArrayList<>();
    for (HistoryRange range : partition.getRemoteHistory()) {
      range
          .segments()
          .forEach(segment -> locations.add(new Location(segment, range.holderGroupId())));
    }
    partition.getClosedSegments().forEach(segment -> locations.add(new Location(segment, null)));
    ActiveSegment active = partition.getActiveSegment();
    if (active != null) {
      locations.add(new Location(active.capture(), null));
    }
    return locations;
  }
}
