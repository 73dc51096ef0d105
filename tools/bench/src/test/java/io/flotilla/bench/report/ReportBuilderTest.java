package io.flotilla.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReportBuilderTest {
  private static final long START_SECOND = 1_800_000_000;

  @Test
  void findsTheWorstWindowAndComparesItWithTheFirstPhase() {
    BenchReport report =
        ReportBuilder.createReport(List.of(createMeasurements(Map.of(22, 60, 31, 60), 0)));
    assertThat(report.phases())
        .extracting(BenchReport.Summary::name)
        .containsExactly("steady", "grow");
    assertThat(report.steadyP99Ms()).isEqualTo(0.1);
    assertThat(report.overall().p99Ms()).isEqualTo(0.1);
    assertThat(report.overall().rate()).isEqualTo(1_000);
    assertThat(report.worstWindowStartSeconds()).isEqualTo(22);
    assertThat(report.worstWindowRatio()).isEqualTo(500);
    assertThat(report.longestStallMs()).isEqualTo(50);
    assertThat(report.timeline()).hasSize(40);
    assertThat(report.timeline().get(22))
        .isEqualTo(new BenchReport.Second(22, "grow", 1_000, 0, 0.1, 50, 50));
  }

  @ParameterizedTest
  @CsvSource({"1, 0.1, 0.1", "10, 0.1, Infinity", "11, Infinity, Infinity"})
  void ranksUnansweredAppendsAsInfinite(
      int unansweredPerSecond, double expectedP99, double expectedP999) {
    BenchReport report =
        ReportBuilder.createReport(List.of(createMeasurements(Map.of(), unansweredPerSecond)));
    assertThat(report.worstWindowP99Ms()).isEqualTo(expectedP99);
    assertThat(report.overall().p999Ms()).isEqualTo(expectedP999);
    assertThat(report.longestStallMs()).isInfinite();
    assertThat(report.overall().unknownCount()).isEqualTo(40L * unansweredPerSecond);
  }

  @Test
  void mergesHistogramsAndNotPercentiles() {
    BenchReport report =
        ReportBuilder.createReport(
            List.of(createMeasurements(Map.of(5, 150), 0), createMeasurements(Map.of(), 0)));
    assertThat(report.overall().rate()).isEqualTo(2_000);
    assertThat(report.worstWindowP99Ms()).isEqualTo(0.1);
    assertThat(report.longestStallMs()).isEqualTo(50);
    assertThat(report.reads().probeCount()).isEqualTo(8);
  }

  /** Two phases of 20 s with 1,000 appends per second, which take 0.1 ms, or 50 ms if slow. */
  private static Measurements createMeasurements(
      Map<Integer, Integer> slowCountsBySecond, int unansweredPerSecond) {
    List<Measurements.Interval> intervals = new ArrayList<>();
    for (int second = 0; second < 40; second++) {
      var statistics = new LatencyStatistics();
      for (int index = 0; index < 1_000; index++) {
        statistics.recordScheduled();
        if (index < 1_000 - unansweredPerSecond) {
          statistics.recordAcknowledgment(
              index < slowCountsBySecond.getOrDefault(second, 0) ? 50_000 : 100);
        }
      }
      intervals.add(
          new Measurements.Interval(
              second < 20 ? "steady" : "grow", START_SECOND + second, statistics.createSnapshot()));
    }
    long startMicros = START_SECOND * 1_000_000;
    return new Measurements(
        new BenchReport.Workload("light", 1_000, 1, 1, 0, 0, 0, 0),
        List.of(
            new Measurements.Phase("steady", startMicros, startMicros + 20_000_000),
            new Measurements.Phase("grow", startMicros + 20_000_000, startMicros + 40_000_000)),
        intervals,
        new BenchReport.Reads(1, 2, 3, 300, 4, 5),
        List.of());
  }
}
