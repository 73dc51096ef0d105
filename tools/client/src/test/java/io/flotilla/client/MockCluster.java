package io.flotilla.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Nodes 0, 1 and 2, which share the partitions of one topic. Node 0 is the first leader. */
final class MockCluster implements AutoCloseable {
  static final String TOPIC = "payments";

  enum ProduceFault {
    NONE,
    REFUSE,
    REFUSE_PERMANENTLY,
    REPORT_EXPIRED_PRODUCER,
    STORE_AND_TIME_OUT,
    STORE_AND_DISCONNECT
  }

  final String clusterId = Uuid.randomUuid().toString();
  final List<MockNode> nodes = new ArrayList<>();
  final List<Integer> fetchRequestSizes = new CopyOnWriteArrayList<>();
  final AtomicInteger listOffsetsRequestCount = new AtomicInteger();
  volatile Supplier<ProduceFault> produceFaults = () -> ProduceFault.NONE;
  volatile Consumer<ApiMessage> requestListener = _ -> {};
  volatile boolean fetchSessionsEnabled = true;

  /** Metadata then names the first leader with the first epoch, whatever has happened since. */
  volatile boolean metadataStale;

  /** These nodes are cut off from their peers, so they know only the first leader. */
  final Set<Integer> isolatedNodeIds = ConcurrentHashMap.newKeySet();

  /** These nodes store appends for the partitions of other leaders. */
  final Set<Integer> forwardingNodeIds = ConcurrentHashMap.newKeySet();

  /** Their acknowledgments then name the leader. */
  volatile boolean hintingInAcknowledgments;

  private final List<MockPartition> partitions = new ArrayList<>();
  private long nextProducerId;
  private int sessionId = 1;
  private Uuid topicId = Uuid.randomUuid();

  MockCluster() throws IOException {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      nodes.add(new MockNode(nodeId, this));
    }
  }

  String getBootstrapServers() {
    return nodes.stream()
        .map(node -> "127.0.0.1:" + node.getPort())
        .collect(Collectors.joining(","));
  }

  synchronized void moveLeaders(int leaderId) {
    for (int index = 0; index < partitions.size(); index++) {
      moveLeader(index, leaderId);
    }
  }

  synchronized void moveLeader(int partitionIndex, int leaderId) {
    partitions.get(partitionIndex).leaderId = leaderId;
    partitions.get(partitionIndex).leaderEpoch++;
  }

  /** Replaces the topic with one that has another ID, and equal leaders and end offsets. */
  synchronized void recreateTopic() {
    topicId = Uuid.randomUuid();
    sessionId++;
  }

  /** Runs {@code changes} between two requests. */
  synchronized void runAtomically(Runnable changes) {
    changes.run();
  }

  synchronized void deletePartitionsFrom(int partitionIndex) {
    partitions.subList(partitionIndex, partitions.size()).clear();
  }

  synchronized MockPartition getPartition(int partitionIndex) {
    return partitions.get(partitionIndex);
  }

  synchronized List<String> listValues(int partitionIndex) {
    return partitions.get(partitionIndex).listValues();
  }

  synchronized List<RecordBatch> listBatches(int partitionIndex) {
    return List.copyOf(partitions.get(partitionIndex).batches);
  }

  synchronized ApiMessage handleRequest(
      int nodeId, ApiMessage message, Map<Integer, Long> fetchSession)
      throws IOException, InterruptedException {
    requestListener.accept(message);
    return switch (message) {
      case MetadataRequestData request ->
          handleMetadata(request, metadataStale || isolatedNodeIds.contains(nodeId));
      case InitProducerIdRequestData _ ->
          new InitProducerIdResponseData().setProducerId(nextProducerId++);
      case CreateTopicsRequestData request ->
          handleCreateTopics(request.topics().iterator().next());
      case ProduceRequestData request ->
          handleProduce(nodeId, request.topicData().iterator().next().partitionData().getFirst());
      case ListOffsetsRequestData request -> handleListOffsets(nodeId, request.topics().getFirst());
      case FetchRequestData request -> handleFetch(nodeId, request, fetchSession);
      default -> throw new AssertionError("Unexpected request: " + message);
    };
  }

  @Override
  public void close() throws IOException {
    for (MockNode node : nodes) {
      node.close();
    }
  }

  private ApiMessage handleMetadata(MetadataRequestData request, boolean stale) {
    var response = new MetadataResponseData().setClusterId(clusterId);
    for (int nodeId = 0; nodeId < nodes.size(); nodeId++) {
      response
          .brokers()
          .add(
              new MetadataResponseData.MetadataResponseBroker()
                  .setNodeId(nodeId)
                  .setHost("127.0.0.1")
                  .setRack(nodes.get(nodeId).zone)
                  .setPort(nodes.get(nodeId).getPort()));
    }
    for (var requested : request.topics()) {
      var topic = new MetadataResponseData.MetadataResponseTopic().setName(requested.name());
      response.topics().add(topic);
      if (!requested.name().equals(TOPIC) || partitions.isEmpty()) {
        topic.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        continue;
      }
      topic.setTopicId(topicId);
      for (MockPartition partition : partitions) {
        topic
            .partitions()
            .add(
                new MetadataResponseData.MetadataResponsePartition()
                    .setPartitionIndex(topic.partitions().size())
                    .setLeaderId(stale ? 0 : partition.leaderId)
                    .setLeaderEpoch(stale ? 1 : partition.leaderEpoch));
      }
    }
    return response;
  }

  private ApiMessage handleCreateTopics(CreateTopicsRequestData.CreatableTopic topic) {
    Errors error =
        !topic.name().equals(TOPIC)
            ? Errors.INVALID_TOPIC_EXCEPTION
            : partitions.isEmpty() ? Errors.NONE : Errors.TOPIC_ALREADY_EXISTS;
    while (error == Errors.NONE && partitions.size() < topic.numPartitions()) {
      partitions.add(new MockPartition());
    }
    var response = new CreateTopicsResponseData();
    response
        .topics()
        .add(
            new CreateTopicsResponseData.CreatableTopicResult()
                .setName(topic.name())
                .setErrorCode(error.code()));
    return response;
  }

  private ApiMessage handleProduce(int nodeId, ProduceRequestData.PartitionProduceData data)
      throws IOException {
    MockPartition partition = partitions.get(data.index());
    var result = new ProduceResponseData.PartitionProduceResponse();
    if (isolatedNodeIds.contains(nodeId)) {
      result.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
    } else if (partition.leaderId != nodeId && !forwardingNodeIds.contains(nodeId)) {
      result
          .setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
          .currentLeader()
          .setLeaderId(partition.leaderId)
          .setLeaderEpoch(partition.leaderEpoch);
    } else {
      var records = (MemoryRecords) data.records();
      result =
          switch (produceFaults.get()) {
            case NONE -> partition.appendBatch(records);
            case REFUSE -> result.setErrorCode(Errors.NOT_ENOUGH_REPLICAS.code());
            case REFUSE_PERMANENTLY -> result.setErrorCode(Errors.MESSAGE_TOO_LARGE.code());
            case REPORT_EXPIRED_PRODUCER -> result.setErrorCode(Errors.UNKNOWN_PRODUCER_ID.code());
            case STORE_AND_TIME_OUT ->
                partition.appendBatch(records).setErrorCode(Errors.REQUEST_TIMED_OUT.code());
            case STORE_AND_DISCONNECT ->
                throw new IOException("Disconnected after " + partition.appendBatch(records));
          };
      if (hintingInAcknowledgments && partition.leaderId != nodeId) {
        result
            .currentLeader()
            .setLeaderId(partition.leaderId)
            .setLeaderEpoch(partition.leaderEpoch);
      }
    }
    var response = new ProduceResponseData();
    response
        .responses()
        .add(
            new ProduceResponseData.TopicProduceResponse()
                .setName(TOPIC)
                .setPartitionResponses(List.of(result.setIndex(data.index()))));
    return response;
  }

  private ApiMessage handleListOffsets(
      int nodeId, ListOffsetsRequestData.ListOffsetsTopic requested) {
    listOffsetsRequestCount.incrementAndGet();
    var topic = new ListOffsetsResponseData.ListOffsetsTopicResponse().setName(TOPIC);
    for (var query : requested.partitions()) {
      MockPartition partition = partitions.get(query.partitionIndex());
      topic
          .partitions()
          .add(
              new ListOffsetsResponseData.ListOffsetsPartitionResponse()
                  .setPartitionIndex(query.partitionIndex())
                  .setOffset(query.timestamp() == -1 ? partition.endOffset : 0)
                  .setErrorCode(
                      partition.leaderId == nodeId ? 0 : Errors.NOT_LEADER_OR_FOLLOWER.code()));
    }
    return new ListOffsetsResponseData().setTopics(List.of(topic));
  }

  @SuppressWarnings("WaitNotInLoop") // The wait only slows down the polling.
  private ApiMessage handleFetch(int nodeId, FetchRequestData request, Map<Integer, Long> session)
      throws InterruptedException {
    wait(1);
    for (var requested : request.topics()) {
      if (requested.topic().isEmpty() && !requested.topicId().equals(topicId)) {
        return createUnknownTopicResponse(requested);
      }
    }
    if (request.sessionEpoch() == 0) {
      session.clear();
    } else if (request.sessionEpoch() > 0 && request.sessionId() != sessionId) {
      return new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    }
    request
        .topics()
        .forEach(
            topic ->
                topic
                    .partitions()
                    .forEach(query -> session.put(query.partition(), query.fetchOffset())));
    request.forgottenTopicsData().forEach(topic -> topic.partitions().forEach(session::remove));
    fetchRequestSizes.add(
        request.topics().stream().mapToInt(topic -> topic.partitions().size()).sum());
    var topic = new FetchResponseData.FetchableTopicResponse().setTopic(TOPIC).setTopicId(topicId);
    session.forEach(
        (index, offset) -> {
          MockPartition partition = partitions.get(index);
          var data =
              new FetchResponseData.PartitionData()
                  .setPartitionIndex(index)
                  .setLogStartOffset(partition.startOffset)
                  .setRecords(MemoryRecords.EMPTY);
          if (partition.leaderId != nodeId) {
            data.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
                .currentLeader()
                .setLeaderId(partition.leaderId)
                .setLeaderEpoch(partition.leaderEpoch);
          } else if (offset > partition.endOffset || offset < partition.startOffset) {
            data.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
          } else {
            data.setRecords(partition.readBatch(offset));
          }
          topic.partitions().add(data);
        });
    return new FetchResponseData()
        .setSessionId(fetchSessionsEnabled ? sessionId : 0)
        .setResponses(List.of(topic));
  }

  private static ApiMessage createUnknownTopicResponse(FetchRequestData.FetchTopic requested) {
    var topic = new FetchResponseData.FetchableTopicResponse().setTopicId(requested.topicId());
    for (var query : requested.partitions()) {
      topic
          .partitions()
          .add(
              new FetchResponseData.PartitionData()
                  .setPartitionIndex(query.partition())
                  .setErrorCode(Errors.UNKNOWN_TOPIC_ID.code()));
    }
    return new FetchResponseData().setResponses(List.of(topic));
  }
}
