package io.flotilla.node.context;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.catalog.controller.CatalogTuning;
import io.flotilla.cluster.ClusterTuning;
import io.flotilla.common.runtime.OpenFileLimits;
import io.flotilla.coordinator.CoordinatorLimits;
import io.flotilla.raft.RaftOptions;
import io.flotilla.schema.FormatVersion;
import io.flotilla.storage.segment.SegmentStoreOptions;
import io.flotilla.storage.wal.WalOptions;
import io.flotilla.transfer.TransferOptions;
import java.util.random.RandomGenerator;

/**
 * The limits and intervals of a node.
 *
 * @param idleTickIntervalNanos the tick while nothing is written and every group has a leader
 * @param holdTimeoutNanos how long a request waits for a new route before it is refused
 * @param maxEntryBytes the size at which a log entry takes no more appends or producer state
 * @param maxUncommittedBytes the uncommitted log of a leader at which appends wait
 * @param logTailBytes memory for applied entries, over all replicas. A follower that is further
 *     behind copies segments instead. A leader keeps more while a member loads its snapshot.
 * @param maxProducerRows the pairs of producer and partition whose state fits, over all replicas
 * @param segmentBytes the size at which a segment is closed
 * @param maxSegmentCount the segments of a node from which topic settings close no further ones
 * @param checkpointWalBytes the WAL growth that starts a checkpoint on a node with few partitions
 * @param maxCheckpointWalBytes the same with many. A restart replays up to twice as much, and uses
 *     at most this much of the heap for it.
 * @param reservedDiskBytes the free space that is kept for elections, seals and deletions
 * @param retentionIntervalNanos the pause between two searches for expired segments
 * @param scrubIntervalNanos the pause between two passes of the scrubber
 */
public record NodeTuning(
    RaftOptions raft,
    WalOptions wal,
    SegmentStoreOptions store,
    TransferOptions transfer,
    ClusterTuning cluster,
    CatalogTuning catalog,
    CoordinatorLimits coordinator,
    long tickIntervalNanos,
    long idleTickIntervalNanos,
    long holdTimeoutNanos,
    int maxEntryBytes,
    long maxUncommittedBytes,
    long logTailBytes,
    long maxProducerRows,
    int segmentBytes,
    long maxSegmentCount,
    int maxMoveBatchPartitions,
    long checkpointWalBytes,
    long maxCheckpointWalBytes,
    long checkpointIntervalNanos,
    long reservedDiskBytes,
    long retentionIntervalNanos,
    long scrubIntervalNanos,
    long scrubBytesPerSecond) {

  public static NodeTuning createDefault(long maxHeapBytes, OpenFileLimits openFiles) {
    long logBytes = Math.clamp(maxHeapBytes / 8, 16L << 20, 256L << 20);
    return new NodeTuning(
        RaftOptions.createDefault(),
        WalOptions.createDefault(),
        SegmentStoreOptions.createDefault(maxHeapBytes, openFiles),
        TransferOptions.createDefault(),
        ClusterTuning.createDefault(),
        CatalogTuning.createDefault(maxHeapBytes),
        CoordinatorLimits.createDefault(maxHeapBytes),
        /* tickIntervalNanos= */ MILLISECONDS.toNanos(10),
        /* idleTickIntervalNanos= */ MILLISECONDS.toNanos(25),
        /* holdTimeoutNanos= */ MILLISECONDS.toNanos(250),
        /* maxEntryBytes= */ 256 << 10,
        /* maxUncommittedBytes= */ 8 << 20,
        /* logTailBytes= */ logBytes,
        /* maxProducerRows= */ maxHeapBytes / 512,
        /* segmentBytes= */ 64 << 20,
        /* maxSegmentCount= */ maxHeapBytes / 4096,
        /* maxMoveBatchPartitions= */ 16,
        /* checkpointWalBytes= */ logBytes / 2,
        /* maxCheckpointWalBytes= */ Math.clamp(maxHeapBytes / 4, logBytes, 1L << 30),
        /* checkpointIntervalNanos= */ MINUTES.toNanos(2),
        /* reservedDiskBytes= */ 4 * logBytes,
        /* retentionIntervalNanos= */ SECONDS.toNanos(5),
        /* scrubIntervalNanos= */ HOURS.toNanos(6),
        /* scrubBytesPerSecond= */ 4 << 20);
  }

  /** Returns limits that a simulation reaches with a few kilobytes of data. */
  public static NodeTuning createSmall(RandomGenerator random) {
    return createSmall(random, FormatVersion.LATEST);
  }

  public static NodeTuning createSmall(RandomGenerator random, int initialFormatVersion) {
    return new NodeTuning(
        RaftOptions.createDefault()
            .withByteLimits(512 << random.nextInt(5), 8192 << random.nextInt(4)),
        WalOptions.createSmall(),
        SegmentStoreOptions.createSmall(random),
        TransferOptions.createSmall(random),
        ClusterTuning.createSmall(random, initialFormatVersion),
        CatalogTuning.createSmall(random),
        CoordinatorLimits.SMALL,
        /* tickIntervalNanos= */ MILLISECONDS.toNanos(25),
        /* idleTickIntervalNanos= */ MILLISECONDS.toNanos(25),
        /* holdTimeoutNanos= */ MILLISECONDS.toNanos(250),
        /* maxEntryBytes= */ 256 << random.nextInt(5),
        /* maxUncommittedBytes= */ 16_384 << random.nextInt(3),
        /* logTailBytes= */ 32_768 << random.nextInt(4),
        /* maxProducerRows= */ 8192,
        /* segmentBytes= */ 512 << random.nextInt(8),
        /* maxSegmentCount= */ 1 << 20,
        /* maxMoveBatchPartitions= */ random.nextInt(1, 8),
        /* checkpointWalBytes= */ 32_768 << random.nextInt(4),
        /* maxCheckpointWalBytes= */ 262_144,
        /* checkpointIntervalNanos= */ MILLISECONDS.toNanos(500 << random.nextInt(5)),
        /* reservedDiskBytes= */ 1 << 20,
        /* retentionIntervalNanos= */ MILLISECONDS.toNanos(500),
        /* scrubIntervalNanos= */ SECONDS.toNanos(3),
        /* scrubBytesPerSecond= */ 1 << 20);
  }
}
