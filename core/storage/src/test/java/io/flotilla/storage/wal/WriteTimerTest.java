package io.flotilla.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteTimerTest {
  private long nowNanos;
  private final WriteTimer timer = new WriteTimer(() -> nowNanos);

  @Test
  void resultExcludesBatchSizeAndPreviousBatchButNotSlowSync() {
    nowNanos = 1000;
    timer.startBatch(/* submitNanos= */ 1000);
    for (int i = 0; i < 7; i++) {
      nowNanos += 20;
      timer.finishStep();
    }
    nowNanos += 21;
    assertThat(timer.finishBatch()).isEqualTo(21);

    timer.startBatch(/* submitNanos= */ 1005);
    nowNanos += 20;
    timer.finishStep();
    nowNanos += 100;
    assertThat(timer.finishBatch()).isEqualTo(100);
  }
}
