package io.flotilla.mirror;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * A topic as the source's metadata shows it.
 *
 * @param topicId zero before Kafka 2.8
 * @param importId identifies the topic in the target's catalog
 * @param leaders by partition index
 */
record SourceTopic(String name, Uuid topicId, UUID importId, List<Leader> leaders) {
  /** {@code node} is null if the partition has no leader in that epoch. */
  record Leader(@Nullable SourceNode node, Optional<Integer> leaderEpoch) {
    static final Leader NONE = new Leader(null, Optional.empty());

    /** In one epoch, a node that knows a leader is ahead of one that does not. */
    boolean isOlderThan(Leader other) {
      int order = Integer.compare(leaderEpoch.orElse(-1), other.leaderEpoch.orElse(-1));
      return order < 0 || (order == 0 && node == null);
    }
  }

  static SourceTopic parseTopic(MetadataResponse response, MetadataResponse.TopicMetadata topic) {
    List<Leader> leaders =
        new ArrayList<>(Collections.nCopies(topic.partitionMetadata().size(), Leader.NONE));
    for (MetadataResponse.PartitionMetadata partition : topic.partitionMetadata()) {
      leaders.set(
          partition.partition(),
          new Leader(
              partition
                  .leaderId
                  .map(response.brokersById()::get)
                  .map(node -> new SourceNode(node.host(), node.port()))
                  .orElse(null),
              partition.leaderEpoch));
    }
    Uuid topicId = topic.topicId();
    UUID importId =
        topicId.equals(Uuid.ZERO_UUID)
            ? UUID.nameUUIDFromBytes(
                (response.clusterId() + "/" + topic.topic()).getBytes(StandardCharsets.UTF_8))
            : new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
    return new SourceTopic(topic.topic(), topicId, importId, leaders);
  }

  int getPartitionCount() {
    return leaders.size();
  }

  Leader getLeader(int index) {
    return index < leaders.size() ? leaders.get(index) : Leader.NONE;
  }

  /** Returns the partitions of both descriptions of this topic, with their latest leaders. */
  SourceTopic mergeTopic(SourceTopic other) {
    List<Leader> merged = new ArrayList<>();
    for (int index = 0; index < Math.max(leaders.size(), other.leaders.size()); index++) {
      Leader leader = getLeader(index);
      merged.add(leader.isOlderThan(other.getLeader(index)) ? other.getLeader(index) : leader);
    }
    return new SourceTopic(name, topicId, importId, merged);
  }
}
