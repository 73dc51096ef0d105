package io.flotilla.backup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.backup.store.BackupReader;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the objects of the previous backup still exist, beside a run that builds on them. A
 * listing grows with the target, so a slow one continues through later runs, and a pause follows.
 */
final class TargetMonitor {
  /** How long after its start a check can delay a run. */
  private static final long WAIT_NANOS = SECONDS.toNanos(1);

  /** The pause after a check, as a multiple of its duration beyond {@link #WAIT_NANOS}. */
  private static final int PAUSE_FACTOR = 20;

  private final BackupReader reader;

  /** Its result is the time of the next check. */
  private @Nullable FutureTask<Long> check;

  private long startNanos = System.nanoTime();

  TargetMonitor(BackupReader reader) {
    this.reader = reader;
  }

  void startCheckIfDue(long backupNumber) {
    long nowNanos = System.nanoTime();
    if (check == null && nowNanos - startNanos >= 0) {
      startNanos = nowNanos;
      check =
          new FutureTask<>(
              () -> {
                reader.checkObjects(backupNumber);
                long endNanos = System.nanoTime();
                return endNanos + PAUSE_FACTOR * Math.max(0, endNanos - nowNanos - WAIT_NANOS);
              });
      Thread.ofPlatform().daemon().name("backup-target-check").start(check);
    }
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
