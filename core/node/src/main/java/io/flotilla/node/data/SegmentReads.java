package io.flotilla.node.data;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.HistoryRange;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.ReadResult;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.transfer.SegmentTransfer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads an offset of a partition from the local store or, failing that, from other nodes. */
public final class SegmentReads {

  /** A closed segment and the group that must have it, if that is not the owner. */
  private record Location(SegmentInfo segment, @Nullable Integer holderGroupId) {}

  private final SegmentStore store;
  private final SegmentTransfer transfer;
  private final ClusterInfo clusterInfo;
  private final RemoteReadQueue remoteReads;

  public SegmentReads(
      Scheduler scheduler, SegmentStore store, SegmentTransfer transfer, ClusterInfo clusterInfo) {
    this.store = store;
    this.transfer = transfer;
    this.clusterInfo = clusterInfo;
    remoteReads = new RemoteReadQueue(scheduler);
  }

  /**
   * Estimates the bytes from {@code offset} to the end of its segment, from the mean record size.
   */
  public static long estimateBytes(OwnedPartition partition, long offset) {
    ActiveSegment active = findActiveSegment(partition, offset);
    if (active != null) {
      return prorateBytes(active.getId(), active.getEndOffset(), active.getSizeBytes(), offset);
    }
    Location location = findLocation(partition, offset);
    if (location == null || offset < location.segment.id().baseOffset()) {
      return RecordBatches.HEADER_BYTES;
    }
    SegmentInfo segment = location.segment;
    return prorateBytes(segment.id(), segment.endOffset(), segment.sizeBytes(), offset);
  }

  /**
   * Returns an upper bound of what {@link #readBatches} returns from the local store. That is 0 if
   * another node must serve the read.
   */
  public long getMaxLocalBytes(OwnedPartition partition, long offset, int maxBytes) {
    long limitBytes = Math.max(maxBytes, RecordBatches.MAX_BATCH_BYTES);
    ActiveSegment active = findActiveSegment(partition, offset);
    if (active != null) {
      return Math.min(limitBytes, store.getRemainingBytes(active, offset));
    }
    Location location = findLocation(partition, offset);
    return location == null || store.getLength(location.segment.id()) < location.segment.sizeBytes()
        ? 0
        : Math.min(limitBytes, location.segment.sizeBytes());
  }

  /** Returns the first offset from {@code offset} on that has a record, or else the end offset. */
  public static long findRecordOffset(OwnedPartition partition, long offset) {
    return findActiveSegment(partition, offset) != null
        ? offset
        : Math.max(offset, getBaseOffset(partition, findLocation(partition, offset), offset));
  }

  /**
   * {@code offset} must lie between the start offset and the end offset of {@code partition}. In a
   * gap, the result is an empty batch at {@code offset}, and its next offset is the end of the gap.
   */
  public void readBatches(
      Replica replica,
      OwnedPartition partition,
      long offset,
      int maxBytes,
      Consumer<ReadResult> callback) {
    ActiveSegment active = findActiveSegment(partition, offset);
    Location location = active == null ? findLocation(partition, offset) : null;
    long recordOffset = getBaseOffset(partition, location, offset);
    if (recordOffset > offset) {
      callback.accept(
          new ReadResult(
              ReadResult.Status.DATA, RecordBatches.createEmptyBatch(offset, 1), recordOffset));
      return;
    }
    Consumer<ReadResult> localCallback =
        result -> {
          if (result.status() == ReadResult.Status.DATA
              || result.status() == ReadResult.Status.OVERLOADED) {
            callback.accept(result);
            return;
          }
          List<Integer> sources =
              listSources(replica, location == null ? null : location.holderGroupId);
          SegmentExtent extent =
              location == null ? requireNonNull(active).capture() : location.segment;
          remoteReads.submitRead(
              Math.clamp(extent.sizeBytes(), 1, Math.max(maxBytes, RecordBatches.MAX_BATCH_BYTES)),
              sources,
              finish -> transfer.readRemoteBatches(extent, offset, maxBytes, sources, finish),
              callback);
        };
    if (location == null) {
      store.readBatches(requireNonNull(active), offset, maxBytes, localCallback);
    } else {
      store.readBatches(location.segment, offset, maxBytes, localCallback);
    }
  }

  /** Returns the nodes that can have a segment: those of its holder, if any, then the owner's. */
  public List<Integer> listSources(Replica replica, @Nullable Integer holderGroupId) {
    List<Integer> sources = new ArrayList<>();
    if (holderGroupId != null) {
      sources.addAll(clusterInfo.listSourceNodes(holderGroupId));
    }
    sources.addAll(replica.listPeerNodes());
    return sources;
  }

  private static long prorateBytes(SegmentId id, long endOffset, long sizeBytes, long offset) {
    return Math.ceilDiv(sizeBytes, endOffset - id.baseOffset()) * (endOffset - offset);
  }

  private static @Nullable ActiveSegment findActiveSegment(OwnedPartition partition, long offset) {
    ActiveSegment active = partition.getActiveSegment();
    return active != null && offset >= active.getId().baseOffset() && offset < active.getEndOffset()
        ? active
        : null;
  }

  /**
   * Returns the base offset of the segment that serves {@code offset}, which is the active one
   * without a {@code location}, or else the end offset.
   */
  private static long getBaseOffset(
      OwnedPartition partition, @Nullable Location location, long offset) {
    if (location != null) {
      return location.segment.id().baseOffset();
    }
    ActiveSegment active = partition.getActiveSegment();
    return active == null || offset >= active.getEndOffset()
        ? partition.getEndOffset()
        : active.getId().baseOffset();
  }

  /**
   * Returns the first closed segment that ends above {@code offset}. It starts above {@code offset}
   * if a recovery has left a gap there.
   */
  private static @Nullable Location findLocation(OwnedPartition partition, long offset) {
    for (HistoryRange range : partition.getRemoteHistory()) {
      if (offset < range.segments().getLast().endOffset()) {
        return new Location(searchSegments(range.segments(), offset), range.holderGroupId());
      }
    }
    List<SegmentInfo> segments = partition.getClosedSegments();
    return segments.isEmpty() || segments.getLast().endOffset() <= offset
        ? null
        : new Location(searchSegments(segments, offset), null);
  }

  private static SegmentInfo searchSegments(List<SegmentInfo> segments, long offset) {
    int low = 0;
    int high = segments.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (segments.get(middle).endOffset() <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return segments.get(low);
  }
}
