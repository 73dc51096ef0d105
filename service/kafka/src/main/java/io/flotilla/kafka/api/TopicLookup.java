package io.flotilla.kafka.api;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Topic;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names in one request against one view.
 *
 * @param confirmed whether the catalog confirmed the view's topics after the request arrived. Only
 *     then may a client be told that a topic does not exist, which makes it fail its records.
 */
public record TopicLookup(ClusterView view, boolean confirmed) {
  public static final int NO_PARTITION = -1;

  public @Nullable Topic findTopic(String name) {
    return view.getTopics().get(name);
  }

  public @Nullable Topic findTopic(Uuid topicId) {
    return view.findTopic(convertTopicId(topicId));
  }

  public static int findPartitionId(@Nullable Topic topic, int partitionIndex) {
    return topic != null && partitionIndex >= 0 && partitionIndex < topic.partitionIds().length
        ? topic.partitionIds()[partitionIndex]
        : NO_PARTITION;
  }

  /** Returns the error for a partition that was not found, in Produce and in the read APIs. */
  public Errors getMissingPartitionError() {
    return confirmed ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.NOT_LEADER_OR_FOLLOWER;
  }

  /** No topic can have an invalid name, so the catalog need not be asked about one. */
  public static boolean isValidName(String name) {
    return org.apache.kafka.common.internals.Topic.isValid(name);
  }

  public static UUID convertTopicId(Uuid topicId) {
    return new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
  }

  public static Uuid convertTopicId(UUID topicId) {
    return new Uuid(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
  }
}
