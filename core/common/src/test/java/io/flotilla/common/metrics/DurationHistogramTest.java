package io.flotilla.common.metrics;

import static io.flotilla.common.metrics.DurationHistogram.estimateQuantileSeconds;
import static io.flotilla.common.metrics.DurationHistogram.findBucketIndex;
import static io.flotilla.common.metrics.DurationHistogram.getUpperBoundSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DurationHistogramTest {
  @ParameterizedTest
  @CsvSource({"0, 0.0001", "1000000, 0.001", "1000001, 0.0015", "7000000001, Infinity"})
  void upperBoundIsInclusive(long durationNanos, double expectedBoundSeconds) {
    assertThat(getUpperBoundSeconds(findBucketIndex(durationNanos)))
        .isEqualTo(expectedBoundSeconds);
  }

  @Test
  void quantilesAndSumWeighEachEvent() {
    var histogram = new DurationHistogram();
    histogram.recordDurations(2_500_000, 98);
    histogram.recordDurations(60_000_000_000L, 2);
    long[] counts = histogram.getBucketCounts();

    assertThat(estimateQuantileSeconds(counts, 0.49)).isCloseTo(0.0025, within(1e-9));
    assertThat(estimateQuantileSeconds(counts, 0.99)).isEqualTo(7);
    assertThat(histogram.getSumSeconds()).isCloseTo(120.245, within(1e-9));
  }

  @Test
  void copyDoesNotFollowLaterEvents() {
    var histogram = new DurationHistogram();
    histogram.recordDuration(1);
    DurationHistogram copy = histogram.createCopy();
    histogram.recordDuration(1);

    assertThat(copy.getBucketCounts()[0]).isEqualTo(1);
  }
}
