package io.flotilla.coordinator;

import io.flotilla.common.consumer.OffsetsTopic;
import java.time.Duration;

/**
 * The limits of the partitions of the offsets topic.
 *
 * @param maxStateBytes the estimated memory of all groups of one partition, beyond which none can
 *     grow
 * @param maxNodeBytes the estimated memory of all partitions of a node. It loads no further one,
 *     whose groups a node with a larger heap can have stored
 * @param minCompactionBytes the log growth below which no compaction starts
 * @param retention how long a group without members and commits is kept
 * @param expiryInterval the pause between two searches for expired groups
 */
public record CoordinatorLimits(
    long maxStateBytes,
    long maxNodeBytes,
    long minCompactionBytes,
    Duration retention,
    Duration expiryInterval) {
  public static final CoordinatorLimits DEFAULT =
      new CoordinatorLimits(16 << 20, 1 << 20, Duration.ofDays(30), Duration.ofMinutes(10));

  /** A simulation reaches compactions and searches for expired groups with these. */
  public static final CoordinatorLimits SMALL =
      new CoordinatorLimits(DEFAULT.maxStateBytes, 2048, DEFAULT.retention, Duration.ofSeconds(1));

  // These three keep every record smaller than a record batch.
  static final int MAX_NAME_CHARACTERS = OffsetsTopic.MAX_GROUP_ID_CHARACTERS;
  static final int MAX_MEMBER_FIELD_BYTES = 384 << 10;
  static final int MAX_OFFSETS_PER_RECORD = 32;

  static final int MAX_PROTOCOL_COUNT = 32;
  static final int MIN_SESSION_TIMEOUT_MILLIS = 1000;
  static final int MAX_SESSION_TIMEOUT_MILLIS = 30 * 60 * 1000;

  /** Leaves room for one and a half times the limits of all partitions. */
  public CoordinatorLimits(
      long maxStateBytes, long minCompactionBytes, Duration retention, Duration expiryInterval) {
    this(
        maxStateBytes,
        maxStateBytes * OffsetsTopic.PARTITION_COUNT * 3 / 2,
        minCompactionBytes,
        retention,
        expiryInterval);
  }

  /**
   * After elections and moves, one node can lead all partitions. They grow to a third of its heap,
   * and it loads up to half of its heap.
   */
  public static CoordinatorLimits createDefault(long maxHeapBytes) {
    return new CoordinatorLimits(
        Math.min(DEFAULT.maxStateBytes, maxHeapBytes / 3 / OffsetsTopic.PARTITION_COUNT),
        DEFAULT.minCompactionBytes,
        DEFAULT.retention,
        DEFAULT.expiryInterval);
  }
}
