package io.flotilla.backup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.Pack;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the objects of the previous backup still exist, and that some are intact, beside a
 * run that builds on them. A listing grows with the target, so a slow one continues through later
 * runs, and a pause follows.
 */
final class TargetMonitor {
  /** How long after its start a check can delay a run. */
  private static final long WAIT_NANOS = SECONDS.toNanos(1);

  /**
   * The pause after two slow listings in a row, as a multiple of the shorter one's duration beyond
   * {@link #WAIT_NANOS}.
   */
  private static final int PAUSE_FACTOR = 20;

  private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(60);

  private final BackupReader reader;
  private final PackScrubber scrubber;

  /** Used only by the running check. */
  private long previousListingNanos;

  /** Its result is the time of the next check. */
  private @Nullable FutureTask<Long> check;

  private long startNanos = System.nanoTime();

  TargetMonitor(BackupReader reader) {
    this.reader = reader;
    scrubber = new PackScrubber(reader);
  }

  void startCheckIfDue(long backupNumber) {
    long nowNanos = System.nanoTime();
    if (check == null && nowNanos - startNanos >= 0) {
      startNanos = nowNanos;
      check = new FutureTask<>(() -> checkTarget(backupNumber));
      Thread.ofPlatform().daemon().name("backup-target-check").start(check);
    }
  }

  /** Returns the time of the next check. */
  private long checkTarget(long backupNumber) throws IOException {
    long listingStartNanos = System.nanoTime();
    List<Pack> packs = reader.checkObjects(backupNumber);
    long listingNanos = System.nanoTime() - listingStartNanos;
    long excessNanos = Math.min(listingNanos, previousListingNanos) - WAIT_NANOS;
    previousListingNanos = listingNanos;
    scrubber.verifyDuePacks(packs);
    return System.nanoTime() + Math.clamp(PAUSE_FACTOR * excessNanos, 0, MAX_PAUSE_NANOS);
  }

  /** Throws the failure of a check that has ended. */
  void collectResult() throws IOException, InterruptedException {
    if (check == null) {
      return;
    }
    try {
      startNanos = check.get(startNanos + WAIT_NANOS - System.nanoTime(), NANOSECONDS);
      check = null;
    } catch (TimeoutException expected) {
      // A later run collects the result.
    } catch (ExecutionException e) {
      check = null;
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    }
  }
}
