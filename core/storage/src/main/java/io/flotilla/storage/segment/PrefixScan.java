package io.flotilla.storage.segment;

import io.flotilla.common.log.RecordBatches;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Indexes the intact batches at the start of a stored segment, without its footer. */
public final class PrefixScan {
  static final int READ_BYTES = 8 * RecordBatches.MAX_BATCH_BYTES;

  private final SegmentStore store;
  private final SegmentInfo segment;
  private final ActiveSegment prefix;
  private final long endPosition;
  private final long maxEndOffset;
  private final ObjIntConsumer<ActiveSegment.State> callback;
  private int lastLeaderEpoch = -1;

  private PrefixScan(
      SegmentStore store,
      SegmentInfo segment,
      long maxEndOffset,
      ObjIntConsumer<ActiveSegment.State> callback) {
    this.store = store;
    this.segment = segment;
    this.prefix = new ActiveSegment(segment.id());
    this.endPosition = Math.min(store.getDurableLength(segment.id()), segment.getFooterPosition());
    this.maxEndOffset = maxEndOffset;
    this.callback = callback;
  }

  /**
   * Passes {@code callback} the durable batches of {@code segment} that end at or below {@code
   * maxEndOffset}, which can be none, and the leader epoch of the last one.
   */
  public static void scanPrefix(
      SegmentStore store,
      SegmentInfo segment,
      long maxEndOffset,
      ObjIntConsumer<ActiveSegment.State> callback) {
    new PrefixScan(store, segment, maxEndOffset, callback).readNextRange();
  }

  private void readNextRange() {
    long position = prefix.getSizeBytes();
    if (position == endPosition) {
      readIndex(store, segment, this::finishScan);
      return;
    }
    store.readRanges(
        List.of(
            new SegmentRange(
                prefix.getId(), position, (int) Math.min(READ_BYTES, endPosition - position))),
        ranges -> handleRange(ranges.getFirst()));
  }

  /**
   * Adds the intact batches at the start of {@code bytes} that continue {@code prefix}. Returns the
   * position of the last one, or -1.
   */
  static int indexBatches(ActiveSegment prefix, byte[] bytes, long maxEndOffset) {
    int position = 0;
    int lastPosition = -1;
    while (RecordBatches.isIntact(bytes, position, bytes.length)
        && prefix
            .getId()
            .canContinueAt(prefix.getEndOffset(), RecordBatches.getBaseOffset(bytes, position))
        && RecordBatches.getEndOffset(bytes, position) <= maxEndOffset) {
      int batchBytes = RecordBatches.getSizeBytes(bytes, position);
      prefix.indexBatch(bytes, position, batchBytes);
      lastPosition = position;
      position += batchBytes;
    }
    return lastPosition;
  }

  private void handleRange(byte[] bytes) {
    int lastPosition = indexBatches(prefix, bytes, maxEndOffset);
    if (lastPosition < 0) {
      readIndex(store, segment, this::finishScan);
    } else {
      lastLeaderEpoch = RecordBatches.getLeaderEpoch(bytes, lastPosition);
      readNextRange();
    }
  }

  /** The CRC of a batch does not cover its leader epoch, but the checksum of its block does. */
  private void finishScan(@Nullable BlockIndex expectedIndex) {
    ActiveSegment.State scanned = prefix.capture();
    long verifiedEndOffset =
        expectedIndex == null
            ? scanned.endOffset()
            : scanned.findIndex().findVerifiedEndOffset(expectedIndex, segment.id().baseOffset());
    if (verifiedEndOffset < scanned.endOffset()) {
      scanPrefix(store, segment, verifiedEndOffset, callback);
    } else {
      callback.accept(scanned, lastLeaderEpoch);
    }
  }

  /**
   * Passes {@code callback} the index of {@code segment}, or null if its footer is damaged or
   * missing.
   */
  public static void readIndex(
      SegmentStore store, SegmentInfo segment, Consumer<@Nullable BlockIndex> callback) {
    if (segment.footerBytes() == 0) {
      callback.accept(segment.findIndex());
      return;
    }
    store.readRanges(
        List.of(new SegmentRange(segment.id(), segment.getFooterPosition(), segment.footerBytes())),
        ranges ->
            callback.accept(
                ranges.getFirst().length == 0
                    ? null
                    : BlockIndex.decodeFooter(segment, ranges.getFirst(), 0)));
  }
}
