package io.flotilla.mirror;

import io.flotilla.backup.store.BackupException;
import io.flotilla.backup.store.RetriableException;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** What delays the mirror, and what it does not copy. Thread-safe. */
final class ProblemLog {
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(15);

  private record Failure(MirrorException cause, long timeNanos) {
    /** A permission can be granted again. */
    boolean isExpired() {
      return cause.getCause() instanceof AuthorizationException
          && System.nanoTime() - timeNanos > EXPIRY_NANOS;
    }
  }

  private final Map<UUID, Failure> failuresByTopicId = new ConcurrentHashMap<>();
  private final LongAdder stepCount = new LongAdder();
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

  void recordProblem(IOException cause) {
    recordProblem(String.valueOf(cause.getMessage()));
  }

  /** Records the cause of a retry, or fails the topic if the source would refuse one too. */
  void recordReadError(MirroredPartition partition, Errors error) {
    try {
      recordProblem(
          SourceCluster.convertFailure("read partition " + partition.getName(), error.exception()));
    } catch (MirrorException e) {
      failTopic(partition, e);
    }
  }

  /** Stops the copy of the topic of {@code partition}. The other topics continue. */
  void failTopic(MirroredPartition partition, MirrorException cause) {
    failuresByTopicId.putIfAbsent(
        partition.getTargetKey().topicId(), new Failure(cause, System.nanoTime()));
    reportWarning(String.valueOf(cause.getMessage()));
  }

  /** Returns why the topic with that ID in the target is stopped. */
  @Nullable String findFailure(UUID topicId) {
    Failure failure =
        failuresByTopicId.computeIfPresent(topicId, (_, known) -> known.isExpired() ? null : known);
    return failure == null ? null : failure.cause.getMessage();
  }

  @Nullable String findFailure(MirroredPartition partition) {
    return findFailure(partition.getTargetKey().topicId());
  }

  /** Records a step of work that advances no end offset. */
  void recordStep() {
    stepCount.increment();
  }

  long getStepCount() {
    return stepCount.sum();
  }

  synchronized @Nullable String findRecentProblem() {
    return System.nanoTime() - latestProblemNanos < EXPIRY_NANOS ? latestProblem : null;
  }

  /** Runs {@code step}, and returns false if it is incomplete or has failed for now. */
  boolean tryStep(Step step) throws InterruptedException {
    try {
      return step.runStep();
    } catch (IOException e) {
      if (isRefusal(e)) {
        throw new MirrorException("the target refuses the mirror: " + e.getMessage(), e);
      }
      recordProblem(e);
      return false;
    }
  }

  /** Returns whether the target would refuse a retry too. */
  static boolean isRefusal(IOException failure) {
    return failure instanceof BackupException && !(failure instanceof RetriableException);
  }

  /** An idempotent part of the mirror's work. */
  interface Step {
    /** Returns whether it is complete. */
    boolean runStep() throws IOException, InterruptedException;
  }
}
