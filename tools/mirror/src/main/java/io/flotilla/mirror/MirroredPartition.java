package io.flotilla.mirror;

import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.Topic;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** A partition of the source, its copy in the target, and how far that lags. Thread-safe. */
final class MirroredPartition {
  private final SourceTopic sourceTopic;
  private final TopicPartition sourcePartition;
  private final PartitionKey targetKey;
  private final int partitionId;
  private volatile boolean compacted;

  /** Negative until the source is known to continue the target's log. */
  private long endOffset = -1;

  private long sourceEndOffset = -1;

  private final CompletionTime completionTime = new CompletionTime();

  /** An end offset of the source that the target has not reached, and its time. */
  private long pendingEndOffset = -1;

  private long pendingNanos;

  MirroredPartition(SourceTopic sourceTopic, Topic targetTopic, int index) {
    this.sourceTopic = sourceTopic;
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
    return sourceTopic.topicId();
  }

  PartitionKey getTargetKey() {
    return targetKey;
  }

  int getPartitionId() {
    return partitionId;
  }

  boolean isCompacted() {
    return compacted;
  }

  void setCompacted(boolean value) {
    compacted = value;
  }

  /** Returns null if {@code topics} has no leader, or another topic of the same name. */
  SourceTopic.@Nullable Leader findLeader(Map<String, SourceTopic> topics) {
    SourceTopic topic = topics.get(sourceTopic.name());
    return topic == null || !topic.importId().equals(sourceTopic.importId())
        ? null
        : topic.leadersByIndex().get(sourcePartition.partition());
  }

  /** The source ended at {@code newSourceEndOffset} or below at {@code requestNanos}. */
  synchronized void recordProgress(long newEndOffset, long newSourceEndOffset, long requestNanos) {
    endOffset = Math.max(endOffset, newEndOffset);
    sourceEndOffset = newSourceEndOffset;
    if (endOffset >= sourceEndOffset) {
      completionTime.setTime(requestNanos);
      pendingEndOffset = -1;
    } else if (endOffset >= pendingEndOffset) {
      if (pendingEndOffset >= 0) {
        completionTime.setTime(pendingNanos);
      }
      pendingEndOffset = sourceEndOffset;
      pendingNanos = requestNanos;
    }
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
