package io.flotilla.node.checkpoint;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.node.context.NodeTuning;
import java.util.random.RandomGenerator;

/**
 * Decides when a round of checkpoints starts and how long it may take. Positions count the bytes
 * appended to the WAL since the node started.
 *
 * <p>A round costs one fsync per changed segment, so the interval between rounds grows with their
 * number. The price is a longer replay after a restart (journal/decisions/background-writes.md).
 */
final class CheckpointSchedule {
  /** The interval is twice its minimum at this many changed segments. */
  private static final int SEGMENTS_PER_MIN_INTERVAL = 256;

  private static final int FULL_DISK_SPEEDUP = 30;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final NodeTuning tuning;
  private final DiskSpaceMonitor diskMonitor;
  private long intervalBytes;
  private long roundStartNanos;
  private long roundStartPosition;
  private long releasedPosition;
  private long speedupEndNanos;

  /** Random, so that the members of a group, whose WALs grow alike, do not sync together. */
  private double intervalFraction;

  CheckpointSchedule(
      Scheduler scheduler,
      RandomGenerator random,
      NodeTuning tuning,
      DiskSpaceMonitor diskMonitor,
      long recoveredWalBytes) {
    this.scheduler = scheduler;
    this.random = random;
    this.tuning = tuning;
    this.diskMonitor = diskMonitor;
    intervalBytes = tuning.checkpointWalBytes();
    roundStartNanos = scheduler.getNanoTime();
    speedupEndNanos = roundStartNanos;
    // The recovered WAL counts toward the first checkpoint, or restarts could postpone it forever.
    roundStartPosition = -recoveredWalBytes;
    intervalFraction = random.nextDouble(0.3, 1);
  }

  /** Counts the replayed entries as unreleased, or each restart could add to the next replay. */
  void setRecoveredLogBytes(long logBytes) {
    releasedPosition = -logBytes;
  }

  /** Returns the most bytes of recovered, unapplied entries that a round copies into manifests. */
  long getMaxCapturedLogBytes() {
    return tuning.maxCheckpointWalBytes() / 2;
  }

  void setBufferedSegmentCount(int segmentCount) {
    long minBytes = tuning.checkpointWalBytes();
    intervalBytes =
        Math.min(
            minBytes + minBytes * segmentCount / SEGMENTS_PER_MIN_INTERVAL,
            tuning.maxCheckpointWalBytes());
  }

  long getThresholdBytes() {
    return (long) (intervalBytes * intervalFraction);
  }

  long getBytesSinceRoundStart(long position) {
    return position - roundStartPosition;
  }

  /**
   * On a full disk, deletions must take effect soon. So must those of the following interval,
   * because the first one can free just enough for appends to resume.
   */
  boolean hasIntervalElapsed() {
    long nowNanos = scheduler.getNanoTime();
    if (diskMonitor.isDiskFull()) {
      speedupEndNanos = nowNanos + tuning.checkpointIntervalNanos();
    }
    return nowNanos - roundStartNanos
        >= tuning.checkpointIntervalNanos()
            / (speedupEndNanos - nowNanos > 0 ? FULL_DISK_SPEEDUP : 1);
  }

  /** Returns whether the running round does not keep up with the WAL, and must stop pausing. */
  boolean isRoundLate(long position) {
    return getBytesSinceRoundStart(position)
        >= Math.max(tuning.checkpointWalBytes(), intervalBytes / 2);
  }

  /** Returns whether appends must wait for the end of a round. */
  boolean isOverdue(long position) {
    return position - releasedPosition
        > Math.max(4 * tuning.checkpointWalBytes(), 2 * tuning.maxCheckpointWalBytes());
  }

  /** Returns the duration over which the round spreads its fsyncs. */
  long startRound(long position) {
    long nowNanos = scheduler.getNanoTime();
    long durationNanos =
        Math.min((nowNanos - roundStartNanos) * 2 / 5, tuning.checkpointIntervalNanos() / 12);
    roundStartNanos = nowNanos;
    roundStartPosition = position;
    intervalFraction = random.nextDouble(0.6, 1);
    return diskMonitor.isDiskFull() ? 0 : durationNanos;
  }

  void finishRound() {
    releasedPosition = roundStartPosition;
  }
}
