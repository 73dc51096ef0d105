package io.flotilla.server.monitoring;

import io.flotilla.common.metrics.DurationHistogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Collects the series of one scrape. Names get the prefix "flotilla_". */
final class Exposition {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final String PREFIX = "flotilla_";
  private static final double[] UPPER_BOUNDS_SECONDS =
      IntStream.range(0, DurationHistogram.BUCKET_COUNT)
          .mapToDouble(DurationHistogram::getUpperBoundSeconds)
          .toArray();

  private final Map<String, GaugeSnapshot.Builder> gauges = new LinkedHashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new LinkedHashMap<>();
  private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

  /** {@code labels} are names and values in turns. An enum value is written in lower case. */
  void addGauge(String name, String help, Number value, Object... labels) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder()
                .value(value.doubleValue())
                .labels(createLabels(labels))
                .build());
  }

  /** Adds a gauge that is 1 or 0. */
  void addFlag(String name, String help, boolean value, Object... labels) {
    addGauge(name, help, value ? 1 : 0, labels);
  }

  /** The series is {@code name} with the suffix "_total". */
  void addCounter(String name, String help, Number value, Object... labels) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder()
                .value(value.doubleValue())
                .labels(createLabels(labels))
                .build());
  }

  void addHistogram(String name, String help, DurationHistogram histogram) {
    var buckets = ClassicHistogramBuckets.of(UPPER_BOUNDS_SECONDS, histogram.getBucketCounts());
    snapshots.metricSnapshot(
        HistogramSnapshot.builder()
            .name(PREFIX + name)
            .help(help)
            .dataPoint(
                HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(buckets)
                    .sum(histogram.getSumSeconds())
                    .build())
            .build());
  }

  /** Returns Prometheus' text format. Called once. */
  byte[] encodeText() {
    gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
    var output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, snapshots.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private static Labels createLabels(Object[] labels) {
    return Labels.of(
        Stream.of(labels)
            .map(
                label ->
                    label instanceof Enum<?> constant
                        ? constant.name().toLowerCase(Locale.ROOT)
                        : label.toString())
            .toArray(String[]::new));
  }
}
