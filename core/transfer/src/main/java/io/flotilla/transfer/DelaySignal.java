package io.flotilla.transfer;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * One foreground delay: its recent minimum, compared with its median while transfers pause. A
 * standing queue raises every sample, and the jitter of a loaded node only some.
 */
final class DelaySignal {
  private static final int SAMPLE_COUNT = 5;

  /** One disturbed pause can raise the baseline by at most this factor. */
  private static final int MAX_BASELINE_GROWTH = 2;

  /** Lets the lowest delay follow a lasting change, such as a longer route. */
  private static final long MIN_DELAY_GROWTH_NANOS = 1_000_000;

  private final long maxQueueNanos;
  private final long[] recentSamples = new long[SAMPLE_COUNT];
  private final LongArrayList pauseSamples = new LongArrayList();
  private long sampleCount;
  private long minDelayNanos;
  private long measuredNanos;
  private long baselineNanos;
  private boolean measuredInPause;

  /**
   * The baseline exceeds the lowest delay by at most {@code maxQueueNanos}. A queue that outlasts a
   * pause would otherwise become the baseline, and transfers would add to it.
   */
  DelaySignal(long maxQueueNanos) {
    this.maxQueueNanos = maxQueueNanos;
  }

  void addSample(long delayNanos, boolean paused) {
    minDelayNanos = sampleCount == 0 ? delayNanos : Math.min(minDelayNanos, delayNanos);
    recentSamples[(int) (sampleCount++ % SAMPLE_COUNT)] = delayNanos;
    if (sampleCount == SAMPLE_COUNT && baselineNanos == 0) {
      updateBaseline(computeMedian(recentSamples.clone()));
    } else if (sampleCount > SAMPLE_COUNT && !measuredInPause) {
      // The first samples can include the queue of another node's transfers.
      baselineNanos = Math.min(baselineNanos, computeMedian(recentSamples.clone()));
    }
    if (paused) {
      pauseSamples.add(delayNanos);
    } else if (!pauseSamples.isEmpty()) {
      // The first samples of a pause still see the queues that transfers have left.
      long[] samples =
          pauseSamples.subList(pauseSamples.size() / 4, pauseSamples.size()).toLongArray();
      updateBaseline(computeMedian(samples));
      pauseSamples.clear();
      measuredInPause = true;
    }
  }

  /** Returns 0 until the first measurement. */
  long getBaselineNanos() {
    return baselineNanos;
  }

  /** Returns whether the delay exceeds the baseline by {@code targetNanos} and by a quarter. */
  boolean isElevated(long targetNanos) {
    return sampleCount >= SAMPLE_COUNT
        && Arrays.stream(recentSamples).min().orElseThrow() - baselineNanos
            > Math.max(targetNanos, baselineNanos / 4);
  }

  private void updateBaseline(long delayNanos) {
    long previousNanos = measuredNanos;
    measuredNanos = delayNanos;
    baselineNanos =
        previousNanos == 0
            ? measuredNanos
            : Math.min(measuredNanos, MAX_BASELINE_GROWTH * previousNanos);
    baselineNanos = minDelayNanos + Math.min(baselineNanos - minDelayNanos, maxQueueNanos);
    minDelayNanos += MIN_DELAY_GROWTH_NANOS;
  }

  private static long computeMedian(long[] samples) {
    Arrays.sort(samples);
    return samples[samples.length / 2];
  }
}
