package io.flotilla.storage.segment;

import io.flotilla.common.log.OffsetRange;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A closed segment. Its last {@code footerBytes} have the CRC-32C {@code footerCrc}.
 *
 * @param blocks empty unless the segment has no footer: see {@link #createPrefix}
 * @param replacedEndOffset the end of the segments that the cleaner has replaced with this one, or
 *     0
 */
@Tag(0x2a984e61)
public record SegmentInfo(
    SegmentId id,
    long endOffset,
    long sizeBytes,
    long maxTimestamp,
    int footerBytes,
    int footerCrc,
    @Since(2) List<Long> blocks,
    @Since(4) long replacedEndOffset)
    implements SegmentExtent {
  public SegmentInfo(
      SegmentId id,
      long endOffset,
      long sizeBytes,
      long maxTimestamp,
      int footerBytes,
      int footerCrc,
      List<Long> blocks) {
    this(id, endOffset, sizeBytes, maxTimestamp, footerBytes, footerCrc, blocks, 0);
  }

  public SegmentInfo(
      SegmentId id,
      long endOffset,
      long sizeBytes,
      long maxTimestamp,
      int footerBytes,
      int footerCrc) {
    this(id, endOffset, sizeBytes, maxTimestamp, footerBytes, footerCrc, List.of());
  }

  /**
   * Closes {@code prefix} with its index in the replicated state. Other copies can have further
   * batches at the position of a footer, so a footer would give the ID a second content.
   */
  public static SegmentInfo createPrefix(ActiveSegment.State prefix) {
    return new SegmentInfo(
        prefix.id(),
        prefix.endOffset(),
        prefix.sizeBytes(),
        prefix.maxTimestamp(),
        0,
        0,
        LongStream.of(prefix.blocks()).boxed().toList());
  }

  @Override
  public @Nullable BlockIndex findIndex() {
    return blocks.isEmpty()
        ? null
        : new BlockIndex(0, blocks.stream().mapToLong(Long::longValue).toArray());
  }

  /** Returns whether {@code prefix} can be the start of this segment, or all of it. */
  public boolean canContinue(SegmentInfo prefix) {
    return id.equals(prefix.id) && endOffset >= prefix.endOffset;
  }

  public long getFooterPosition() {
    return sizeBytes - footerBytes;
  }

  /**
   * Includes the offsets after the last record that the cleaner has removed, so they are no gap.
   */
  @Override
  public OffsetRange getOffsetRange() {
    return new OffsetRange(id.baseOffset(), Math.max(endOffset, replacedEndOffset));
  }

  public SegmentInfo withReplacedEndOffset(long offset) {
    return new SegmentInfo(
        id, endOffset, sizeBytes, maxTimestamp, footerBytes, footerCrc, blocks, offset);
  }
}
