package io.flotilla.kafka.admin;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.RequestSender;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.api.TopicLookup;
import io.flotilla.kafka.api.TopicResolver;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * CreateTopics. The replication factor is a property of the cluster, so a lower one has no effect.
 * A higher one is refused, like everything else that cannot be honoured.
 */
public final class CreateTopicsHandler implements ApiHandler {
  private static final int SERVER_DEFAULT = -1;
  private static final int DEFAULT_PARTITION_COUNT = 1;

  private record Refusal(Errors error, String message) {
    /** Scripts create a topic unless it exists, so its existence takes precedence over these. */
    boolean concernsOnlyNewTopic() {
      return error == Errors.INVALID_CONFIG
          || error == Errors.INVALID_REPLICATION_FACTOR
          || error == Errors.INVALID_REPLICA_ASSIGNMENT;
    }
  }

  private final Backend backend;
  private final TopicResolver topicResolver;

  public CreateTopicsHandler(Backend backend, TopicResolver topicResolver) {
    this.backend = backend;
    this.topicResolver = topicResolver;
  }

  @Override
  public void handleRequest(Request request) {
    CreateTopicsRequestData body = request.parseBody(CreateTopicsRequestData::new);
    Map<String, List<CreatableTopic>> topicsByName =
        body.topics().stream()
            .collect(
                Collectors.groupingBy(
                    CreatableTopic::name, LinkedHashMap::new, Collectors.toList()));
    Map<String, Refusal> refusals = new LinkedHashMap<>();
    List<TopicService.NewTopic> newTopics = new ArrayList<>();
    topicsByName.forEach(
        (name, entries) -> {
          var configs = new TopicConfigs(backend.getView());
          entries
              .getFirst()
              .configs()
              .forEach(config -> configs.setValue(config.name(), config.value()));
          Refusal refusal =
              request.isTopicAllowed(Permission.CREATE, name)
                  ? findRefusal(entries, configs, backend.getView().getReplicationFactor())
                  : new Refusal(
                      Errors.TOPIC_AUTHORIZATION_FAILED,
                      "Creating the topic requires the permission 'manage'");
          if (refusal == null) {
            int count = entries.getFirst().numPartitions();
            newTopics.add(
                configs.createNewTopic(
                    name, count == SERVER_DEFAULT ? DEFAULT_PARTITION_COUNT : count));
          } else {
            refusals.put(name, refusal);
          }
        });
    topicResolver.resolveTopics(
        request,
        _ -> refusals.values().stream().noneMatch(Refusal::concernsOnlyNewTopic),
        lookup -> {
          var response = new CreateTopicsResponseData();
          refusals.forEach(
              (name, refusal) ->
                  response
                      .topics()
                      .add(
                          refusal.concernsOnlyNewTopic()
                                  && lookup.confirmed()
                                  && lookup.findTopic(name) != null
                              ? createErrorResult(
                                  name,
                                  Errors.TOPIC_ALREADY_EXISTS,
                                  "Topic '%s' already exists".formatted(name))
                              : createErrorResult(name, refusal.error(), refusal.message())));
          createTopics(request, body, newTopics, response);
        });
  }

  private void createTopics(
      Request request,
      CreateTopicsRequestData body,
      List<TopicService.NewTopic> newTopics,
      CreateTopicsResponseData response) {
    if (newTopics.isEmpty()) {
      request.sendResponse(response);
      return;
    }
    RequestSender sender = request.getConnection().createSender(body.timeoutMs());
    request.<List<TopicService.CreationResult>>callNode(
        callback ->
            backend
                .topicService()
                .bindSender(sender)
                .createTopics(newTopics, body.validateOnly(), callback),
        results -> {
          for (int i = 0; i < results.size(); i++) {
            response.topics().add(convertResult(newTopics.get(i), results.get(i)));
          }
          request.sendResponse(response);
        });
  }

  private static @Nullable Refusal findRefusal(
      List<CreatableTopic> entries, TopicConfigs configs, int replicationFactor) {
    CreatableTopic topic = entries.getFirst();
    if (entries.size() > 1) {
      return new Refusal(
          Errors.INVALID_REQUEST, "The request names the topic %d times".formatted(entries.size()));
    }
    // The catalog would store the name, of up to 32 KiB, with the valid topics of the request.
    if (!TopicLookup.isValidName(topic.name())) {
      return new Refusal(
          Errors.INVALID_TOPIC_EXCEPTION,
          "A topic name has 1 to 249 ASCII letters, digits, '.', '_' and '-', and is not '.' or '..': name='%s'"
              .formatted(topic.name()));
    }
    if (!topic.assignments().isEmpty()) {
      return new Refusal(
          Errors.INVALID_REPLICA_ASSIGNMENT,
          "Replica assignments are not supported; give a partition count instead");
    }
    if (topic.replicationFactor() < 1 && topic.replicationFactor() != SERVER_DEFAULT) {
      return new Refusal(
          Errors.INVALID_REPLICATION_FACTOR,
          "replicationFactor=%d is neither positive nor -1".formatted(topic.replicationFactor()));
    }
    if (topic.replicationFactor() > replicationFactor) {
      return new Refusal(
          Errors.INVALID_REPLICATION_FACTOR,
          "replicationFactor=%d exceeds the %d of this cluster; 'flotilla status' lists the voters of each group"
              .formatted(topic.replicationFactor(), replicationFactor));
    }
    String reason = configs.findRefusalReason();
    return reason == null ? null : new Refusal(Errors.INVALID_CONFIG, reason);
  }

  private CreatableTopicResult convertResult(
      TopicService.NewTopic newTopic, TopicService.CreationResult result) {
    Errors error =
        switch (result.outcome()) {
          case CREATED -> Errors.NONE;
          case ALREADY_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
          case INVALID_NAME -> Errors.INVALID_TOPIC_EXCEPTION;
          case INVALID_PARTITION_COUNT -> Errors.INVALID_PARTITIONS;
          case UNAVAILABLE -> Errors.REQUEST_TIMED_OUT;
        };
    if (error != Errors.NONE) {
      return createErrorResult(newTopic.name(), error, result.message());
    }
    var created =
        new CreatableTopicResult()
            .setName(newTopic.name())
            .setErrorMessage(null)
            .setNumPartitions(newTopic.partitionCount());
    Topic topic = result.topic();
    if (topic != null) {
      created.setTopicId(TopicLookup.convertTopicId(topic.topicId()));
      ClusterView view = backend.getView();
      Route route = view.findRoute(topic.partitionIds()[0]);
      if (route != null) {
        created.setReplicationFactor((short) view.getVoterNodeIds(route.groupId()).size());
      }
    }
    return created;
  }

  private static CreatableTopicResult createErrorResult(String name, Errors error, String message) {
    return new CreatableTopicResult()
        .setName(name)
        .setErrorCode(error.code())
        .setErrorMessage(TopicChangeBatch.truncateMessage(message));
  }
}
