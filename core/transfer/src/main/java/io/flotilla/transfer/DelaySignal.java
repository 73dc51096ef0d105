package io.flotilla.transfer;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * One foreground delay: its recent minimum, compared with its median while transfers pause. A
 * standing queue raises every sample, and the jitter of a loaded node only some.
 *
 * <p>A delay that persists although it has reduced the rate to an eighth has another cause, such as
 * steal or a neighbor on the disk. It replaces the baseline until the next pause.
 */
final class DelaySignal {
  private static final int SAMPLE_COUNT = 5;

  /** One disturbed pause can raise the baseline by at most this factor. */
  private static final int MAX_BASELINE_GROWTH = 2;

  /** Lets the lowest delay follow a lasting change, such as a longer route. */
  private static final long MIN_DELAY_GROWTH_NANOS = 1_000_000;

  /** The fraction of the rate at which the remaining delay counts as external. */
  private static final double MIN_RATE_FRACTION = 0.125;

  /** Without new samples, such as from a nearly idle WAL, a verdict lasts for this many probes. */
  private static final int MAX_MISSING_SAMPLE_COUNT = 5;

  private final long maxQueueNanos;
  private final long targetNanos;
  private final int earlySampleCount;
  private final long[] recentSamples = new long[SAMPLE_COUNT];
  private final LongArrayList earlySamples = new LongArrayList();
  private final LongArrayList pauseSamples = new LongArrayList();
  private long sampleCount;
  private long minDelayNanos;
  private long measuredNanos;
  private long baselineNanos;
  private boolean measuredInPause;
  private long externalDelayNanos;
  private int missingSampleCount;

  /** The fraction of the rate that the verdicts of this signal alone have left. */
  private double rateFraction = 1;

  /**
   * The baseline exceeds the lowest delay by at most {@code maxQueueNanos}. A queue that outlasts a
   * pause would otherwise become the baseline, and transfers would add to it. Until the first
   * pause, the baseline is the lowest median of {@code earlySampleCount} consecutive samples.
   */
  DelaySignal(long maxQueueNanos, long targetNanos, int earlySampleCount) {
    this.earlySampleCount = earlySampleCount;
    this.targetNanos = targetNanos;
    this.maxQueueNanos = maxQueueNanos;
  }

  /** A delay of 0 means that there was no foreground work since the previous sample. */
  void addSample(long delayNanos, boolean paused) {
    if (delayNanos == 0) {
      missingSampleCount = Math.min(missingSampleCount + 1, MAX_MISSING_SAMPLE_COUNT + 1);
    } else {
      missingSampleCount = 0;
      recordDelay(delayNanos, paused);
    }
    if (!paused) {
      updateRateFraction();
    }
  }

  private void updateRateFraction() {
    rateFraction =
        Math.min(1, rateFraction * (isElevated() ? AdaptiveRate.REDUCTION : AdaptiveRate.GROWTH));
    if (rateFraction < MIN_RATE_FRACTION) {
      rateFraction = 1;
      externalDelayNanos = limitQueue(computeMedian(recentSamples.clone()));
    }
  }

  private long limitQueue(long delayNanos) {
    return minDelayNanos + Math.min(delayNanos - minDelayNanos, maxQueueNanos);
  }

  private void recordDelay(long delayNanos, boolean paused) {
    minDelayNanos = sampleCount == 0 ? delayNanos : Math.min(minDelayNanos, delayNanos);
    recentSamples[(int) (sampleCount++ % SAMPLE_COUNT)] = delayNanos;
    if (sampleCount == SAMPLE_COUNT && baselineNanos == 0) {
      updateBaseline(computeMedian(recentSamples.clone()));
    } else if (sampleCount > SAMPLE_COUNT && !measuredInPause) {
      // The first samples can include the queue of another node's transfers.
      earlySamples.add(delayNanos);
      if (earlySamples.size() == earlySampleCount) {
        baselineNanos = Math.min(baselineNanos, computeMedian(earlySamples.toLongArray()));
        earlySamples.clear();
      }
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
      externalDelayNanos = 0;
    }
  }

  /** Returns 0 until the first measurement. */
  long getBaselineNanos() {
    return baselineNanos;
  }

  /** Returns whether the delay exceeds the baseline by the target and by a quarter. */
  boolean isElevated() {
    long normalNanos = Math.max(baselineNanos, externalDelayNanos);
    return sampleCount >= SAMPLE_COUNT
        && missingSampleCount <= MAX_MISSING_SAMPLE_COUNT
        && Arrays.stream(recentSamples).min().orElseThrow() - normalNanos
            > Math.max(targetNanos, normalNanos / 4);
  }

  private void updateBaseline(long delayNanos) {
    long previousNanos = measuredNanos;
    measuredNanos = delayNanos;
    baselineNanos =
        previousNanos == 0
            ? measuredNanos
            : Math.min(measuredNanos, MAX_BASELINE_GROWTH * previousNanos);
    baselineNanos = limitQueue(baselineNanos);
    minDelayNanos += MIN_DELAY_GROWTH_NANOS;
  }

  private static long computeMedian(long[] samples) {
    Arrays.sort(samples);
    return samples[samples.length / 2];
  }
}
