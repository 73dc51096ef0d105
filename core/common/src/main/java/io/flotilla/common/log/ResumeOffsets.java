package io.flotilla.common.log;

/**
 * The offsets at which partitions continue after a recovery. They follow from its fence epoch,
 * which exceeds that of every earlier recovery, so they do not depend on what a survivor has
 * missed.
 */
public final class ResumeOffsets {
  /** The minimum difference between the fence epochs of two recoveries. */
  public static final int EPOCHS_PER_RECOVERY = 10_000;

  /** Keeps offsets below 2^53 for 9,000 recoveries, of which one of the catalog counts 1,000. */
  private static final long OFFSETS_PER_RECOVERY = 1_000_000_000_000L;

  /** Exceeds the offsets that lost members can have assigned, or assign while they still run. */
  private static final long MIN_SKIPPED_OFFSET_COUNT = OFFSETS_PER_RECOVERY / 2;

  private ResumeOffsets() {}

  /**
   * Returns the next offset of a partition that is known to have reached {@code knownEndOffset}.
   */
  public static long getResumeOffset(int fenceEpoch, long knownEndOffset) {
    long recoveryNumber = fenceEpoch / EPOCHS_PER_RECOVERY;
    return Math.max(
        recoveryNumber * OFFSETS_PER_RECOVERY,
        Math.addExact(knownEndOffset, MIN_SKIPPED_OFFSET_COUNT));
  }

  /** Returns whether {@code gap} is long enough to end at a resume offset. */
  public static boolean endsAtResumeOffset(OffsetRange gap) {
    return gap.endOffset() - gap.startOffset() >= MIN_SKIPPED_OFFSET_COUNT;
  }
}
