package io.flotilla.partition;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import io.flotilla.storage.segment.SegmentId;

/**
 * A step of one pass of the cleaner over a partition. A step that does not fit the partition ends
 * the pass, so {@link Finish} applies only if all earlier steps have.
 */
public sealed interface CleaningStep {
  /** Ends any other pass. */
  @Tag(5801)
  @Since(4)
  record Begin() implements CleaningStep {}

  /** Adds whole batches to the pass's output, which is a sparse segment. */
  @Tag(5802)
  @Since(4)
  record Write(SegmentId outputId, byte[] batches) implements CleaningStep {}

  /**
   * Closes the output. It replaces the closed segments from its base offset to {@code endOffset}.
   */
  @Tag(5803)
  @Since(4)
  record Replace(long endOffset) implements CleaningStep {}

  /**
   * Records the result. See {@link CleaningProgress}.
   *
   * @param expiredTombstoneOffset the pass has removed the tombstones below it
   */
  @Tag(5804)
  @Since(4)
  record Finish(long cleanEndOffset, long expiredTombstoneOffset, long tombstoneEndOffset)
      implements CleaningStep {}

  /** Discards the output. Completed replacements stay. */
  @Tag(5805)
  @Since(4)
  record Abort() implements CleaningStep {}
}
