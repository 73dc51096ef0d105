package io.flotilla.transfer;

import static java.util.Objects.requireNonNull;

import io.flotilla.storage.segment.BlockIndex;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentRange;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A range of a segment that can be verified by itself: whole blocks, a footer, or a whole closed
 * segment. Its content is a heap buffer at position 0.
 *
 * @param blocks the index of the range, or null if the range ends with the footer
 */
record Chunk(SegmentExtent extent, SegmentRange range, @Nullable BlockIndex blocks) {
  static Chunk createFromBlocks(SegmentExtent extent, BlockIndex blocks) {
    int lengthBytes = (int) (blocks.getEndPosition() - blocks.getStartPosition());
    return new Chunk(
        extent, new SegmentRange(extent.id(), blocks.getStartPosition(), lengthBytes), blocks);
  }

  /** {@code position} is 0 or the position of the footer. */
  static Chunk createWithFooter(SegmentInfo info, long position) {
    return new Chunk(
        info, new SegmentRange(info.id(), position, (int) (info.sizeBytes() - position)), null);
  }

  /** Runs on any thread. */
  boolean verifyContent(ByteBuffer bytes) {
    if (bytes.remaining() != range.lengthBytes()) {
      return false;
    }
    if (blocks != null) {
      return blocks.verifyBlocks(bytes.array(), bytes.arrayOffset());
    }
    BlockIndex index = findFooterIndex(bytes);
    return index != null
        && (range.position() > 0 || index.verifyBlocks(bytes.array(), bytes.arrayOffset()));
  }

  /** Returns the index in the verified {@code bytes} of a chunk with a footer. */
  BlockIndex decodeFooter(ByteBuffer bytes) {
    return requireNonNull(findFooterIndex(bytes));
  }

  private @Nullable BlockIndex findFooterIndex(ByteBuffer bytes) {
    SegmentInfo info = (SegmentInfo) extent;
    return BlockIndex.decodeFooter(
        info, bytes.array(), bytes.arrayOffset() + bytes.limit() - info.footerBytes());
  }
}
