package io.flotilla.common.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import org.junit.jupiter.api.Test;

class LatencyHistoryTest {
  @Test
  void newSecondReplacesOldestAndEarlierSecondsAreOmitted() {
    var history = new LatencyHistory();
    history.recordDurations(1000, 1, 1);
    history.recordDurations(5000, 1, 2);
    history.recordDurations(6000, 1, 3);
    history.recordDurations(6999, 1, 4);
    history.recordDurations(5000 + 1000L * LatencyHistory.SECOND_COUNT, 1, 9);

    assertThat(history.listSeconds(2))
        .extracting(LatencyHistory.Second::epochSecond, second -> second.bucketCounts()[0])
        .containsExactlyInAnyOrder(tuple(6L, 7), tuple(5L + LatencyHistory.SECOND_COUNT, 9));
  }
}
