package io.flotilla.node.context;

import io.flotilla.common.log.LogError;
import io.flotilla.common.metrics.DurationHistogram;
import io.flotilla.common.metrics.LatencyHistory;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** What the node thread records since the start of the node. No decision depends on it. */
@SuppressWarnings("EnumOrdinal") // Arrays keep the recording free of allocation.
public final class NodeMetrics {
  /** A copy for another thread. The error counts have every error except {@code NONE}. */
  public record Totals(
      DurationHistogram appendLatency,
      DurationHistogram readLatency,
      DurationHistogram sealDuration,
      long appendedBytes,
      long readBytes,
      Map<LogError, Long> appendErrorCounts,
      Map<LogError, Long> readErrorCounts,
      long electionCount,
      long forwardedAppendCount,
      long migratedAppendCount,
      long migrationRedirectCount) {}

  private final DurationHistogram appendLatency = new DurationHistogram();
  private final DurationHistogram readLatency = new DurationHistogram();
  private final DurationHistogram sealDuration = new DurationHistogram();
  private final LatencyHistory appendHistory = new LatencyHistory();
  private final long[] appendOutcomeCounts = new long[LogError.values().length];
  private final long[] readOutcomeCounts = new long[LogError.values().length];
  private long intervalLatencyNanos;
  private long intervalBatchCount;
  private long appendedBytes;
  private long readBytes;
  private long electionCount;
  private long forwardedAppendCount;
  private long migratedAppendCount;
  private long migrationRedirectCount;

  /** Records the batches of one committed log entry, which was proposed at the given time. */
  public void recordAppends(
      long wallClockMillis, long latencyNanos, int batchCount, int sizeBytes) {
    appendLatency.recordDurations(latencyNanos, batchCount);
    appendHistory.recordDurations(wallClockMillis, latencyNanos, batchCount);
    appendedBytes += sizeBytes;
    intervalLatencyNanos += latencyNanos * batchCount;
    intervalBatchCount += batchCount;
  }

  /** Returns the mean latency of the appends since the previous call, or 0 without any. */
  public long takeAppendLatencyNanos() {
    long meanNanos = intervalLatencyNanos / Math.max(1, intervalBatchCount);
    intervalLatencyNanos = 0;
    intervalBatchCount = 0;
    return meanNanos;
  }

  public void recordAppendErrors(LogError error, int batchCount) {
    appendOutcomeCounts[error.ordinal()] += batchCount;
  }

  public void recordReadLatency(long latencyNanos) {
    readLatency.recordDuration(latencyNanos);
  }

  /** Records the result of one partition in a poll. */
  public void recordReadResult(LogError error, int sizeBytes) {
    readOutcomeCounts[error.ordinal()]++;
    readBytes += sizeBytes;
  }

  public void recordSeal(long durationNanos) {
    sealDuration.recordDuration(durationNanos);
  }

  /** Records a batch that was sent to another node, for a {@code migrating} or another client. */
  public void recordForwardedAppend(boolean migrating) {
    if (migrating) {
      migratedAppendCount++;
    } else {
      forwardedAppendCount++;
    }
  }

  public void recordMigrationRedirect() {
    migrationRedirectCount++;
  }

  public void recordElection() {
    electionCount++;
  }

  public List<LatencyHistory.Second> listAppendSeconds(long firstEpochSecond) {
    return appendHistory.listSeconds(firstEpochSecond);
  }

  public Totals copyTotals() {
    return new Totals(
        appendLatency.createCopy(),
        readLatency.createCopy(),
        sealDuration.createCopy(),
        appendedBytes,
        readBytes,
        copyErrorCounts(appendOutcomeCounts),
        copyErrorCounts(readOutcomeCounts),
        electionCount,
        forwardedAppendCount,
        migratedAppendCount,
        migrationRedirectCount);
  }

  private static Map<LogError, Long> copyErrorCounts(long[] outcomeCounts) {
    Map<LogError, Long> counts = new EnumMap<>(LogError.class);
    for (LogError error : LogError.values()) {
      counts.put(error, outcomeCounts[error.ordinal()]);
    }
    counts.remove(LogError.NONE);
    return counts;
  }
}
