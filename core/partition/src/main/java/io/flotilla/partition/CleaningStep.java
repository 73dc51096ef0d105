package io.flotilla.partition;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import io.flotilla.storage.segment.SegmentId;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
   * {@code bounds} is null below format version 5. For {@code mergesAgeMarks}, see {@link
   * AppendAges#mergeMarks}.
   */
  @Tag(5803)
  @Since(4)
  record Replace(
      long endOffset, @Since(5) @Nullable PassBounds bounds, @Since(5) boolean mergesAgeMarks)
      implements CleaningStep {}

  /**
   * What the replacements of one or more passes can have changed, whether or not those finished.
   *
   * @param inputEndOffset the end of their inputs, which include all mapped keys
   * @param expiredTombstoneOffset they remove the tombstones below it
   * @param resumeGapOffsets the starts of the gaps of recoveries and restores, which an output can
   *     span
   */
  record PassBounds(long inputEndOffset, long expiredTombstoneOffset, List<Long> resumeGapOffsets) {
    /** The gaps of {@code later} include the earlier ones. */
    PassBounds mergeBounds(PassBounds later) {
      return new PassBounds(
          Math.max(inputEndOffset, later.inputEndOffset),
          Math.max(expiredTombstoneOffset, later.expiredTombstoneOffset),
          later.resumeGapOffsets);
    }
  }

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
