package io.flotilla.bench.report;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Computes a report from the measurements of one or more processes of the same run. */
public final class ReportBuilder {
  private static final int WINDOW_SECONDS = 10;

  private final List<Measurements> processes;
  private final NavigableMap<Long, List<Measurements.Interval>> intervalsBySecond = new TreeMap<>();
  private final Map<String, Measurements.Phase> phasesByName = new LinkedHashMap<>();
  private final long startMicros;

  private record Window(long epochSecond, double p99Millis) {}

  private ReportBuilder(List<Measurements> processes) {
    this.processes = processes;
    for (Measurements process : processes) {
      if (!process.workload().equals(processes.getFirst().workload())) {
        throw new IllegalArgumentException(
            "Cannot merge different workloads: %s and %s"
                .formatted(processes.getFirst().workload(), process.workload()));
      }
      process
          .intervals()
          .forEach(
              interval ->
                  intervalsBySecond
                      .computeIfAbsent(interval.epochSecond(), _ -> new ArrayList<>())
                      .add(interval));
      process
          .phases()
          .forEach(phase -> phasesByName.merge(phase.name(), phase, ReportBuilder::mergePhases));
    }
    startMicros =
        phasesByName.values().stream().mapToLong(Measurements.Phase::startMicros).min().orElse(0);
  }

  public static BenchReport createReport(List<Measurements> processes) {
    return new ReportBuilder(processes).createReport();
  }

  private BenchReport createReport() {
    List<BenchReport.Summary> phases =
        phasesByName.values().stream()
            .map(
                phase ->
                    summarizePhase(
                        phase.name(), phase, interval -> interval.phase().equals(phase.name())))
            .toList();
    BenchReport.Summary overall =
        summarizePhase(
            "overall",
            phasesByName.values().stream()
                .reduce(ReportBuilder::mergePhases)
                .orElse(new Measurements.Phase("", 0, 0)),
            _ -> true);
    double steadyP99Millis = phases.isEmpty() ? 0 : phases.getFirst().p99Ms();
    Window worst = findWorstWindow();
    double ratio =
        Double.isInfinite(worst.p99Millis)
            ? worst.p99Millis
            : steadyP99Millis == 0
                ? 0
                : Math.round(1000 * worst.p99Millis / steadyP99Millis) / 1000.0;
    return new BenchReport(
        processes.getFirst().workload(),
        processes.size(),
        overall,
        phases,
        steadyP99Millis,
        worst.p99Millis,
        worst.epochSecond - startMicros / 1_000_000,
        ratio,
        overall.maxMs(),
        processes.stream()
            .map(Measurements::reads)
            .reduce(BenchReport.Reads::addReads)
            .orElseThrow(),
        processes.stream().flatMap(process -> process.errors().stream()).distinct().toList(),
        intervalsBySecond.values().stream().map(this::summarizeSecond).toList());
  }

  private BenchReport.Summary summarizePhase(
      String name, Measurements.Phase period, Predicate<Measurements.Interval> filter) {
    return mergeIntervals(intervalsBySecond.values().stream().flatMap(List::stream).filter(filter))
        .createSummary(
            name,
            (period.startMicros() - startMicros) / 1e6,
            (period.endMicros() - period.startMicros()) / 1e6);
  }

  private BenchReport.Second summarizeSecond(List<Measurements.Interval> intervals) {
    Measurements.Interval last = intervals.getLast();
    BenchReport.Summary summary =
        mergeIntervals(intervals.stream()).createSummary(last.phase(), 0, 1);
    return new BenchReport.Second(
        last.epochSecond() - startMicros / 1_000_000,
        last.phase(),
        summary.acknowledgedCount(),
        summary.refusedCount() + summary.unknownCount(),
        summary.p50Ms(),
        summary.p99Ms(),
        summary.maxMs());
  }

  /** Windows start at every second. A run that is shorter than a window is one window. */
  private Window findWorstWindow() {
    var worst = new Window(startMicros / 1_000_000, 0);
    if (intervalsBySecond.isEmpty()) {
      return worst;
    }
    long lastStartSecond =
        Math.max(intervalsBySecond.firstKey(), intervalsBySecond.lastKey() + 1 - WINDOW_SECONDS);
    for (long second = intervalsBySecond.firstKey(); second <= lastStartSecond; second++) {
      double p99Millis =
          mergeIntervals(
                  intervalsBySecond.subMap(second, second + WINDOW_SECONDS).values().stream()
                      .flatMap(List::stream))
              .computeLatencyMillis(99);
      if (p99Millis > worst.p99Millis) {
        worst = new Window(second, p99Millis);
      }
    }
    return worst;
  }

  private static LatencyStatistics mergeIntervals(Stream<Measurements.Interval> intervals) {
    var statistics = new LatencyStatistics();
    intervals.forEach(interval -> statistics.addSnapshot(interval.statistics()));
    return statistics;
  }

  private static Measurements.Phase mergePhases(
      Measurements.Phase first, Measurements.Phase second) {
    return new Measurements.Phase(
        first.name(),
        Math.min(first.startMicros(), second.startMicros()),
        Math.max(first.endMicros(), second.endMicros()));
  }
}
