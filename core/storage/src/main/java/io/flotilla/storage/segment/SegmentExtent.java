package io.flotilla.storage.segment;

import io.flotilla.common.log.OffsetRange;
import org.jspecify.annotations.Nullable;

/**
 * An immutable prefix of a segment, with the checksums that verify it: a closed segment, or an open
 * one as of a capture. Codec-encodable.
 */
public sealed interface SegmentExtent permits SegmentInfo, ActiveSegment.State {
  SegmentId id();

  /** Returns the offset after the last record. */
  long endOffset();

  default OffsetRange getOffsetRange() {
    return new OffsetRange(id().baseOffset(), endOffset());
  }

  /** Returns the length of the prefix, including the footer of a closed segment. */
  long sizeBytes();

  /** Returns the highest batch timestamp, or {@link Long#MIN_VALUE} without batches. */
  long maxTimestamp();

  /** Returns null if the index is in the footer. */
  @Nullable BlockIndex findIndex();
}
