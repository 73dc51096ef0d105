package io.flotilla.transfer;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * One foreground delay, compared with its value while transfers pause. Both are medians: a minimum
 * as baseline would take the ordinary queueing of a loaded node for congestion.
 */
final class DelaySignal {
  private static final int SAMPLE_COUNT = 5;
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final long[] recentSamples = new long[SAMPLE_COUNT];
  private final LongArrayList pauseSamples = new LongArrayList();
  private long sampleCount;
  private long latestBaselineNanos = UNKNOWN;
  private long previousBaselineNanos = UNKNOWN;

  void addSample(long delayNanos, boolean paused) {
    recentSamples[(int) (sampleCount++ % SAMPLE_COUNT)] = delayNanos;
    if (sampleCount == SAMPLE_COUNT && latestBaselineNanos == UNKNOWN) {
      latestBaselineNanos = computeMedian(recentSamples.clone());
    }
    if (paused) {
      pauseSamples.add(delayNanos);
    } else if (!pauseSamples.isEmpty()) {
      previousBaselineNanos = latestBaselineNanos;
      latestBaselineNanos = computeMedian(pauseSamples.toLongArray());
      pauseSamples.clear();
    }
  }

  /** Returns the lower of two measurements, so that one disturbed pause changes nothing, or 0. */
  long getBaselineNanos() {
    return sampleCount < SAMPLE_COUNT ? 0 : Math.min(latestBaselineNanos, previousBaselineNanos);
  }

  /** Returns whether the delay exceeds the baseline by {@code targetNanos} and by a quarter. */
  boolean isElevated(long targetNanos) {
    long baselineNanos = getBaselineNanos();
    return sampleCount >= SAMPLE_COUNT
        && computeMedian(recentSamples.clone()) - baselineNanos
            > Math.max(targetNanos, baselineNanos / 4);
  }

  private static long computeMedian(long[] samples) {
    Arrays.sort(samples);
    return samples[samples.length / 2];
  }
}
