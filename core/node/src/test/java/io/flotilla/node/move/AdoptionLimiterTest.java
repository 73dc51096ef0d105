package io.flotilla.node.move;

import static io.flotilla.node.move.AdoptionLimiter.INITIAL_TIMEOUT_NANOS;
import static io.flotilla.node.move.AdoptionLimiter.PROGRESS_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdoptionLimiterTest {
  private static final Member LEARNER = new Member(7, 4, 1);

  private final AdoptionLimiter limiter = new AdoptionLimiter();

  @Test
  void admitsHalfOfTheCopiedBytes() {
    limiter.setLearners(List.of(LEARNER), 0);
    limiter.recordMissingBytes(LEARNER, 1000, 1);
    limiter.recordMissingBytes(LEARNER, 400, PROGRESS_TIMEOUT_NANOS);

    assertThat(limiter.tryAdmitHistory(301, PROGRESS_TIMEOUT_NANOS + 1)).isFalse();
    assertThat(limiter.tryAdmitHistory(300, PROGRESS_TIMEOUT_NANOS + 1)).isTrue();
    assertThat(limiter.tryAdmitHistory(1, PROGRESS_TIMEOUT_NANOS + 1)).isFalse();
  }

  @Test
  void limitEndsWithProgressOrPromotion() {
    limiter.setLearners(List.of(LEARNER), 0);
    limiter.recordMissingBytes(LEARNER, 1000, 1);
    limiter.recordMissingBytes(LEARNER, 1000, 2);
    assertThat(limiter.tryAdmitHistory(1, INITIAL_TIMEOUT_NANOS - 1)).isFalse();
    assertThat(limiter.tryAdmitHistory(1, INITIAL_TIMEOUT_NANOS)).isTrue();

    limiter.setLearners(List.of(), 3);
    assertThat(limiter.tryAdmitHistory(1, 3)).isTrue();
  }
}
