package io.flotilla.bench.report;

import java.util.List;
import java.util.Objects;

/** What one process measured after its warm-up. Times are in microseconds since the Unix epoch. */
public record Measurements(
    BenchReport.Workload workload,
    List<Phase> phases,
    List<Interval> intervals,
    BenchReport.Reads reads,
    List<String> errors) {
  public Measurements {
    Objects.requireNonNull(intervals, "intervals");
  }

  public record Phase(String name, long startMicros, long endMicros) {}

  /** The appends that were scheduled in one phase and one second. */
  public record Interval(String phase, long epochSecond, LatencyStatistics.Snapshot statistics) {}
}
