package io.flotilla.bench.load;

/**
 * A live view of a run. The rate and the latencies are those of the acknowledgments that arrived in
 * the last full second. {@code elapsedSeconds} and the counts include the warm-up.
 */
public record BenchProgress(
    String phase,
    double elapsedSeconds,
    long rate,
    double p50Ms,
    double p99Ms,
    double maxMs,
    long acknowledgedCount,
    long errorCount,
    long pendingCount) {}
