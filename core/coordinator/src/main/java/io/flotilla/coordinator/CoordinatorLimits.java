package io.flotilla.coordinator;

import io.flotilla.common.consumer.OffsetsTopic;
import java.time.Duration;

/**
 * The limits of one partition of the offsets topic. They restrict only growth, so a node loads
 * whatever another has stored.
 *
 * @param maxStateBytes the estimated memory of all its groups, beyond which none can grow
 * @param minCompactionBytes the log growth below which no compaction starts
 * @param retention how long a group without members and commits is kept
 * @param expiryInterval the pause between two searches for expired groups
 */
public record CoordinatorLimits(
    long maxStateBytes, long minCompactionBytes, Duration retention, Duration expiryInterval) {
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

  /** After elections and moves, one node can lead all partitions. They fit a third of its heap. */
  public static CoordinatorLimits createDefault(long maxHeapBytes) {
    return new CoordinatorLimits(
        Math.min(DEFAULT.maxStateBytes, maxHeapBytes / 3 / OffsetsTopic.PARTITION_COUNT),
        DEFAULT.minCompactionBytes,
        DEFAULT.retention,
        DEFAULT.expiryInterval);
  }
}
