package io.flotilla.node.move;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.raft.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits a group's adoptions to half of what each of its learners copies. A learner needs all
 * adopted history before its promotion, so faster moves would keep it from ever catching up. One
 * that copies nothing limits nothing. See journal/bugs/0.4/replacement-during-moves.md.
 */
final class AdoptionLimiter {
  /** Covers the pause between two rounds of a catch-up, and that before the promotion. */
  static final long PROGRESS_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** A new learner, or one of a new leader, counts as copying until its first responses are due. */
  static final long INITIAL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private static final class Progress {
    long missingBytes;
    long adoptableBytes;
    long deadlineNanos;

    Progress(long nowNanos) {
      deadlineNanos = nowNanos + INITIAL_TIMEOUT_NANOS;
    }
  }

  private final Map<Member, Progress> progressByLearner = new HashMap<>();

  void setLearners(List<Member> learners, long nowNanos) {
    progressByLearner.keySet().retainAll(learners);
    learners.forEach(learner -> progressByLearner.putIfAbsent(learner, new Progress(nowNanos)));
  }

  void recordMissingBytes(Member learner, long missingBytes, long nowNanos) {
    Progress progress = progressByLearner.get(learner);
    if (progress == null) {
      return;
    }
    if (missingBytes < progress.missingBytes) {
      progress.adoptableBytes += (progress.missingBytes - missingBytes) / 2;
      progress.deadlineNanos = nowNanos + PROGRESS_TIMEOUT_NANOS;
    }
    progress.missingBytes = missingBytes;
  }

  /** Returns whether history of {@code sizeBytes} may be adopted now, and counts it if so. */
  boolean tryAdmitHistory(long sizeBytes, long nowNanos) {
    List<Progress> copying =
        progressByLearner.values().stream()
            .filter(progress -> nowNanos - progress.deadlineNanos < 0)
            .toList();
    if (copying.stream().anyMatch(progress -> progress.adoptableBytes < sizeBytes)) {
      return false;
    }
    copying.forEach(progress -> progress.adoptableBytes -= sizeBytes);
    return true;
  }
}
