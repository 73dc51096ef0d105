package io.flotilla.node.group;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Smoothed append rates of a group's partitions, derived from their end offsets and sizes, so the
 * append path counts nothing. Followers measure too, so the rates survive a failover.
 */
final class LoadMeter {
  private static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final double SMOOTHING_NANOS = SECONDS.toNanos(10);

  private static final int RECENT_SAMPLE_COUNT = 3;

  /** Below this total rate an unchanged group is not sampled any more. */
  private static final double IDLE_APPENDS_PER_SECOND = 0.001;

  record Load(
      long startOffset,
      long endOffset,
      long sizeBytes,
      double appendsPerSecond,
      double bytesPerSecond,
      double lastBytesPerSecond,
      long ageNanos,
      long idleNanos) {
    static final Load NONE = new Load(0, 0, 0, 0, 0, 0, 0, 0);
  }

  private Int2ObjectMap<Load> loads = new Int2ObjectOpenHashMap<>();
  private final double[] recentByteRates = new double[RECENT_SAMPLE_COUNT];
  private int recentIndex;
  private double totalAppendsPerSecond;
  private long sampleNanos;
  private long sampleIndex = -1;

  Load getLoad(int partitionId) {
    return loads.getOrDefault(partitionId, Load.NONE);
  }

  double getTotalAppendsPerSecond() {
    return totalAppendsPerSecond;
  }

  double getTotalBytesPerSecond() {
    return loads.values().stream().mapToDouble(Load::bytesPerSecond).sum();
  }

  /** Returns the mean of the last few samples, which a past burst does not affect. */
  double getRecentBytesPerSecond() {
    return Arrays.stream(recentByteRates).sum() / RECENT_SAMPLE_COUNT;
  }

  void sampleLoad(GroupState state, long appliedIndex, long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (sampleIndex >= 0 && elapsedNanos < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    sampleNanos = nowNanos;
    recentIndex = (recentIndex + 1) % RECENT_SAMPLE_COUNT;
    recentByteRates[recentIndex] = 0;
    if (appliedIndex == sampleIndex && totalAppendsPerSecond < IDLE_APPENDS_PER_SECOND) {
      return;
    }
    sampleIndex = appliedIndex;
    totalAppendsPerSecond = 0;
    Int2ObjectMap<Load> sampled = new Int2ObjectOpenHashMap<>(state.getPartitions().size());
    for (OwnedPartition partition : state.getPartitions()) {
      Load load = updateLoad(loads.get(partition.getPartitionId()), partition, elapsedNanos);
      sampled.put(partition.getPartitionId(), load);
      totalAppendsPerSecond += load.appendsPerSecond;
      recentByteRates[recentIndex] += load.lastBytesPerSecond;
    }
    loads = sampled;
  }

  private static Load updateLoad(@Nullable Load old, OwnedPartition partition, long elapsedNanos) {
    long sizeBytes = partition.getLocalBytes() + partition.getRemoteBytes();
    if (old == null) {
      return new Load(
          partition.getStartOffset(), partition.getEndOffset(), sizeBytes, 0, 0, 0, 0, 0);
    }
    // A plain mean while the partition is new here, then an exponential one.
    long ageNanos = old.ageNanos + elapsedNanos;
    long idleNanos = partition.getEndOffset() == old.endOffset ? old.idleNanos + elapsedNanos : 0;
    // The planner compares relative loads, so a remainder of a past burst would cause moves.
    double weight =
        idleNanos >= SMOOTHING_NANOS
            ? 1
            : Math.min(1, elapsedNanos / Math.min((double) ageNanos, SMOOTHING_NANOS));
    double seconds = elapsedNanos / 1e9;
    double appendRate = partition.countRecordsFrom(old.endOffset) / seconds;
    double byteRate = Math.max(0, sizeBytes - old.sizeBytes) / seconds;
    if (partition.getStartOffset() > old.startOffset) {
      // The deletion hides the growth, so the mean size of the stored records stands in for it.
      byteRate =
          appendRate
              * sizeBytes
              / Math.max(1, partition.countRecordsFrom(partition.getStartOffset()));
    }
    return new Load(
        partition.getStartOffset(),
        partition.getEndOffset(),
        sizeBytes,
        old.appendsPerSecond + weight * (appendRate - old.appendsPerSecond),
        old.bytesPerSecond + weight * (byteRate - old.bytesPerSecond),
        byteRate,
        ageNanos,
        idleNanos);
  }
}
