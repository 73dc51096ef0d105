package io.flotilla.catalog.controller;

import io.flotilla.catalog.planner.HeapLimits;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.TopicRules;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.messaging.Messenger;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The request for new topics and its handling on the catalog's leader. */
public final class TopicCreation {
  /** Asks for {@code command} to be committed, or only checked. */
  public record Request(CatalogCommand.CreateTopics command, boolean validateOnly) {}

  /** {@code results} are in request order. A topology of {@code topicsVersion} has the topics. */
  public record Response(long topicsVersion, List<TopicService.CreationResult> results) {}

  static final String NO_OPEN_GROUP = "No group can take partitions yet; try again";

  private TopicCreation() {}

  static void createTopics(
      ControllerContext context, Request request, Messenger.Callback<Response> callback) {
    CatalogState state = context.state();
    List<CatalogCommand.TopicDefinition> topics = request.command().topics();
    HeapLimits.PartitionLimit limit = HeapLimits.computePartitionLimit(state, context);
    Response expected = evaluateTopics(state, topics, limit, /* unavailableReason= */ null);
    List<CatalogCommand.TopicDefinition> validTopics = new ArrayList<>();
    long addedCount = 0;
    for (int i = 0; i < topics.size(); i++) {
      TopicService.CreationResult result = expected.results().get(i);
      if (result.outcome() == TopicService.Outcome.CREATED) {
        validTopics.add(topics.get(i));
        addedCount +=
            result.topic() == null
                ? topics.get(i).partitionCount()
                    + HeapLimits.convertToPartitions(countTextBytes(topics.get(i)))
                : 0;
      }
    }
    if (request.validateOnly()
        || validTopics.isEmpty()
        || (request.command().atomic() && validTopics.size() < topics.size())) {
      callback.handleResponse(expected);
    } else if (!context.hasNodeStates()) {
      // Without a response, the requester repeats the request while the first reports arrive.
      callback.handleResponse(null);
    } else {
      context
          .steps()
          .commitPartitions(
              makeIdsUnique(
                  new CatalogCommand.CreateTopics(
                      validTopics, request.command().atomic(), context.listStoppedGroupIds()),
                  state.getTopicsVersion()),
              addedCount,
              limit,
              applied ->
                  callback.handleResponse(
                      applied
                          ? evaluateTopics(
                              state,
                              topics,
                              HeapLimits.computePartitionLimit(state, context),
                              NO_OPEN_GROUP)
                          : null));
    }
  }

  /**
   * A request derives the same IDs whenever it is repeated, also after its topics were deleted. The
   * upper half of an ID identifies the request, and the lower half then differs by {@code
   * topicsVersion}.
   */
  private static CatalogCommand.CreateTopics makeIdsUnique(
      CatalogCommand.CreateTopics command, long topicsVersion) {
    List<CatalogCommand.TopicDefinition> topics = new ArrayList<>();
    for (CatalogCommand.TopicDefinition topic : command.topics()) {
      var topicId =
          new UUID(
              topic.topicId().getMostSignificantBits(),
              topic.topicId().getLeastSignificantBits() ^ topicsVersion);
      topics.add(
          new CatalogCommand.TopicDefinition(
              topic.name(),
              topicId,
              topic.partitionCount(),
              topic.retention(),
              topic.importId(),
              topic.settings()));
    }
    return new CatalogCommand.CreateTopics(topics, command.atomic(), command.stoppedGroupIds());
  }

  /** Without {@code unavailableReason}, a valid topic that does not exist counts as created. */
  private static Response evaluateTopics(
      CatalogState state,
      List<CatalogCommand.TopicDefinition> topics,
      HeapLimits.PartitionLimit limit,
      @Nullable String unavailableReason) {
    List<TopicService.CreationResult> results = new ArrayList<>();
    int existingCount = state.getPartitions().getPartitionCount();
    long addedTextBytes = 0;
    for (CatalogCommand.TopicDefinition definition : topics) {
      String name = definition.name();
      Topic topic = state.findTopic(name);
      String nameError = TopicRules.findNameError(definition);
      String countError = TopicRules.findCountError(definition.partitionCount(), existingCount);
      // Consumer groups need their topic, and it is small.
      if (countError == null && !name.equals(OffsetsTopic.NAME)) {
        countError =
            limit.findError(
                existingCount
                    - state.getPartitions().getPartitionCount()
                    + definition.partitionCount(),
                addedTextBytes + countTextBytes(definition));
      }
      if (topic != null
          && topic.topicId().getMostSignificantBits()
              == definition.topicId().getMostSignificantBits()) {
        results.add(new TopicService.CreationResult(name, TopicService.Outcome.CREATED, "", topic));
      } else if (topic != null) {
        results.add(
            createResult(
                name,
                TopicService.Outcome.ALREADY_EXISTS,
                "Topic '%s' already exists".formatted(name)));
      } else if (state.getTopics().findDeletingTopic(name) != null) {
        results.add(
            createResult(
                name,
                TopicService.Outcome.ALREADY_EXISTS,
                "Topic '%s' is still being deleted; its name is free when every group that owns a partition of it has a leader"
                    .formatted(name)));
      } else if (state.isCreationDeleted(definition)) {
        results.add(
            createResult(
                name,
                TopicService.Outcome.ALREADY_EXISTS,
                "This request has created topic '%s' before, and it was deleted since; to create it again, use a new request_id"
                    .formatted(name)));
      } else if (nameError != null) {
        results.add(createResult(name, TopicService.Outcome.INVALID_NAME, nameError));
      } else if (countError != null) {
        results.add(createResult(name, TopicService.Outcome.INVALID_PARTITION_COUNT, countError));
      } else {
        existingCount += definition.partitionCount();
        addedTextBytes += countTextBytes(definition);
        results.add(
            unavailableReason == null
                ? createResult(name, TopicService.Outcome.CREATED, "")
                : createResult(name, TopicService.Outcome.UNAVAILABLE, unavailableReason));
      }
    }
    return new Response(state.getTopicsVersion(), results);
  }

  private static long countTextBytes(CatalogCommand.TopicDefinition definition) {
    return TopicRules.countTextBytes(definition.name(), definition.settings());
  }

  public static TopicService.CreationResult createResult(
      String name, TopicService.Outcome outcome, String message) {
    return new TopicService.CreationResult(name, outcome, message, null);
  }
}
