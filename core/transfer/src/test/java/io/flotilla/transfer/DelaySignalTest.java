package io.flotilla.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DelaySignalTest {
  private static final long TARGET_NANOS = MILLISECONDS.toNanos(1);

  private final DelaySignal signal = new DelaySignal(MILLISECONDS.toNanos(10), TARGET_NANOS, 5);

  @Test
  void onlyADelayOfAllRecentSamplesIsCongestion() {
    measurePause(2, 3, 8);
    measurePause(2, 3, 8);
    addSamples(false, 3, 20, 20, 20, 20);
    assertThat(signal.isElevated()).isFalse();
    addSamples(false, 5);
    assertThat(signal.isElevated()).isTrue();
  }

  @Test
  void queueThatOutlastsThePausesDoesNotBecomeTheBaseline() {
    measurePause(2);
    for (int pause = 0; pause < 10; pause++) {
      measurePause(100);
    }
    assertThat(signal.isElevated()).isTrue();
  }

  @Test
  void queueAtTheStartDoesNotStayInTheBaseline() {
    addSamples(false, 11, 11, 11, 11, 11, 3, 3, 3, 8, 8, 8, 8, 8);
    assertThat(signal.isElevated()).isTrue();
  }

  private void measurePause(long... delaysMillis) {
    for (int round = 0; round < 8; round++) {
      addSamples(true, delaysMillis);
    }
    addSamples(false, delaysMillis);
  }

  private void addSamples(boolean paused, long... delaysMillis) {
    for (long delayMillis : delaysMillis) {
      signal.addSample(MILLISECONDS.toNanos(delayMillis), paused);
    }
  }
}
