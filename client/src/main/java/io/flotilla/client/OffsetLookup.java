package io.flotilla.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;

/** One ListOffsets lookup over many partitions. Each attempt asks only for the missing offsets. */
final class OffsetLookup {
  static final long LATEST_TIMESTAMP = -1;
  static final long EARLIEST_TIMESTAMP = -2;
  private static final int LIST_OFFSETS_VERSION = 6;

  private final MetadataCache metadata;
  private final ConnectionPool connections;
  private final List<Partition> partitions;
  private final long timestamp;
  private final Map<Partition, Long> offsets = new HashMap<>();

  OffsetLookup(
      MetadataCache metadata,
      ConnectionPool connections,
      List<Partition> partitions,
      long timestamp) {
    this.metadata = metadata;
    this.connections = connections;
    this.partitions = List.copyOf(partitions);
    this.timestamp = timestamp;
  }

  CompletableFuture<long[]> runAttempt() {
    Map<Broker, Map<String, ListOffsetsRequestData.ListOffsetsTopic>> topicsByLeader =
        new HashMap<>();
    for (Partition partition : new LinkedHashSet<>(partitions)) {
      Partition.Route route = partition.getRoute();
      if (route != null && !offsets.containsKey(partition)) {
        topicsByLeader
            .computeIfAbsent(route.leader(), _ -> new HashMap<>())
            .computeIfAbsent(
                partition.getTopic(),
                topic -> new ListOffsetsRequestData.ListOffsetsTopic().setName(topic))
            .partitions()
            .add(
                new ListOffsetsRequestData.ListOffsetsPartition()
                    .setPartitionIndex(partition.getIndex())
                    .setCurrentLeaderEpoch(route.leaderEpoch())
                    .setTimestamp(timestamp));
      }
    }
    List<CompletableFuture<?>> responses = new ArrayList<>();
    topicsByLeader.forEach(
        (leader, topics) -> {
          var request =
              new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.copyOf(topics.values()));
          responses.add(
              connections
                  .sendRequest(
                      leader,
                      new MessageRequest<>(
                          request,
                          LIST_OFFSETS_VERSION,
                          ListOffsetsResponseData.class,
                          Duration.ZERO))
                  .thenAccept(this::applyResponse));
        });
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> partitions.stream().mapToLong(this::getOffset).toArray())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                metadata.requestRefresh();
              }
            });
  }

  private long getOffset(Partition partition) {
    Long offset = offsets.get(partition);
    if (offset == null) {
      throw new TransientException("No leader answered for partition " + partition);
    }
    return offset;
  }

  private void applyResponse(ListOffsetsResponseData response) {
    for (ListOffsetsResponseData.ListOffsetsTopicResponse topic : response.topics()) {
      List<Partition> topicPartitions =
          Objects.requireNonNull(metadata.getPartitions(topic.name()));
      for (ListOffsetsResponseData.ListOffsetsPartitionResponse result : topic.partitions()) {
        Partition partition = topicPartitions.get(result.partitionIndex());
        Errors error = Errors.forCode(result.errorCode());
        if (error == Errors.NONE) {
          offsets.put(partition, result.offset());
        } else if (!TransientException.isRetriable(error)) {
          throw TransientException.createForError(error, "Cannot list offsets of " + partition);
        }
      }
    }
  }
}
