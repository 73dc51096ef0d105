package io.flotilla.backup.store;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.Retention;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.common.security.AccessPolicy;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * One complete backup.
 *
 * @param startedAtMillis it has what was acknowledged before this time
 * @param packs those of the backups after {@link #getBaseNumber} up to this one, in ascending order
 * @param deletedPartitions those of earlier backups only. A recovery of the catalog can bring them
 *     back
 * @param settings those that differ from their default
 */
public record BackupManifest(
    long number,
    UUID backupId,
    long clusterId,
    long startedAtMillis,
    List<SavedTopic> topics,
    Map<String, Map<PartitionKey, CommittedOffset>> offsetsByGroup,
    AccessPolicy accessPolicy,
    Map<ClusterSetting, Long> settings,
    List<Pack> packs,
    Map<PartitionKey, LogTail> deletedPartitions) {
  static final Codec<BackupManifest> CODEC = Codec.create(BackupManifest.class);

  /** {@code partitions} are ordered by index. */
  public record SavedTopic(
      String name,
      UUID topicId,
      Retention retention,
      List<SavedPartition> partitions,
      Map<String, String> settings) {}

  /** {@code endOffset} exceeds that of {@code tail} if the log is empty or ends with a gap. */
  public record SavedPartition(LogTail tail, long endOffset) {}

  public Map<PartitionKey, LogTail> collectTails() {
    Map<PartitionKey, LogTail> tails = new HashMap<>(deletedPartitions);
    for (SavedTopic topic : topics) {
      for (int index = 0; index < topic.partitions().size(); index++) {
        tails.put(new PartitionKey(topic.topicId(), index), topic.partitions().get(index).tail());
      }
    }
    return tails;
  }

  /**
   * Returns the backup whose manifest lists the preceding packs, or 0. As in a Fenwick tree, at
   * most 1 + log2(n) of n manifests list the same pack, and a reader needs at most as many.
   */
  static long getBaseNumber(long number) {
    return number & (number - 1);
  }

  /** Returns whether {@code next} adds nothing. A new pack would have changed a tail. */
  public boolean hasStateOf(BackupManifest next) {
    var withSameHeader =
        new BackupManifest(
            number,
            backupId,
            next.clusterId,
            startedAtMillis,
            next.topics,
            next.offsetsByGroup,
            next.accessPolicy,
            next.settings,
            packs,
            next.deletedPartitions);
    // The verifiers of users are arrays, which records compare by identity.
    return Arrays.equals(CODEC.encode(this), CODEC.encode(withSameHeader));
  }
}
