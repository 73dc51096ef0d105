package io.flotilla.mirror;

import io.flotilla.backup.store.BackupException;
import io.flotilla.backup.store.RetriableException;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What delays the mirror, and what it does not copy. Thread-safe. */
final class ProblemLog {
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final Consumer<String> warningListener;
  private final Set<String> reportedWarnings = ConcurrentHashMap.newKeySet();
  private @Nullable String latestProblem;
  private long latestProblemNanos;

  ProblemLog(Consumer<String> warningListener) {
    this.warningListener = warningListener;
  }

  /** Reports each distinct {@code warning} once. */
  void reportWarning(String warning) {
    if (reportedWarnings.add(warning)) {
      warningListener.accept(warning);
    }
  }

  /** Records the cause of a retry. */
  synchronized void recordProblem(String problem) {
    latestProblem = problem;
    latestProblemNanos = System.nanoTime();
  }

  synchronized @Nullable String findRecentProblem() {
    return System.nanoTime() - latestProblemNanos < EXPIRY_NANOS ? latestProblem : null;
  }

  /** Runs {@code step}, and returns false if it is incomplete or has failed for now. */
  boolean tryStep(Step step) throws InterruptedException {
    try {
      return step.runStep();
    } catch (IOException e) {
      if (e instanceof BackupException && !(e instanceof RetriableException)) {
        throw new MirrorException("the target refuses the mirror: " + e.getMessage(), e);
      }
      recordProblem(String.valueOf(e.getMessage()));
      return false;
    }
  }

  /** An idempotent part of the mirror's work. */
  interface Step {
    /** Returns whether it is complete. */
    boolean runStep() throws IOException, InterruptedException;
  }
}
