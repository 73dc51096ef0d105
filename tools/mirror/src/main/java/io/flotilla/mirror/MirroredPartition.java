package io.flotilla.mirror;

import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicSetting;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** A partition of the source, its copy in the target, and how far that lags. Thread-safe. */
final class MirroredPartition {
  /** Settings that were not read for longer can have had other values meanwhile. */
  private static final long MAX_SETTINGS_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Uuid sourceTopicId;
  private final UUID importId;
  private final TopicPartition sourcePartition;
  private final PartitionKey targetKey;
  private final int partitionId;

  private SourceTopic.Leader leader = SourceTopic.Leader.NONE;
  private long leaderNanos = System.nanoTime();

  private boolean compacted;
  private long deleteRetentionMillis = -1;
  private long settingsReadNanos;
  private long settingsUnchangedSinceNanos;
  private boolean createdByThisRun;
  private @Nullable String missingStartCause;

  /** Negative until the source is known to continue the target's log. */
  private long endOffset = -1;

  private long sourceEndOffset = -1;

  /** The records that supersede those which the copy has skipped are below this offset. */
  private long supersedingEndOffset;

  private final CompletionTime completionTime = new CompletionTime();

  /** An end offset of the source that the target has not reached, and its time. */
  private long pendingEndOffset = -1;

  private long pendingNanos;

  /** The latest time at which the target had no value that a tombstone of the source deleted. */
  private @Nullable Long tombstonesCopiedNanos;

  MirroredPartition(SourceTopic sourceTopic, Topic targetTopic, int index) {
    sourceTopicId = sourceTopic.topicId();
    importId = sourceTopic.importId();
    sourcePartition = new TopicPartition(sourceTopic.name(), index);
    targetKey = new PartitionKey(targetTopic.topicId(), index);
    partitionId = targetTopic.partitionIds()[index];
  }

  String getName() {
    return sourcePartition.topic() + ":" + sourcePartition.partition();
  }

  TopicPartition getSourcePartition() {
    return sourcePartition;
  }

  Uuid getSourceTopicId() {
    return sourceTopicId;
  }

  PartitionKey getTargetKey() {
    return targetKey;
  }

  int getPartitionId() {
    return partitionId;
  }

  /** Returns whether the name of the partition means no other topic in {@code view}. */
  boolean isIdentifiedBy(SourceView view) {
    return view.hasOnlyTopic(sourcePartition.topic(), importId);
  }

  synchronized SourceTopic.Leader getLeader() {
    return leader;
  }

  String describeMissingLeader() {
    return "partition %s has no leader at the source".formatted(getName());
  }

  /** Only a later, complete view lowers the epoch, as after a rollback of the whole source. */
  synchronized void updateLeader(SourceView view) {
    SourceTopic topic = view.findTopic(sourcePartition.topic(), importId);
    SourceTopic.Leader reported =
        topic == null ? SourceTopic.Leader.NONE : topic.getLeader(sourcePartition.partition());
    if (!reported.equals(leader)
        && (!reported.isOlderThan(leader)
            || (view.isComplete() && view.getStartNanos() - leaderNanos > 0))) {
      leader = reported;
      leaderNanos = System.nanoTime();
    }
  }

  synchronized boolean isCompacted() {
    return compacted;
  }

  /** {@code targetTopic} has the settings that the source had at {@code readNanos}. */
  synchronized void updateSettings(Topic targetTopic, long readNanos) {
    compacted = targetTopic.isCompacted();
    long retentionMillis = targetTopic.getLongSetting(TopicSetting.DELETE_RETENTION_MS);
    if (retentionMillis != deleteRetentionMillis
        || readNanos - settingsReadNanos > MAX_SETTINGS_AGE_NANOS) {
      settingsUnchangedSinceNanos = readNanos;
    }
    deleteRetentionMillis = retentionMillis;
    settingsReadNanos = readNanos;
  }

  /** Returns whether the source still has each tombstone that it has got since {@code nanos}. */
  synchronized boolean retainsTombstonesSince(long nanos, long nowNanos) {
    return nowNanos - nanos < TimeUnit.MILLISECONDS.toNanos(deleteRetentionMillis)
        && nanos - settingsUnchangedSinceNanos >= 0
        && nowNanos - settingsReadNanos <= MAX_SETTINGS_AGE_NANOS;
  }

  /** Returns whether the source still has each tombstone that deletes a value of the target. */
  synchronized boolean retainsUncopiedTombstones(long nowNanos) {
    return tombstonesCopiedNanos != null && retainsTombstonesSince(tombstonesCopiedNanos, nowNanos);
  }

  /** The target had no record at {@code nanos}. */
  synchronized void recordEmptyCopy(long nanos) {
    tombstonesCopiedNanos = nanos;
  }

  /** {@code cause} is null if the target has the source's first records. */
  synchronized void setMissingStartCause(@Nullable String cause) {
    missingStartCause = cause;
  }

  /** Such a copy continues, but counts as failed in each result. */
  synchronized void addMissingStart(Map<String, String> failuresByName) {
    if (missingStartCause != null) {
      failuresByName.putIfAbsent(sourcePartition.topic(), missingStartCause);
    }
  }

  synchronized void markCreatedByThisRun() {
    createdByThisRun = true;
  }

  /** Returns whether the copy can still begin at a later start offset of the source. */
  synchronized boolean isBeforeFirstCopy() {
    return createdByThisRun && endOffset < 0;
  }

  /** The copy skips records that the cleaner has removed for later ones below that offset. */
  synchronized void requireEndOffset(long offset) {
    supersedingEndOffset = Math.max(supersedingEndOffset, offset);
  }

  /** The source ended at {@code newSourceEndOffset} or below at {@code requestNanos}. */
  synchronized void recordProgress(long newEndOffset, long newSourceEndOffset, long requestNanos) {
    endOffset = Math.max(endOffset, newEndOffset);
    sourceEndOffset = newSourceEndOffset;
    if (coversOffset(sourceEndOffset)) {
      recordCompletion(requestNanos);
      pendingEndOffset = -1;
    } else if (pendingEndOffset < 0 || coversOffset(pendingEndOffset)) {
      if (pendingEndOffset >= 0) {
        recordCompletion(pendingNanos);
      }
      pendingEndOffset = sourceEndOffset;
      pendingNanos = requestNanos;
    }
  }

  private void recordCompletion(long nanos) {
    completionTime.setTime(nanos);
    tombstonesCopiedNanos = nanos;
  }

  /** Returns whether the target has each record below {@code offset}, or one that supersedes it. */
  synchronized boolean coversOffset(long offset) {
    return endOffset >= Math.max(offset, supersedingEndOffset);
  }

  synchronized long getEndOffset() {
    return endOffset;
  }

  synchronized long getOffsetLag() {
    return Math.max(0, sourceEndOffset - endOffset);
  }

  @Nullable Long findLagMillis() {
    return completionTime.findAgeMillis();
  }
}
