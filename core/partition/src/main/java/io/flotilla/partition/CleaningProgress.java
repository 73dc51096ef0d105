package io.flotilla.partition;

/**
 * How far the cleaner has come in a partition.
 *
 * @param cleanEndOffset no key has two records below it
 * @param tombstoneEndOffset unless 0, an earlier clean end, at the last tombstone that was kept
 * @param tombstoneAgeMillis a lower bound of the time since the log was clean up to that offset. A
 *     consumer that has read a deleted value has had this long to reach its tombstone
 * @param counting see {@link AppendAges}
 */
public record CleaningProgress(
    long cleanEndOffset, long tombstoneEndOffset, long tombstoneAgeMillis, boolean counting) {
  static final CleaningProgress NONE = new CleaningProgress(0, 0, 0, false);

  /** Returns the offset below which tombstones can be removed, or 0. */
  public long getExpiredTombstoneOffset(long retentionMillis) {
    return tombstoneAgeMillis >= retentionMillis ? tombstoneEndOffset : 0;
  }

  CleaningProgress advanceAge(long elapsedMillis) {
    return tombstoneEndOffset == 0
        ? this
        : new CleaningProgress(
            cleanEndOffset,
            tombstoneEndOffset,
            tombstoneAgeMillis + (counting ? elapsedMillis : 0),
            true);
  }

  /** See {@link AppendAges#skipNextStep}. */
  CleaningProgress skipNextStep() {
    return new CleaningProgress(cleanEndOffset, tombstoneEndOffset, tombstoneAgeMillis, false);
  }

  /** Later tombstones begin to age when the earlier ones are removed. */
  CleaningProgress finishPass(CleaningStep.Finish finish) {
    return tombstoneEndOffset > finish.expiredTombstoneOffset()
        ? new CleaningProgress(
            finish.cleanEndOffset(), tombstoneEndOffset, tombstoneAgeMillis, counting)
        : new CleaningProgress(finish.cleanEndOffset(), finish.tombstoneEndOffset(), 0, false);
  }
}
