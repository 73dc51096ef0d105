package io.flotilla.node.read;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.log.Route;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.context.NodeMetrics;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.transfer.SegmentTransfer;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Linearizable offset lookups, and the cursors of all open readers. */
public final class ReadService {
  private final Scheduler scheduler;
  private final NodeTuning tuning;
  private final NodeMetrics metrics;
  private final SegmentStore store;
  private final SegmentTransfer transfer;
  private final SegmentReads segmentReads;
  private final PartitionRouter router;
  private final TimestampSummaries timestampSummaries;
  private final IoExecutor scanExecutor;
  private final Int2ObjectMap<Set<Cursor>> cursorsByPartition = new Int2ObjectOpenHashMap<>();

  public ReadService(
      NodeRuntime runtime,
      Scheduler scheduler,
      NodeTuning tuning,
      NodeMetrics metrics,
      ClusterInfo clusterInfo,
      SegmentStore store,
      SegmentTransfer transfer,
      SegmentReads segmentReads,
      PartitionRouter router) {
    this.scheduler = scheduler;
    this.tuning = tuning;
    this.metrics = metrics;
    this.store = store;
    this.transfer = transfer;
    this.segmentReads = segmentReads;
    this.router = router;
    timestampSummaries = new TimestampSummaries(runtime, scheduler, clusterInfo, store);
    scanExecutor = runtime.createIoExecutor("timestamp-scan");
    router.addChangeListener(this::wakeCursors);
  }

  public LogReader openReader() {
    return new PollingReader(scheduler, tuning, metrics, segmentReads, router, this);
  }

  /** See {@link LogService#getOffsets}. */
  public void getOffsets(
      int partitionId, int expectedLeaderEpoch, Consumer<LogService.Offsets> callback) {
    confirmOwnership(
        partitionId,
        expectedLeaderEpoch,
        getHoldDeadlineNanos(),
        (error, route) -> callback.accept(new LogService.Offsets(error, -1, -1, route)),
        (group, partition) ->
            callback.accept(
                new LogService.Offsets(
                    LogError.NONE,
                    partition.getStartOffset(),
                    partition.getEndOffset(),
                    group.getRoute(partitionId),
                    listResumeGaps(partition))));
  }

  private static List<OffsetRange> listResumeGaps(OwnedPartition partition) {
    var bounds = new OffsetRange(partition.getStartOffset(), partition.getEndOffset());
    // Only these checks take constant time.
    if (!ResumeOffsets.endsAtResumeOffset(bounds) && !beginsWithGap(partition)) {
      return List.of();
    }
    return partition.listGaps().stream()
        .filter(
            gap ->
                gap.startOffset() == bounds.startOffset() || ResumeOffsets.endsAtResumeOffset(gap))
        .toList();
  }

  /** A recreated topic does, up to the offsets of its predecessors. */
  private static boolean beginsWithGap(OwnedPartition partition) {
    long startOffset = partition.getStartOffset();
    List<SegmentInfo> segments =
        partition.getRemoteHistory().isEmpty()
            ? partition.getClosedSegments()
            : partition.getRemoteHistory().getFirst().segments();
    return segments.isEmpty()
        ? !partition.hasActiveRecordsBelow(startOffset + 1)
        : segments.getFirst().id().baseOffset() > startOffset;
  }

  /** See {@link LogService#hasLocalHistory}. */
  public boolean hasLocalHistory(int partitionId) {
    ServingGroup group = router.findServingGroup(partitionId);
    OwnedPartition partition = group == null ? null : group.getState().findPartition(partitionId);
    return partition != null && partition.getRemoteHistory().isEmpty();
  }

  /** See {@link LogService#findEpochEnd}. */
  public void findEpochEnd(
      int partitionId,
      int expectedLeaderEpoch,
      int leaderEpoch,
      Consumer<LogService.Offsets> callback) {
    confirmOwnership(
        partitionId,
        expectedLeaderEpoch,
        getHoldDeadlineNanos(),
        (error, route) -> callback.accept(new LogService.Offsets(error, -1, -1, route)),
        (group, partition) ->
            new EpochEndRead(segmentReads, group, partition).findEpochEnd(leaderEpoch, callback));
  }

  /** See {@link LogService#findBatch}. */
  public void findBatch(
      int partitionId,
      int expectedLeaderEpoch,
      long timestamp,
      LogService.TimestampParser parser,
      Consumer<LogService.FoundBatch> callback) {
    var scanner =
        new TimestampScanner(
            scanExecutor,
            parser,
            () -> callback.accept(new LogService.FoundBatch(LogError.UNAVAILABLE, new byte[0])));
    confirmOwnership(
        partitionId,
        expectedLeaderEpoch,
        getHoldDeadlineNanos(),
        (error, _) -> callback.accept(new LogService.FoundBatch(error, new byte[0])),
        (group, partition) ->
            new TimestampReads(
                    scheduler,
                    store,
                    transfer,
                    segmentReads,
                    group.getReplica(),
                    partition,
                    timestampSummaries,
                    scanner,
                    timestamp,
                    batch -> callback.accept(new LogService.FoundBatch(LogError.NONE, batch)))
                .searchSegments());
  }

  static LogError checkLeaderEpoch(Route route, int expectedLeaderEpoch) {
    if (expectedLeaderEpoch == LogService.ANY_LEADER_EPOCH
        || expectedLeaderEpoch == route.leaderEpoch()) {
      return LogError.NONE;
    }
    return expectedLeaderEpoch < route.leaderEpoch()
        ? LogError.FENCED_LEADER_EPOCH
        : LogError.UNKNOWN_LEADER_EPOCH;
  }

  void registerCursor(Cursor cursor) {
    cursorsByPartition
        .computeIfAbsent(cursor.partitionId, _ -> new ObjectLinkedOpenHashSet<>(2))
        .add(cursor);
  }

  void unregisterCursor(Cursor cursor) {
    Set<Cursor> cursors = cursorsByPartition.get(cursor.partitionId);
    cursors.remove(cursor);
    if (cursors.isEmpty()) {
      cursorsByPartition.remove(cursor.partitionId);
    }
  }

  private void wakeCursors(int partitionId) {
    Set<Cursor> cursors = cursorsByPartition.get(partitionId);
    if (cursors != null) {
      cursors.forEach(cursor -> cursor.reader.wakeCursor(cursor));
    }
  }

  private long getHoldDeadlineNanos() {
    return scheduler.getNanoTime() + tuning.holdTimeoutNanos();
  }

  /** Passes the partition to {@code reader} after a ReadIndex check, or else reports the error. */
  private void confirmOwnership(
      int partitionId,
      int expectedLeaderEpoch,
      long holdDeadlineNanos,
      BiConsumer<LogError, @Nullable Route> errorHandler,
      BiConsumer<ServingGroup, OwnedPartition> reader) {
    Runnable holdOrRedirect =
        () -> {
          boolean routePending =
              router.findServingGroup(partitionId) != null || router.shouldHold(partitionId);
          if (routePending && holdDeadlineNanos - scheduler.getNanoTime() > 0) {
            scheduler.schedule(
                tuning.holdTimeoutNanos() / 25,
                () ->
                    confirmOwnership(
                        partitionId, expectedLeaderEpoch, holdDeadlineNanos, errorHandler, reader));
          } else {
            errorHandler.accept(LogError.NOT_LEADER, router.findRemoteRoute(partitionId));
          }
        };
    ServingGroup group = router.findServingGroup(partitionId);
    if (group == null) {
      holdOrRedirect.run();
      return;
    }
    group
        .getReplica()
        .confirmRead(
            confirmed -> {
              // Ownership counts as of the read index: the partition may have been sealed
              // meanwhile.
              OwnedPartition partition =
                  confirmed ? group.getState().findPartition(partitionId) : null;
              if (partition == null) {
                holdOrRedirect.run();
                return;
              }
              Route route = group.getRoute(partitionId);
              LogError error = checkLeaderEpoch(route, expectedLeaderEpoch);
              if (error == LogError.NONE) {
                reader.accept(group, partition);
              } else {
                errorHandler.accept(error, route);
              }
            });
  }
}
