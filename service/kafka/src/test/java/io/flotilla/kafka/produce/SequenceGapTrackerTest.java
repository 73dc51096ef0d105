package io.flotilla.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SequenceGapTrackerTest {
  private static final short EPOCH = 0;

  private final SequenceGapTracker tracker = new SequenceGapTracker(/* timeoutNanos= */ 100);

  @Test
  void gapIsPermanentAfterTheTimeout() {
    assertThat(tracker.recordGap(1, 7, EPOCH, 0)).isFalse();
    assertThat(tracker.recordGap(1, 7, EPOCH, 99)).isFalse();
    assertThat(tracker.recordGap(1, 7, EPOCH, 100)).isTrue();
    assertThat(tracker.recordGap(2, 7, EPOCH, 100)).isFalse();
    assertThat(tracker.recordGap(1, 8, EPOCH, 100)).isFalse();
  }

  @Test
  void otherOutcomeOrNewEpochRestartsTheTimeout() {
    tracker.recordGap(1, 7, EPOCH, 0);
    tracker.recordOtherOutcome(1, 7);
    assertThat(tracker.recordGap(1, 7, EPOCH, 150)).isFalse();
    assertThat(tracker.recordGap(1, 7, (short) 1, 300)).isFalse();
    assertThat(tracker.recordGap(1, 7, (short) 1, 400)).isTrue();
  }
}
