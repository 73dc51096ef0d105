package io.flotilla.node.group;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.runtime.SlicedWork;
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

  /** The loads of one pass over the partitions, and their sums. */
  private static final class Sample {
    final Int2ObjectMap<Load> loads;
    double appendsPerSecond;
    double bytesPerSecond;
    double lastBytesPerSecond;

    Sample(int partitionCount) {
      loads = new Int2ObjectOpenHashMap<>(partitionCount);
    }

    void addLoad(int partitionId, Load load) {
      loads.put(partitionId, load);
      appendsPerSecond += load.appendsPerSecond;
      bytesPerSecond += load.bytesPerSecond;
      lastBytesPerSecond += load.lastBytesPerSecond;
    }
  }

  private Sample sample = new Sample(0);

  private final double[] recentByteRates = new double[RECENT_SAMPLE_COUNT];
  private final SlicedWork sampling;
  private int recentIndex;

  private long sampleNanos;
  private long sampleIndex = -1;

  LoadMeter(Scheduler scheduler) {
    sampling = new SlicedWork(scheduler);
  }

  Load getLoad(int partitionId) {
    return sample.loads.getOrDefault(partitionId, Load.NONE);
  }

  double getTotalAppendsPerSecond() {
    return sample.appendsPerSecond;
  }

  double getTotalBytesPerSecond() {
    return sample.bytesPerSecond;
  }

  /** Returns the mean of the last few samples, which a past burst does not affect. */
  double getRecentBytesPerSecond() {
    return Arrays.stream(recentByteRates).sum() / RECENT_SAMPLE_COUNT;
  }

  void sampleLoad(GroupState state, long appliedIndex, long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (!sampling.isFinished() || (sampleIndex >= 0 && elapsedNanos < SAMPLE_INTERVAL_NANOS)) {
      return;
    }
    sampleNanos = nowNanos;
    recentIndex = (recentIndex + 1) % RECENT_SAMPLE_COUNT;
    if (appliedIndex == sampleIndex && sample.appendsPerSecond < IDLE_APPENDS_PER_SECOND) {
      recentByteRates[recentIndex] = 0;
      return;
    }
    sampleIndex = appliedIndex;
    var next = new Sample(state.getPartitions().size());
    sampling.addLoop(
        state.getPartitions(),
        partition -> {
          int partitionId = partition.getPartitionId();
          next.addLoad(
              partitionId, updateLoad(sample.loads.get(partitionId), partition, elapsedNanos));
        });
    sampling.addStep(
        () -> {
          sample = next;
          recentByteRates[recentIndex] = next.lastBytesPerSecond;
        });
    sampling.runInSlices();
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
