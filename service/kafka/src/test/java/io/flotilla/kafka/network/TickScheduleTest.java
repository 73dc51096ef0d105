package io.flotilla.kafka.network;

import static io.flotilla.kafka.network.TickSchedule.MAX_INTERVAL_NANOS;
import static io.flotilla.kafka.network.TickSchedule.MIN_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TickScheduleTest {
  private final TickSchedule schedule = new TickSchedule(0);
  private final int firstLoop = schedule.addLoop();
  private final int secondLoop = schedule.addLoop();

  @BeforeEach
  void finishFirstTick() {
    finishTick(firstLoop, 0);
    finishTick(secondLoop, 0);
  }

  @Test
  void lastLoopReleasesTheRequestsOfBoth() {
    for (int tick = 1; tick < 4; tick++) {
      assertThat(finishTick(secondLoop, tick)).isFalse();
      assertThat(finishTick(firstLoop, tick)).isTrue();
    }
  }

  @Test
  void blockedLoopDelaysTheOtherOnce() {
    assertThat(finishTick(firstLoop, 1)).isFalse();
    assertThat(finishTick(firstLoop, 2)).isTrue();
    assertThat(finishTick(firstLoop, 3)).isTrue();
    assertThat(finishTick(secondLoop, 3)).isTrue();
  }

  @Test
  void busyLoopsThatFinishAlternateTicksAreReleased() {
    for (int tick = 1; tick < 10; tick += 2) {
      assertThat(List.of(finishTick(firstLoop, tick), finishTick(secondLoop, tick + 1)))
          .contains(true);
    }
  }

  @Test
  void lateWakeUpDoesNotShiftTheNextTick() {
    assertThat(schedule.getRemainingNanos(firstLoop, MIN_INTERVAL_NANOS + 70)).isZero();
    schedule.finishTick(firstLoop);
    assertThat(schedule.getRemainingNanos(firstLoop, MIN_INTERVAL_NANOS + 70))
        .isEqualTo(MIN_INTERVAL_NANOS - 70);
  }

  @Test
  void intervalFollowsTheSyncLatencyUpToItsLimit() {
    schedule.setSyncLatency(800_000);
    finishTick(firstLoop, 100);
    assertThat(schedule.getRemainingNanos(firstLoop, 100 * MIN_INTERVAL_NANOS))
        .isEqualTo(1_300_000);
    schedule.setSyncLatency(1_000_000_000);
    finishTick(firstLoop, 200);
    assertThat(schedule.getRemainingNanos(firstLoop, 200 * MIN_INTERVAL_NANOS))
        .isEqualTo(MAX_INTERVAL_NANOS);
  }

  @Test
  void everyLoopSeesEachTailTickOnceEvenIfItIsLate() {
    int tailTick = (int) (TickSchedule.TAIL_INTERVAL_NANOS / MIN_INTERVAL_NANOS);
    for (int tick = 1; tick <= tailTick + 2; tick++) {
      schedule.getRemainingNanos(firstLoop, tick * MIN_INTERVAL_NANOS);
      assertThat(schedule.isTailTickDue(firstLoop)).isEqualTo(tick == tailTick);
      schedule.finishTick(firstLoop);
    }
    assertThat(schedule.isTailTickDue(secondLoop)).isTrue();
    schedule.finishTick(secondLoop);
    assertThat(schedule.isTailTickDue(secondLoop)).isFalse();
  }

  private boolean finishTick(int loopIndex, int tick) {
    assertThat(schedule.getRemainingNanos(loopIndex, tick * MIN_INTERVAL_NANOS)).isZero();
    return schedule.finishTick(loopIndex);
  }
}
