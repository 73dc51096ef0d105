package io.flotilla.common.log;

/**
 * The offsets at which partitions continue after a recovery or a restore. Those of a recovery
 * follow from its fence epoch, which exceeds that of every earlier recovery, so they do not depend
 * on what a survivor has missed.
 */
public final class ResumeOffsets {
  /** The minimum difference between the fence epochs of two recoveries. */
  public static final int EPOCHS_PER_RECOVERY = 10_000;

  /** Keeps offsets below 2^53 for 9,000 recoveries, of which one of the catalog counts 1,000. */
  private static final long OFFSETS_PER_RECOVERY = 1_000_000_000_000L;

  /** Exceeds the offsets that lost members can have assigned, or assign while they still run. */
  private static final long MIN_SKIPPED_OFFSET_COUNT = OFFSETS_PER_RECOVERY / 2;

  /**
   * Covers the gap of a promotion, and that of a recovery in the cluster's highest partition. Both
   * can follow the backup.
   */
  private static final long MIN_RESTORE_GAP_LENGTH =
      OFFSETS_PER_RECOVERY + MIN_SKIPPED_OFFSET_COUNT;

  /** Its fence epoch leaves half of the epochs unused. */
  private static final long MAX_COVERED_OFFSET = 100_000 * OFFSETS_PER_RECOVERY;

  /** Exceeds the lasting append rate of one partition. */
  private static final long MAX_MEAN_OFFSETS_PER_MILLI = 1000;

  /** Over 4 days. It keeps the gap of a promotion below the offsets of one recovery. */
  private static final long PROMOTION_PERIOD_MILLIS = 400_000_000;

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

  /**
   * Returns the lowest fence epoch whose resume offset is safe for a partition that ends at {@code
   * endOffset}, even if the recovery finds no replica of it.
   */
  public static int getMinFenceEpoch(long endOffset) {
    long recoveryNumber =
        Math.ceilDiv(
            Math.clamp(endOffset, 0, MAX_COVERED_OFFSET) + MIN_SKIPPED_OFFSET_COUNT,
            OFFSETS_PER_RECOVERY);
    return Math.toIntExact(recoveryNumber * EPOCHS_PER_RECOVERY);
  }

  /**
   * Returns the next offset of a restored partition. It exceeds what the source or its promoted
   * mirror has assigned since the backup, and what an earlier restore of the same backup has
   * assigned.
   */
  public static long getRestoreOffset(long savedEndOffset, long backupAgeMillis) {
    return savedEndOffset
        + MIN_RESTORE_GAP_LENGTH
        + Math.max(0, backupAgeMillis) * MAX_MEAN_OFFSETS_PER_MILLI;
  }

  /**
   * Returns the length of the gap of a promotion. The source can be a copy that was promoted at the
   * same end offset, so the gap grows with the time faster than that one's offsets, and then wraps.
   */
  public static long getPromotionGapLength(long wallClockMillis) {
    return MIN_SKIPPED_OFFSET_COUNT
        + Math.floorMod(wallClockMillis, PROMOTION_PERIOD_MILLIS) * MAX_MEAN_OFFSETS_PER_MILLI;
  }

  /** Returns whether {@code gap} is long enough to end at a resume offset. */
  public static boolean endsAtResumeOffset(OffsetRange gap) {
    return gap.endOffset() - gap.startOffset() >= MIN_SKIPPED_OFFSET_COUNT;
  }
}
