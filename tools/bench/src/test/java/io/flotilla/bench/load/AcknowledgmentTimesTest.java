package io.flotilla.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AcknowledgmentTimesTest {
  private final AcknowledgmentTimes times = new AcknowledgmentTimes();

  @Test
  void delayCountsFromAcknowledgment() {
    times.recordTime(7, 1_500);

    assertThat(times.computeDelayMicros(7, 1_000, 1_900)).isEqualTo(400);
  }

  @Test
  void deliveryBeforeAcknowledgmentHasNoDelay() {
    times.recordTime(7, 1_500);

    assertThat(times.computeDelayMicros(7, 1_000, 1_400)).isZero();
    assertThat(times.computeDelayMicros(8, 1_000, 1_400)).isZero();
  }

  @Test
  void earlierAppendInSameSlotIsIgnored() {
    times.recordTime(7, 1_500);

    assertThat(times.computeDelayMicros(7 + (1L << 32), 9_000, 9_900)).isZero();
  }
}
