package io.flotilla.mirror;

import io.flotilla.common.backup.BackupRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Single attempts at the logs of the source, each in a leader epoch. */
record SourceLogs(SourceConnection connection, ProblemLog problems) {
  static final int MAX_PARTITION_BYTES = 2 * BackupRequest.MAX_BATCH_BYTES;

  private static final int MAX_FETCH_BYTES = 2 * MAX_PARTITION_BYTES;
  private static final int MAX_WAIT_MILLIS = 100;
  private static final short LAST_VERSION_WITH_TOPIC_NAMES = 12;

  /** Repeats a fetch that a quota has refused, after the delay that the source has asked for. */
  Map<TopicPartition, FetchResponseData.PartitionData> fetchBatches(
      SourceNode node,
      Map<TopicPartition, FetchRequest.PartitionData> positions,
      boolean waitsForRecords)
      throws IOException, InterruptedException {
    Map<Uuid, String> topicNames = new HashMap<>();
    positions.forEach((partition, position) -> topicNames.put(position.topicId, partition.topic()));
    short maxVersion =
        topicNames.containsKey(Uuid.ZERO_UUID)
            ? LAST_VERSION_WITH_TOPIC_NAMES
            : ApiKeys.FETCH.latestVersion();
    FetchRequest.Builder request =
        FetchRequest.Builder.forConsumer(
                maxVersion, waitsForRecords ? MAX_WAIT_MILLIS : 0, /* minBytes= */ 1, positions)
            .isolationLevel(IsolationLevel.READ_COMMITTED)
            .setMaxBytes(MAX_FETCH_BYTES);
    var response = (FetchResponse) connection.callNode(node, request);
    while (response.throttleTimeMs() > 0 && response.data().responses().isEmpty()) {
      problems.recordProblem(
          "a quota at %s of the source delays the mirror by %d ms"
              .formatted(node, response.throttleTimeMs()));
      response = (FetchResponse) connection.callNode(node, request);
    }
    if (response.error() != Errors.NONE) {
      throw SourceCluster.convertFailure("fetch", response.error().exception());
    }
    Map<TopicPartition, FetchResponseData.PartitionData> results = new HashMap<>();
    for (FetchResponseData.FetchableTopicResponse topic : response.data().responses()) {
      String name = topic.topic().isEmpty() ? topicNames.get(topic.topicId()) : topic.topic();
      topic
          .partitions()
          .forEach(data -> results.put(new TopicPartition(name, data.partitionIndex()), data));
    }
    return results;
  }

  /** Omits the partitions that are unavailable. */
  Map<MirroredPartition, Long> readStartOffsets(Collection<MirroredPartition> partitions)
      throws InterruptedException {
    return readOffsets(partitions, ListOffsetsRequest.EARLIEST_TIMESTAMP);
  }

  /**
   * Omits the partitions that are unavailable. The offsets include open transactions, whose commit
   * can be acknowledged already. A fetch is no substitute: a new leader of Kafka answers it with a
   * high watermark that can be below its predecessor's.
   */
  Map<MirroredPartition, Long> readEndOffsets(Collection<MirroredPartition> partitions)
      throws InterruptedException {
    return readOffsets(partitions, ListOffsetsRequest.LATEST_TIMESTAMP);
  }

  private Map<MirroredPartition, Long> readOffsets(
      Collection<MirroredPartition> partitions, long timestamp) throws InterruptedException {
    Map<TopicPartition, MirroredPartition> partitionsBySource = new HashMap<>();
    Map<SourceNode, Map<String, List<ListOffsetsPartition>>> lookups = new HashMap<>();
    for (MirroredPartition partition : partitions) {
      SourceTopic.Leader leader = partition.getLeader();
      TopicPartition name = partition.getSourcePartition();
      if (leader.node() == null) {
        problems.recordProblem(partition.describeMissingLeader());
        continue;
      }
      partitionsBySource.put(name, partition);
      lookups
          .computeIfAbsent(leader.node(), _ -> new HashMap<>())
          .computeIfAbsent(name.topic(), _ -> new ArrayList<>())
          .add(
              new ListOffsetsPartition()
                  .setPartitionIndex(name.partition())
                  .setCurrentLeaderEpoch(
                      leader.leaderEpoch().orElse(RecordBatch.NO_PARTITION_LEADER_EPOCH))
                  .setTimestamp(timestamp));
    }
    SourceConnection.Replies replies =
        connection.callNodes(
            lookups.entrySet().stream()
                .collect(
                    Collectors.toMap(Map.Entry::getKey, entry -> createLookup(entry.getValue()))));
    replies
        .failures()
        .keySet()
        .forEach(node -> problems.recordProblem(replies.convertFailure(node)));
    Map<MirroredPartition, Long> offsets = new HashMap<>();
    for (var response : replies.responses().values()) {
      for (var topic : ((ListOffsetsResponse) response).topics()) {
        for (var result : topic.partitions()) {
          MirroredPartition partition =
              partitionsBySource.get(new TopicPartition(topic.name(), result.partitionIndex()));
          if (partition != null && result.errorCode() == Errors.NONE.code()) {
            offsets.put(partition, result.offset());
          } else if (partition != null) {
            problems.recordReadError(partition, Errors.forCode(result.errorCode()));
          }
        }
      }
    }
    return offsets;
  }

  private static ListOffsetsRequest.Builder createLookup(
      Map<String, List<ListOffsetsPartition>> partitionsByTopic) {
    return ListOffsetsRequest.Builder.forConsumer(
            /* requireTimestamp= */ true, IsolationLevel.READ_UNCOMMITTED)
        .setTargetTimes(
            partitionsByTopic.entrySet().stream()
                .map(
                    entry ->
                        new ListOffsetsTopic()
                            .setName(entry.getKey())
                            .setPartitions(entry.getValue()))
                .toList());
  }
}
