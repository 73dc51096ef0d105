package io.flotilla.storage.segment;

import io.flotilla.schema.Since;

/**
 * Names one append-only byte string in the whole cluster.
 *
 * @param branchId 0 until a recovery. It then distinguishes the new segments from those that the
 *     lost members can have at the same offsets. It is negative in a {@linkplain #isSparse sparse}
 *     segment.
 */
public record SegmentId(int partitionId, long baseOffset, @Since(2) long branchId) {

  public SegmentId(int partitionId, long baseOffset) {
    this(partitionId, baseOffset, 0);
  }

  /** Returns the ID of the sparse segment that has this position on this branch. */
  public SegmentId toSparse() {
    return new SegmentId(partitionId, baseOffset, branchId | Long.MIN_VALUE);
  }

  /**
   * Returns whether offsets can be missing before each batch. Such a segment comes from the cleaner
   * or an import, so it lacks the batches as their producers sent them.
   */
  public boolean isSparse() {
    return branchId < 0;
  }

  public boolean isOnBranch(long otherBranchId) {
    return (branchId & Long.MAX_VALUE) == otherBranchId;
  }

  /**
   * Returns whether a batch at {@code batchOffset} can follow those that end at {@code endOffset}.
   */
  public boolean canContinueAt(long endOffset, long batchOffset) {
    return isSparse() ? batchOffset >= endOffset : batchOffset == endOffset;
  }
}
