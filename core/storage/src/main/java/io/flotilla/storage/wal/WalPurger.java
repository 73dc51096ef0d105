package io.flotilla.storage.wal;

import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;
import java.util.List;

/**
 * Removes the bytes of released records from the disk. They stay in the last file of the log, and
 * in recycled files until later records overwrite them. Owned by the node thread.
 */
public final class WalPurger {
  private static final int CHECKS_PER_INTERVAL = 32;

  /** A log that has begun no file for this fraction of an interval is purged at once. */
  private static final int IDLE_DIVISOR = 4;

  /** A busy log overwrites its spare files within this many intervals, at no extra cost. */
  private static final int MAX_DELAY_INTERVAL_COUNT = 3;

  private final Scheduler scheduler;
  private final FilePool filePool;
  private final BatchWriter writer;
  private final IoExecutor writeExecutor;
  private final long intervalNanos;
  private final Runnable paddingWriter;
  private long requestedSequence;
  private boolean running;

  WalPurger(
      Scheduler scheduler,
      FilePool filePool,
      BatchWriter writer,
      IoExecutor writeExecutor,
      long intervalNanos,
      Runnable paddingWriter) {
    this.scheduler = scheduler;
    this.filePool = filePool;
    this.writer = writer;
    this.writeExecutor = writeExecutor;
    this.intervalNanos = intervalNanos;
    this.paddingWriter = paddingWriter;
  }

  /** Removes the bytes of the records below {@code sequence}, once they are released. */
  public void requestPurge(long sequence) {
    requestedSequence = Math.max(requestedSequence, sequence);
    if (!running && filePool.hasBytesBelow(requestedSequence)) {
      running = true;
      scheduleCheck(
          requestedSequence, scheduler.getNanoTime() + MAX_DELAY_INTERVAL_COUNT * intervalNanos);
    }
  }

  private void scheduleCheck(long sequence, long deadlineNanos) {
    scheduler.schedule(
        intervalNanos / CHECKS_PER_INTERVAL, () -> checkFiles(sequence, deadlineNanos));
  }

  private void checkFiles(long sequence, long deadlineNanos) {
    long nowNanos = scheduler.getNanoTime();
    boolean due =
        nowNanos - deadlineNanos >= 0
            || nowNanos - filePool.getLastRollNanos() >= intervalNanos / IDLE_DIVISOR;
    if (!filePool.hasBytesBelow(sequence)) {
      running = false;
      requestPurge(requestedSequence);
    } else if (due && !filePool.isPreparingSpares()) {
      runStep(sequence, () -> scheduleCheck(sequence, nowNanos));
    } else {
      scheduleCheck(sequence, deadlineNanos);
    }
  }

  /** The spare files go first, so that the log continues in a new file. */
  private void runStep(long sequence, Runnable callback) {
    List<Long> spareNumbers = filePool.listSparesBelow(sequence);
    // After a start, the writer already holds the first spare file, and leaves it only after a
    // batch.
    boolean needsRoll = !spareNumbers.isEmpty() || filePool.hasLastFileBelow(sequence);
    writeExecutor.submit(
        () -> writer.removeSpareFiles(spareNumbers),
        removedNumbers -> {
          if (!removedNumbers.isEmpty()) {
            filePool.replaceSpares(removedNumbers);
          } else if (needsRoll) {
            IoActions.submitAction(writeExecutor, writer::requestRoll);
            paddingWriter.run();
          }
          callback.run();
        });
  }
}
