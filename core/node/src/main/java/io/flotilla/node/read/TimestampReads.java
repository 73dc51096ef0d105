package io.flotilla.node.read;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.LogService;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.read.TimestampSummaries.Summary;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.HistoryRange;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.ReadResult;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.transfer.SegmentTransfer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One lookup of a batch by timestamp: see {@link LogService#findBatch}. The replicated state has
 * the highest timestamp of every segment, so only one segment is read, from the local store or,
 * failing that, from another node.
 *
 * <p>Those timestamps and the block indexes derive from batch headers, which can be wrong below
 * {@link OwnedPartition#getUnvalidatedEndOffset}. There the records are parsed first. A segment
 * that begins below the start offset is scanned too.
 */
final class TimestampReads {
  private static final int SCAN_READ_BYTES = 1 << 20;

  /** Below the request timeouts of clients. Their retry continues the scan. */
  private static final long SCAN_TIMEOUT_NANOS = SECONDS.toNanos(20);

  /** A segment and the group that must have it, if that is not the owner. */
  private record Location(SegmentExtent extent, @Nullable Integer holderGroupId) {}

  /** The result is the first batch at {@code location} that reaches {@code timestamp}. */
  private record Match(Location location, long timestamp, boolean headersCorrect) {}

  private final Scheduler scheduler;
  private final SegmentStore store;
  private final SegmentTransfer transfer;
  private final SegmentReads segmentReads;
  private final Replica replica;
  private final List<Location> locations;
  private final long startOffset;
  private final long unvalidatedEndOffset;
  private final TimestampSummaries summaries;
  private final TimestampScanner scanner;
  private final long timestamp;
  private final Consumer<byte[]> callback;
  private final long deadlineNanos;

  /** The first of {@link #locations} that was not compared with {@link #timestamp}. */
  private int locationIndex;

  private @Nullable Match match;

  /** {@code callback} gets the batch or an empty array, unless the scanner's onFailure runs. */
  TimestampReads(
      Scheduler scheduler,
      SegmentStore store,
      SegmentTransfer transfer,
      SegmentReads segmentReads,
      Replica replica,
      OwnedPartition partition,
      TimestampSummaries summaries,
      TimestampScanner scanner,
      long timestamp,
      Consumer<byte[]> callback) {
    this.scheduler = scheduler;
    this.store = store;
    this.transfer = transfer;
    this.segmentReads = segmentReads;
    this.replica = replica;
    locations = listLocations(partition);
    startOffset = partition.getStartOffset();
    unvalidatedEndOffset = partition.getUnvalidatedEndOffset();
    this.summaries = summaries;
    this.scanner = scanner;
    this.timestamp = timestamp;
    this.callback = callback;
    deadlineNanos = scheduler.getNanoTime() + SCAN_TIMEOUT_NANOS;
  }

  /** Starts the lookup, or continues it after the scan of a segment. */
  void searchSegments() {
    while (locationIndex < locations.size()
        && (match == null || timestamp == LogService.MAX_TIMESTAMP)) {
      Location location = locations.get(locationIndex++);
      SegmentExtent extent = location.extent;
      Summary summary = getInitialSummary(extent);
      if (summary.endOffset() < extent.endOffset()) {
        completeSummary(location, summary);
        return;
      }
      updateMatch(location, summary);
    }
    if (match == null) {
      callback.accept(new byte[0]);
    } else if (match.headersCorrect) {
      readIndexedBatch(match.location, match.timestamp);
    } else {
      scanForBatch(
          match.location,
          match.timestamp,
          Math.max(startOffset, match.location.extent.id().baseOffset()));
    }
  }

  private Summary getInitialSummary(SegmentExtent extent) {
    boolean validated = extent.id().baseOffset() >= unvalidatedEndOffset;
    if (hasDeletedRecords(extent) && (!validated || extent.maxTimestamp() >= timestamp)) {
      return new Summary(startOffset, Long.MIN_VALUE, /* headersCorrect= */ false);
    }
    return validated
        ? new Summary(extent.endOffset(), extent.maxTimestamp(), true)
        : summaries.getSummary(extent);
  }

  private boolean hasDeletedRecords(SegmentExtent extent) {
    return extent.id().baseOffset() < startOffset;
  }

  private void updateMatch(Location location, Summary summary) {
    long target = timestamp == LogService.MAX_TIMESTAMP ? summary.maxTimestamp() : timestamp;
    // A negative timestamp means that a record has none, so it never matches.
    if (summary.maxTimestamp() >= target && target > (match == null ? -1 : match.timestamp)) {
      match = new Match(location, target, summary.headersCorrect());
    }
  }

  private void completeSummary(Location location, Summary summary) {
    boolean matched = timestamp != LogService.MAX_TIMESTAMP && summary.maxTimestamp() >= timestamp;
    if (summary.endOffset() >= location.extent.endOffset()
        || (matched && hasDeletedRecords(location.extent))) {
      updateMatch(location, summary);
      searchSegments();
    } else if (scheduler.getNanoTime() - deadlineNanos >= 0) {
      scanner.onFailure().run();
    } else {
      Consumer<Summary> continueScan =
          extended -> {
            if (!hasDeletedRecords(location.extent)) {
              summaries.addSummary(location.extent.id(), extended);
            }
            completeSummary(location, extended);
          };
      readBatches(
          location,
          summary.endOffset(),
          read ->
              scanner.extendSummary(
                  summary, read, startOffset, unvalidatedEndOffset, continueScan));
    }
  }

  /** Has no deadline, because a retry would start again at the beginning of the segment. */
  private void scanForBatch(Location location, long target, long offset) {
    if (offset >= location.extent.endOffset()) {
      // The summary describes other batches, which a recovery has replaced under the same ID.
      summaries.removeSummary(location.extent.id());
      scanner.onFailure().run();
      return;
    }
    readBatches(
        location,
        offset,
        read ->
            scanner.findBatch(
                read,
                startOffset,
                unvalidatedEndOffset,
                target,
                batch -> {
                  if (batch.length > 0) {
                    callback.accept(batch);
                  } else {
                    scanForBatch(location, target, read.nextOffset());
                  }
                }));
  }

  private void readBatches(Location location, long offset, Consumer<ReadResult> consumer) {
    SegmentExtent extent = location.extent;
    readSegment(
        location,
        finish -> store.readBatches(extent, offset, SCAN_READ_BYTES, finish),
        (sources, finish) ->
            transfer.readRemoteBatches(extent, offset, SCAN_READ_BYTES, sources, finish),
        consumer);
  }

  private void readIndexedBatch(Location location, long target) {
    SegmentExtent extent = location.extent;
    readSegment(
        location,
        finish -> store.readBatchAtTimestamp(extent, target, finish),
        (sources, finish) -> transfer.readRemoteBatchAtTimestamp(extent, target, sources, finish),
        read -> callback.accept(read.batches()));
  }

  /** {@code consumer} gets only a result with data. Any other fails the lookup. */
  private void readSegment(
      Location location,
      Consumer<Consumer<ReadResult>> localRead,
      BiConsumer<List<Integer>, Consumer<ReadResult>> remoteRead,
      Consumer<ReadResult> consumer) {
    Consumer<ReadResult> finish =
        result -> {
          if (result.status() == ReadResult.Status.DATA) {
            consumer.accept(result);
          } else {
            scanner.onFailure().run();
          }
        };
    localRead.accept(
        result -> {
          if (result.status() == ReadResult.Status.DATA
              || result.status() == ReadResult.Status.OVERLOADED) {
            finish.accept(result);
          } else {
            remoteRead.accept(segmentReads.listSources(replica, location.holderGroupId), finish);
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
