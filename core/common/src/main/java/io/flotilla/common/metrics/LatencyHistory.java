package io.flotilla.common.metrics;

import static io.flotilla.common.metrics.DurationHistogram.BUCKET_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One histogram for each of the last seconds of the wall clock. Confined to one thread. */
public final class LatencyHistory {
  public static final int SECOND_COUNT = 600;

  /** {@code bucketCounts} are those of {@link DurationHistogram}. */
  public record Second(long epochSecond, int[] bucketCounts) {}

  private final long[] epochSeconds = new long[SECOND_COUNT];
  private final int[] counts = new int[SECOND_COUNT * BUCKET_COUNT];

  public void recordDurations(long wallClockMillis, long durationNanos, int eventCount) {
    long epochSecond = wallClockMillis / 1000;
    int slotIndex = Math.floorMod(epochSecond, SECOND_COUNT);
    int startIndex = slotIndex * BUCKET_COUNT;
    if (epochSeconds[slotIndex] != epochSecond) {
      epochSeconds[slotIndex] = epochSecond;
      Arrays.fill(counts, startIndex, startIndex + BUCKET_COUNT, 0);
    }
    counts[startIndex + DurationHistogram.findBucketIndex(durationNanos)] += eventCount;
  }

  /** Returns the seconds with events from {@code firstEpochSecond} on, in no particular order. */
  public List<Second> listSeconds(long firstEpochSecond) {
    List<Second> seconds = new ArrayList<>();
    for (int slotIndex = 0; slotIndex < SECOND_COUNT; slotIndex++) {
      if (epochSeconds[slotIndex] >= Math.max(1, firstEpochSecond)) {
        int startIndex = slotIndex * BUCKET_COUNT;
        seconds.add(
            new Second(
                epochSeconds[slotIndex],
                Arrays.copyOfRange(counts, startIndex, startIndex + BUCKET_COUNT)));
      }
    }
    return seconds;
  }
}
