package io.flotilla.kafka.api;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Topic;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Refuses the Produce requests of one connection whose client can know too few partitions of a
 * topic. kafkajs omits the records of a partition that its metadata lacks, and reports success for
 * them. After a retriable error it refreshes, and repeats the whole call. Confined to the event
 * loop.
 */
final class PartitionCountFence {
  /**
   * kafkajs divides a call before it waits for the earlier ones, so outdated requests follow its
   * refresh. This is the time to refuse them all, and uses three of its five retries at most.
   */
  private static final long REFUSAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int UNKNOWN = -1;

  /** The cluster's next partition ID when the client last had the counts. */
  private int knownIdLimit = UNKNOWN;

  private long refusalEndNanos = System.nanoTime();

  void recordMetadata(ClusterView view) {
    knownIdLimit = view.getNextPartitionId();
  }

  /** Other clients than kafkajs have few retries, and are refused once. */
  boolean refusesRequest(ClusterView view, Stream<String> topicNames, BooleanSupplier isKafkajs) {
    if (knownIdLimit == UNKNOWN) {
      recordMetadata(view);
    }
    if (knownIdLimit < view.getNextPartitionId()
        && topicNames.anyMatch(name -> hasUnknownPartition(view, name))) {
      recordMetadata(view);
      refusalEndNanos = System.nanoTime() + REFUSAL_NANOS;
      return true;
    }
    return System.nanoTime() - refusalEndNanos < 0 && isKafkajs.getAsBoolean();
  }

  private boolean hasUnknownPartition(ClusterView view, String topicName) {
    Topic topic = view.getTopics().get(topicName);
    return topic != null && topic.partitionIds()[topic.partitionIds().length - 1] >= knownIdLimit;
  }
}
