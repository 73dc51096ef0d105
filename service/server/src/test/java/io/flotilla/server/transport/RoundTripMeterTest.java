package io.flotilla.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripMeterTest {
  private final RoundTripMeter meter = new RoundTripMeter();

  @Test
  void averagesTheNearestPeerOfEachInterval() {
    for (int index = 1; index <= 200; index++) {
      meter.recordSample(index, 130_000_000);
      meter.recordSample(index, index % 2 == 0 ? 2_000_000 : 38_000_000);
    }
    assertThat(meter.getAverageNanos()).isBetween(19_000_000L, 21_000_000L);
  }
}
