package io.flotilla.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** The requests that any node can answer. Each goes to a node that has just answered Metadata. */
final class ClusterOperations {
  private static final int CREATE_TOPICS_VERSION = 7;
  private static final int INIT_PRODUCER_ID_VERSION = 4;
  private static final Duration CREATE_TOPICS_WAIT = Duration.ofSeconds(15);

  /** A node closes the connection of a larger request. */
  private static final int MAX_TOPICS_PER_REQUEST = 10_000;

  private final MetadataCache metadata;
  private final OperationRunner runner;
  private final ConnectionPool connections;

  ClusterOperations(MetadataCache metadata, OperationRunner runner, ConnectionPool connections) {
    this.metadata = metadata;
    this.runner = runner;
    this.connections = connections;
  }

  CompletableFuture<List<Partition>> listPartitions(List<String> topics) {
    return runner.runOperation(
        () ->
            metadata
                .refreshTopics(topics)
                .thenApply(
                    response -> collectPartitions(topics, response, /* awaitCreation= */ false)));
  }

  CompletableFuture<List<Partition>> createTopics(List<String> topics, int partitionCount) {
    CompletableFuture<?> creation = CompletableFuture.completedFuture(null);
    for (List<String> chunk :
        topics.stream().gather(Gatherers.windowFixed(MAX_TOPICS_PER_REQUEST)).toList()) {
      creation = creation.thenCompose(_ -> runCreation(chunk, partitionCount));
    }
    return creation.thenCompose(
        _ ->
            runner.runOperation(
                () ->
                    metadata
                        .refreshTopics(topics)
                        .thenCompose(
                            response -> confirmCreation(topics, partitionCount, response))));
  }

  /** An outdated node can have listed a deleted topic, which was then not created. */
  private CompletableFuture<List<Partition>> confirmCreation(
      List<String> topics, int partitionCount, MetadataCache.Response response) {
    List<String> unknownTopics =
        topics.stream()
            .filter(topic -> response.topicErrors().get(topic) == Errors.UNKNOWN_TOPIC_OR_PARTITION)
            .limit(MAX_TOPICS_PER_REQUEST)
            .toList();
    return createAbsentTopics(response.responder(), unknownTopics, partitionCount)
        .thenApply(_ -> collectPartitions(topics, response, /* awaitCreation= */ true));
  }

  private CompletableFuture<CreateTopicsResponseData> runCreation(
      List<String> topics, int partitionCount) {
    return runner.runOperation(
        () ->
            metadata
                .refreshTopics(topics)
                .thenCompose(
                    response -> createAbsentTopics(response.responder(), topics, partitionCount)));
  }

  /** CreateTopics needs the catalog even for a topic that exists, while Metadata does not. */
  private CompletableFuture<CreateTopicsResponseData> createAbsentTopics(
      Broker broker, List<String> topics, int partitionCount) {
    var request = new CreateTopicsRequestData().setTimeoutMs((int) CREATE_TOPICS_WAIT.toMillis());
    for (String topic : topics) {
      if (metadata.findCurrentPartitions(topic) == null) {
        request
            .topics()
            .add(
                new CreateTopicsRequestData.CreatableTopic()
                    .setName(topic)
                    .setNumPartitions(partitionCount)
                    .setReplicationFactor((short) -1));
      }
    }
    if (request.topics().isEmpty()) {
      return CompletableFuture.completedFuture(new CreateTopicsResponseData());
    }
    return connections
        .sendRequest(
            broker,
            new MessageRequest<>(
                request, CREATE_TOPICS_VERSION, CreateTopicsResponseData.class, CREATE_TOPICS_WAIT))
        .thenApply(ClusterOperations::checkCreation);
  }

  CompletableFuture<InitProducerIdResponseData> allocateProducerId() {
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(null)
            .setTransactionTimeoutMs(Integer.MAX_VALUE);
    return runner.runOperation(
        () ->
            sendToAnyNode(
                    new MessageRequest<>(
                        request,
                        INIT_PRODUCER_ID_VERSION,
                        InitProducerIdResponseData.class,
                        Duration.ZERO))
                .thenApply(
                    response -> {
                      if (response.errorCode() != Errors.NONE.code()) {
                        throw TransientException.createForError(
                            Errors.forCode(response.errorCode()), "Cannot allocate a producer ID");
                      }
                      return response;
                    }));
  }

  private <T extends ApiMessage> CompletableFuture<T> sendToAnyNode(MessageRequest<T> request) {
    return metadata
        .refreshTopics(List.of())
        .thenCompose(response -> connections.sendRequest(response.responder(), request));
  }

  private static CreateTopicsResponseData checkCreation(CreateTopicsResponseData response) {
    for (CreateTopicsResponseData.CreatableTopicResult topic : response.topics()) {
      Errors error = Errors.forCode(topic.errorCode());
      if (error != Errors.NONE && error != Errors.TOPIC_ALREADY_EXISTS) {
        throw TransientException.createForError(
            error,
            "Cannot create topic '%s' (%s)"
                .formatted(
                    topic.name(),
                    Objects.requireNonNullElse(topic.errorMessage(), error.message())));
      }
    }
    return response;
  }

  private List<Partition> collectPartitions(
      List<String> topics, MetadataCache.Response response, boolean awaitCreation) {
    List<Partition> result = new ArrayList<>();
    for (String topic : topics) {
      List<Partition> partitions = metadata.findCurrentPartitions(topic);
      if (partitions == null || response.topicErrors().containsKey(topic)) {
        Errors error = response.topicErrors().getOrDefault(topic, Errors.LEADER_NOT_AVAILABLE);
        if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION && !awaitCreation) {
          throw new ClientException("Topic '%s' does not exist".formatted(topic));
        }
        throw TransientException.createForError(
            error, "No metadata for topic '%s'".formatted(topic));
      }
      result.addAll(partitions);
    }
    return result;
  }
}
