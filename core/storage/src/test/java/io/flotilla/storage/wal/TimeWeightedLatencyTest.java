package io.flotilla.storage.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimeWeightedLatencyTest {
  private final TimeWeightedLatency latency = new TimeWeightedLatency();

  @Test
  void oneSlowWriteOfBusyDiskStaysBelowTheDefaultThreshold() {
    recordWrites(200, 1);
    recordWrites(1, 50);
    assertThat(latency.takeMeanNanos()).isEqualTo(10_800_000);
  }

  @Test
  void throttledDiskHasTheLatencyOfItsSlowWrites() {
    recordWrites(100, 1);
    recordWrites(4, 100);
    assertThat(latency.takeMeanNanos()).isEqualTo(80_200_000);
  }

  @Test
  void intervalWithoutWritesHasNoLatency() {
    recordWrites(3, 30);
    assertThat(latency.takeMeanNanos()).isEqualTo(30_000_000);
    assertThat(latency.takeMeanNanos()).isZero();
  }

  private void recordWrites(int count, long latencyMillis) {
    for (int index = 0; index < count; index++) {
      latency.recordLatency(MILLISECONDS.toNanos(latencyMillis));
    }
  }
}
