package io.flotilla.common.metrics;

import java.util.Arrays;
import java.util.stream.LongStream;

/** Counts durations in fixed buckets. Confined to one thread; other threads get a copy. */
public final class DurationHistogram {
  /** Inclusive. Six per decade from 0.1 ms to 7 s; a last bucket has no upper bound. */
  private static final long[] UPPER_BOUNDS_NANOS =
      LongStream.of(10_000, 100_000, 1_000_000, 10_000_000, 100_000_000)
          .flatMap(unit -> LongStream.of(10, 15, 20, 30, 50, 70).map(factor -> factor * unit))
          .toArray();

  public static final int BUCKET_COUNT = UPPER_BOUNDS_NANOS.length + 1;

  private final long[] counts = new long[BUCKET_COUNT];

  /** A long would overflow within days at a high rate. */
  private double sumNanos;

  public static int findBucketIndex(long durationNanos) {
    int index = Arrays.binarySearch(UPPER_BOUNDS_NANOS, durationNanos);
    return index >= 0 ? index : -index - 1;
  }

  public static double getUpperBoundSeconds(int bucketIndex) {
    return bucketIndex < UPPER_BOUNDS_NANOS.length
        ? UPPER_BOUNDS_NANOS[bucketIndex] / 1e9
        : Double.POSITIVE_INFINITY;
  }

  /**
   * Interpolates linearly within a bucket, as Prometheus does. A quantile in the last bucket is
   * that bucket's lower bound. At least one of {@code bucketCounts} must be positive.
   */
  public static double estimateQuantileSeconds(long[] bucketCounts, double quantile) {
    double rank = quantile * Arrays.stream(bucketCounts).sum();
    double lowerBound = 0;
    for (int index = 0; index < UPPER_BOUNDS_NANOS.length; index++) {
      double upperBound = getUpperBoundSeconds(index);
      if (bucketCounts[index] > 0 && rank <= bucketCounts[index]) {
        return lowerBound + (upperBound - lowerBound) * rank / bucketCounts[index];
      }
      rank -= bucketCounts[index];
      lowerBound = upperBound;
    }
    return lowerBound;
  }

  public void recordDuration(long durationNanos) {
    recordDurations(durationNanos, 1);
  }

  /** Records {@code eventCount} events that each took {@code durationNanos}. */
  public void recordDurations(long durationNanos, int eventCount) {
    counts[findBucketIndex(durationNanos)] += eventCount;
    sumNanos += (double) durationNanos * eventCount;
  }

  /** Returns the count of each bucket, not cumulative. */
  public long[] getBucketCounts() {
    return counts.clone();
  }

  public double getSumSeconds() {
    return sumNanos / 1e9;
  }

  public DurationHistogram createCopy() {
    DurationHistogram copy = new DurationHistogram();
    System.arraycopy(counts, 0, copy.counts, 0, BUCKET_COUNT);
    copy.sumNanos = sumNanos;
    return copy;
  }
}
