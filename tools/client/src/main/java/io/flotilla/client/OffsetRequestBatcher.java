package io.flotilla.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Keeps at most one ListOffsets request per node in flight, and merges the lookups that arrive
 * meanwhile into the next one. A node serves the requests of a connection one after the other, so
 * pipelined requests would add up their waits for a leader. A lookup never joins a request that has
 * been sent, whose result could predate it. Owned by one event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Results are handled in callbacks.
final class OffsetRequestBatcher {
  static final long LATEST_TIMESTAMP = -1;
  static final long EARLIEST_TIMESTAMP = -2;
  private static final int LIST_OFFSETS_VERSION = 6;

  /** The result has the offsets of the partitions that had no retriable error. */
  private record Batch(
      Map<Partition, Integer> leaderEpochs, CompletableFuture<Map<Partition, Long>> result) {
    Batch() {
      this(new LinkedHashMap<>(), new CompletableFuture<>());
    }
  }

  private final MetadataCache metadata;
  private final ConnectionPool connections;
  private final long timestamp;

  /** A key is present exactly while a request to that node is in flight. */
  private final Map<Broker, Batch> nextBatches = new HashMap<>();

  OffsetRequestBatcher(MetadataCache metadata, ConnectionPool connections, long timestamp) {
    this.metadata = metadata;
    this.connections = connections;
    this.timestamp = timestamp;
  }

  /** The result can lack some of the partitions, and can have those of other lookups. */
  CompletableFuture<Map<Partition, Long>> requestOffsets(
      Broker leader, Map<Partition, Integer> leaderEpochs) {
    boolean idle = !nextBatches.containsKey(leader);
    Batch batch = nextBatches.computeIfAbsent(leader, _ -> new Batch());
    batch.leaderEpochs.putAll(leaderEpochs);
    if (idle) {
      sendNextBatch(leader);
    }
    return batch.result;
  }

  private void sendNextBatch(Broker leader) {
    Batch batch = Objects.requireNonNull(nextBatches.remove(leader));
    if (batch.leaderEpochs.isEmpty()) {
      return;
    }
    nextBatches.put(leader, new Batch());
    connections
        .sendRequest(leader, createRequest(batch.leaderEpochs))
        .thenApply(this::collectOffsets)
        .whenComplete(
            (offsets, failure) -> {
              if (failure == null) {
                batch.result.complete(offsets);
                sendNextBatch(leader);
              } else {
                // The waiting lookups are retried too, because their leader has probably changed.
                Batch waiting = Objects.requireNonNull(nextBatches.remove(leader));
                waiting.result.complete(Map.of());
                batch.result.completeExceptionally(failure);
              }
            });
  }

  private MessageRequest<ListOffsetsResponseData> createRequest(
      Map<Partition, Integer> leaderEpochs) {
    Map<String, ListOffsetsRequestData.ListOffsetsTopic> topics = new HashMap<>();
    leaderEpochs.forEach(
        (partition, leaderEpoch) ->
            topics
                .computeIfAbsent(
                    partition.getTopic(),
                    topic -> new ListOffsetsRequestData.ListOffsetsTopic().setName(topic))
                .partitions()
                .add(
                    new ListOffsetsRequestData.ListOffsetsPartition()
                        .setPartitionIndex(partition.getIndex())
                        .setCurrentLeaderEpoch(leaderEpoch)
                        .setTimestamp(timestamp)));
    return new MessageRequest<>(
        new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.copyOf(topics.values())),
        LIST_OFFSETS_VERSION,
        ListOffsetsResponseData.class,
        Duration.ZERO);
  }

  private Map<Partition, Long> collectOffsets(ListOffsetsResponseData response) {
    Map<Partition, Long> offsets = new HashMap<>();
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
    return offsets;
  }
}
