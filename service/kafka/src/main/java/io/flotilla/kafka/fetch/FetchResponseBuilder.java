package io.flotilla.kafka.fetch;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.ClusterView.Broker;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.kafka.api.Brokers;
import io.flotilla.kafka.api.ErrorMapping;
import io.flotilla.kafka.api.TopicLookup;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.NodeEndpoint;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Collects the partitions of one Fetch response by topic. */
final class FetchResponseBuilder {
  /** kafka-python 2.0 uses version 4, and raises an IndexError for a batch without records. */
  private static final short FIRST_VERSION_WITH_EMPTY_BATCH = 5;

  private static final int FIRST_VERSION_WITH_OFFSET_NOT_AVAILABLE = 11;
  private static final int FIRST_VERSION_WITH_LEADER_HINT = 12;
  private static final int FIRST_VERSION_WITH_ENDPOINTS = 16;

  /** A request names topics by name or by ID, depending on its version. */
  private record TopicKey(String name, Uuid topicId) {}

  private final short version;
  private final FetchResponseData response = new FetchResponseData();
  private final Map<TopicKey, FetchableTopicResponse> topics = new HashMap<>();
  private long batchBytes;

  FetchResponseBuilder(short version) {
    this.version = version;
  }

  boolean isEmpty() {
    return topics.isEmpty();
  }

  long getBatchBytes() {
    return batchBytes;
  }

  FetchResponseData build(int sessionId) {
    return response.setSessionId(sessionId);
  }

  void addMissingPartition(FetchRequestData.FetchTopic topic, int partitionIndex, Errors error) {
    var _ = addPartition(new TopicKey(topic.topic(), topic.topicId()), partitionIndex, error);
  }

  /** A gap at the end of the log is an empty batch. Without it, a consumer waits in the gap. */
  private boolean canRead(byte[] batches) {
    return version >= FIRST_VERSION_WITH_EMPTY_BATCH
        || batches.length == 0
        || RecordBatches.getRecordCount(batches, 0) > 0;
  }

  void addResult(
      FetchSession.Partition partition, LogReader.PartitionData result, ClusterView view) {
    Errors error =
        ErrorMapping.mapReadError(
            result.error(), version >= FIRST_VERSION_WITH_OFFSET_NOT_AVAILABLE);
    Topic topic = partition.topic();
    FetchResponseData.PartitionData data =
        addPartition(
            new TopicKey(topic.name(), TopicLookup.convertTopicId(topic.topicId())),
            partition.index(),
            error);
    if (error == Errors.NONE || error == Errors.OFFSET_OUT_OF_RANGE) {
      data.setHighWatermark(result.endOffset())
          .setLastStableOffset(result.endOffset())
          .setLogStartOffset(result.startOffset());
    }
    if (error == Errors.NONE && canRead(result.batches())) {
      data.setRecords(MemoryRecords.readableRecords(ByteBuffer.wrap(result.batches())));
      batchBytes += result.batches().length;
    }
    Route route = result.route();
    if (route != null
        && (error == Errors.NOT_LEADER_OR_FOLLOWER || error == Errors.FENCED_LEADER_EPOCH)) {
      addLeaderHint(data, route, view);
    }
  }

  private FetchResponseData.PartitionData addPartition(
      TopicKey key, int partitionIndex, Errors error) {
    FetchableTopicResponse topic = topics.get(key);
    if (topic == null) {
      topic = new FetchableTopicResponse().setTopic(key.name()).setTopicId(key.topicId());
      topics.put(key, topic);
      response.responses().add(topic);
    }
    var data =
        new FetchResponseData.PartitionData()
            .setPartitionIndex(partitionIndex)
            .setErrorCode(error.code())
            .setHighWatermark(-1)
            .setRecords(MemoryRecords.EMPTY);
    topic.partitions().add(data);
    return data;
  }

  private void addLeaderHint(FetchResponseData.PartitionData data, Route route, ClusterView view) {
    if (version >= FIRST_VERSION_WITH_LEADER_HINT) {
      data.currentLeader().setLeaderId(route.leaderNodeId()).setLeaderEpoch(route.leaderEpoch());
    }
    Broker leader = Brokers.findBroker(view, route.leaderNodeId());
    if (version >= FIRST_VERSION_WITH_ENDPOINTS
        && leader != null
        && response.nodeEndpoints().find(leader.nodeId()) == null) {
      response
          .nodeEndpoints()
          .add(
              new NodeEndpoint()
                  .setNodeId(leader.nodeId())
                  .setHost(leader.host())
                  .setPort(leader.port())
                  .setRack(Brokers.getRack(leader)));
    }
  }
}
