package io.flotilla.bench.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;

/** The results of the appends that were scheduled in some period. Thread-safe. */
public final class LatencyStatistics {
  private static final int SIGNIFICANT_DIGITS = 2;

  /** The serialized form. Histograms are in HdrHistogram's compressed encoding. */
  public record Snapshot(
      long scheduledCount,
      long refusedCount,
      long maxLatencyMicros,
      byte[] latencyHistogram,
      byte[] readDelayHistogram,
      byte[] deliveryDelayHistogram,
      byte[] sendDelayHistogram) {}

  private final Histogram latencyMicros = new Histogram(SIGNIFICANT_DIGITS);
  private final Histogram readDelayMicros = new Histogram(SIGNIFICANT_DIGITS);
  private final Histogram deliveryDelayMicros = new Histogram(SIGNIFICANT_DIGITS);
  private final Histogram sendDelayMicros = new Histogram(SIGNIFICANT_DIGITS);
  private final LongAdder scheduledCount = new LongAdder();
  private long refusedCount;
  private long maxLatencyMicros;

  public void recordScheduled() {
    scheduledCount.increment();
  }

  public synchronized void recordSendDelay(long micros) {
    sendDelayMicros.recordValue(micros);
  }

  public synchronized void recordRefusal() {
    refusedCount++;
  }

  public synchronized void recordAcknowledgment(long micros) {
    latencyMicros.recordValue(micros);
    maxLatencyMicros = Math.max(maxLatencyMicros, micros);
  }

  public synchronized void recordRead(long microsSinceScheduled, long microsSinceAcknowledged) {
    readDelayMicros.recordValue(microsSinceScheduled);
    deliveryDelayMicros.recordValue(microsSinceAcknowledged);
  }

  public synchronized Snapshot createSnapshot() {
    return new Snapshot(
        scheduledCount.sum(),
        refusedCount,
        maxLatencyMicros,
        encodeHistogram(latencyMicros),
        encodeHistogram(readDelayMicros),
        encodeHistogram(deliveryDelayMicros),
        encodeHistogram(sendDelayMicros));
  }

  synchronized void addSnapshot(Snapshot snapshot) {
    scheduledCount.add(snapshot.scheduledCount());
    refusedCount += snapshot.refusedCount();
    maxLatencyMicros = Math.max(maxLatencyMicros, snapshot.maxLatencyMicros());
    latencyMicros.add(decodeHistogram(snapshot.latencyHistogram()));
    readDelayMicros.add(decodeHistogram(snapshot.readDelayHistogram()));
    deliveryDelayMicros.add(decodeHistogram(snapshot.deliveryDelayHistogram()));
    sendDelayMicros.add(decodeHistogram(snapshot.sendDelayHistogram()));
  }

  synchronized BenchReport.Summary createSummary(
      String name, double startSeconds, double durationSeconds) {
    long acknowledgedCount = latencyMicros.getTotalCount();
    return new BenchReport.Summary(
        name,
        startSeconds,
        durationSeconds,
        scheduledCount.sum(),
        acknowledgedCount,
        refusedCount,
        scheduledCount.sum() - acknowledgedCount - refusedCount,
        durationSeconds > 0 ? Math.round(acknowledgedCount / durationSeconds) : 0,
        computeLatencyMillis(50),
        computeLatencyMillis(99),
        computeLatencyMillis(99.9),
        computeLatencyMillis(100),
        readDelayMicros.getValueAtPercentile(50) / 1000.0,
        readDelayMicros.getValueAtPercentile(99) / 1000.0,
        deliveryDelayMicros.getValueAtPercentile(50) / 1000.0,
        deliveryDelayMicros.getValueAtPercentile(99) / 1000.0,
        sendDelayMicros.getValueAtPercentile(99) / 1000.0,
        sendDelayMicros.getMaxValue() / 1000.0);
  }

  /** An append without an acknowledgment ranks above all others, with infinite latency. */
  synchronized double computeLatencyMillis(double percentile) {
    long rank = Math.ceilDiv(scheduledCount.sum() * Math.round(percentile * 10), 1000);
    if (rank > latencyMicros.getTotalCount()) {
      return Double.POSITIVE_INFINITY;
    }
    return rank == 0
        ? 0
        : Math.min(
                maxLatencyMicros,
                latencyMicros.getValueAtPercentile(
                    100 * (rank - 0.5) / latencyMicros.getTotalCount()))
            / 1000.0;
  }

  private static byte[] encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int encodedBytes = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), encodedBytes);
  }

  private static Histogram decodeHistogram(byte[] encoded) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0);
    } catch (java.util.zip.DataFormatException exception) {
      throw new IllegalArgumentException("Corrupt histogram in the measurements", exception);
    }
  }
}
