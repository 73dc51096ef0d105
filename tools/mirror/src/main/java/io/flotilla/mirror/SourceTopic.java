package io.flotilla.mirror;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * A topic as the source's metadata shows it.
 *
 * @param topicId zero before Kafka 2.8
 * @param importId identifies the topic in the target's catalog
 * @param leadersByIndex the partitions that have a leader
 */
record SourceTopic(
    String name,
    Uuid topicId,
    UUID importId,
    int partitionCount,
    Map<Integer, Leader> leadersByIndex) {
  record Leader(Node node, Optional<Integer> leaderEpoch) {}

  /** Returns the existing topics by name, without internal ones. */
  static Map<String, SourceTopic> parseTopics(MetadataResponse response) throws IOException {
    Map<String, SourceTopic> topics = new TreeMap<>();
    for (MetadataResponse.TopicMetadata topic : response.topicMetadata()) {
      if (topic.isInternal() || topic.error() == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
        continue;
      }
      if (topic.error() != Errors.NONE) {
        throw SourceCluster.convertFailure(
            "describe topic '%s'".formatted(topic.topic()), topic.error().exception());
      }
      Map<Integer, Leader> leaders = new HashMap<>();
      for (MetadataResponse.PartitionMetadata partition : topic.partitionMetadata()) {
        partition
            .leaderId
            .map(response.brokersById()::get)
            .ifPresent(
                node ->
                    leaders.put(partition.partition(), new Leader(node, partition.leaderEpoch)));
      }
      Uuid topicId = topic.topicId();
      UUID importId =
          topicId.equals(Uuid.ZERO_UUID)
              ? UUID.nameUUIDFromBytes(
                  (response.clusterId() + "/" + topic.topic()).getBytes(StandardCharsets.UTF_8))
              : new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
      topics.put(
          topic.topic(),
          new SourceTopic(
              topic.topic(), topicId, importId, topic.partitionMetadata().size(), leaders));
    }
    return topics;
  }
}
