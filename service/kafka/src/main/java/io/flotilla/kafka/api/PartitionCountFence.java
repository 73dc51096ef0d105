package io.flotilla.kafka.api;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Topic;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the Produce requests of one connection whose client can know too few partitions of a
 * topic. kafkajs omits the records of a partition that its metadata lacks, and reports success for
 * them. After a retriable error it refreshes, and repeats the whole call. Confined to the event
 * loop.
 */
final class PartitionCountFence {
  /**
   * kafkajs divides a call before it waits for the earlier ones, so outdated requests follow its
   * refresh. A refusal for this time uses three of its five retries at most.
   */
  private static final long MIN_REFUSAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A refusal for this time leaves kafkajs its last retry. */
  private static final long MAX_REFUSAL_NANOS = Duration.ofSeconds(4).toNanos();

  /** After such a pause, no call waits in the client. */
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(200).toNanos();

  /** The timeout of the lock for which the calls of an idempotent producer wait. */
  private static final long MAX_BACKLOG_NANOS = Duration.ofMillis(0xffff).toNanos();

  /** A client with thousands of waiting calls can stall for longer than the shorter pause. */
  private static final long MIN_BACKLOG_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int UNKNOWN = -1;

  /** The cluster's next partition ID when the client last had the counts. */
  private int knownIdLimit = UNKNOWN;

  /** The {@link #knownIdLimit} with which waiting calls can have been divided, if it was lower. */
  private int waitingIdLimit = UNKNOWN;

  private boolean refusing;
  private long startNanos;
  private long lastRefusalNanos;

  /** Of the latest refusal, if the producer is idempotent. */
  private @Nullable RetryDetector retries;

  void recordMetadata(ClusterView view, long nowNanos) {
    if (knownIdLimit < view.getNextPartitionId() && !canHaveWaitingCalls(nowNanos)) {
      waitingIdLimit = knownIdLimit;
      refusing = false;
      startNanos = nowNanos;
    }
    knownIdLimit = view.getNextPartitionId();
  }

  /** Other clients than kafkajs have few retries, and are refused once. */
  boolean refusesRequest(
      ClusterView view,
      byte[] batch,
      Supplier<Stream<TopicPartition>> partitions,
      BooleanSupplier isKafkajs,
      long nowNanos) {
    if (knownIdLimit == UNKNOWN) {
      recordMetadata(view, nowNanos);
    }
    if (knownIdLimit < view.getNextPartitionId()
        && partitions.get().anyMatch(partition -> findLastId(view, partition) >= knownIdLimit)) {
      recordMetadata(view, nowNanos);
      return startRefusal(batch, nowNanos);
    }
    if (!canHaveWaitingCalls(nowNanos) || !isKafkajs.getAsBoolean()) {
      return false;
    }
    if (refusing && retries != null && isIdempotent(batch)) {
      retries.recordBatch(batch, nowNanos);
    }
    if (refusing && nowNanos - startNanos < MIN_REFUSAL_NANOS) {
      lastRefusalNanos = nowNanos;
      return true;
    }
    // Calls leave the client in order, so none behind one with a new partition is outdated.
    if (partitions.get().anyMatch(partition -> isAdded(view, partition))
        || (refusing
            && nowNanos - lastRefusalNanos >= MIN_PAUSE_NANOS
            && !canHaveBacklog(nowNanos))) {
      waitingIdLimit = UNKNOWN;
      return false;
    }
    lastRefusalNanos = nowNanos;
    return partitions.get().anyMatch(partition -> isExtended(view, partition))
        && (refusing || startRefusal(batch, nowNanos));
  }

  private boolean canHaveWaitingCalls(long nowNanos) {
    return waitingIdLimit != UNKNOWN
        && (nowNanos - startNanos < MAX_REFUSAL_NANOS || canHaveBacklog(nowNanos));
  }

  /** A retry follows a refresh, and queues behind all calls that were divided before that. */
  private boolean canHaveBacklog(long nowNanos) {
    return refusing
        && retries != null
        && nowNanos - startNanos < MAX_BACKLOG_NANOS
        && nowNanos - lastRefusalNanos < MIN_BACKLOG_PAUSE_NANOS
        && !retries.hasSeenRetry();
  }

  private static boolean isIdempotent(byte[] batch) {
    return batch.length >= RecordBatches.HEADER_BYTES
        && RecordBatches.getProducerId(batch, 0) != RecordBatches.NO_PRODUCER_ID;
  }

  private boolean startRefusal(byte[] batch, long nowNanos) {
    retries = null;
    if (isIdempotent(batch)) {
      retries = new RetryDetector();
      retries.recordBatch(batch, nowNanos);
    }
    refusing = true;
    startNanos = nowNanos;
    lastRefusalNanos = nowNanos;
    return true;
  }

  private boolean isExtended(ClusterView view, TopicPartition partition) {
    return findId(view, partition.topic(), 0) < waitingIdLimit
        && findLastId(view, partition) >= waitingIdLimit;
  }

  private boolean isAdded(ClusterView view, TopicPartition partition) {
    return isExtended(view, partition)
        && findId(view, partition.topic(), partition.partition()) >= waitingIdLimit;
  }

  private static int findId(ClusterView view, String topicName, int index) {
    Topic topic = view.getTopics().get(topicName);
    return topic == null || index < 0 || index >= topic.partitionIds().length
        ? UNKNOWN
        : topic.partitionIds()[index];
  }

  private static int findLastId(ClusterView view, TopicPartition partition) {
    Topic topic = view.getTopics().get(partition.topic());
    return topic == null ? UNKNOWN : topic.partitionIds()[topic.partitionIds().length - 1];
  }
}
