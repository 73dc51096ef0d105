package io.flotilla.kafka;

import io.flotilla.common.log.Topic;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Builds request bodies. */
final class TestRequests {
  private TestRequests() {}

  static ProduceRequestData createProduce(String topic, int partitionIndex, byte[] batch) {
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(120_000);
    addBatch(request, topic, partitionIndex, batch);
    return request;
  }

  static void addBatch(ProduceRequestData request, String topic, int partitionIndex, byte[] batch) {
    TopicProduceData topicData = request.topicData().find(topic, Uuid.ZERO_UUID);
    if (topicData == null) {
      topicData = new TopicProduceData().setName(topic);
      request.topicData().add(topicData);
    }
    topicData
        .partitionData()
        .add(
            new PartitionProduceData()
                .setIndex(partitionIndex)
                .setRecords(MemoryRecords.readableRecords(ByteBuffer.wrap(batch))));
  }

  /** Returns a sessionless request that does not wait. */
  static FetchRequestData createFetch(Topic topic, long offset, int... partitionIndexes) {
    var fetchTopic = new FetchTopic().setTopic(topic.name()).setTopicId(getTopicId(topic));
    for (int partitionIndex : partitionIndexes) {
      fetchTopic
          .partitions()
          .add(
              new FetchPartition()
                  .setPartition(partitionIndex)
                  .setFetchOffset(offset)
                  .setPartitionMaxBytes(Integer.MAX_VALUE));
    }
    return new FetchRequestData()
        .setMinBytes(1)
        .setTopics(partitionIndexes.length == 0 ? List.of() : List.of(fetchTopic));
  }

  static MetadataRequestData createMetadata(String... topicNames) {
    return new MetadataRequestData()
        .setTopics(
            Arrays.stream(topicNames)
                .map(name -> new MetadataRequestTopic().setName(name))
                .toList());
  }

  static ListOffsetsRequestData createListOffsets(String topic, long timestamp) {
    var partition = new ListOffsetsPartition().setTimestamp(timestamp);
    return new ListOffsetsRequestData()
        .setTopics(
            List.of(new ListOffsetsTopic().setName(topic).setPartitions(List.of(partition))));
  }

  static Uuid getTopicId(Topic topic) {
    return new Uuid(
        topic.topicId().getMostSignificantBits(), topic.topicId().getLeastSignificantBits());
  }
}
