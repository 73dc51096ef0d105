package io.flotilla.catalog.controller;

import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.TopicRules;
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
    Response expected = evaluateTopics(state, topics, /* unavailableReason= */ null);
    long validCount =
        expected.results().stream()
            .filter(r -> r.outcome() == TopicService.Outcome.CREATED)
            .count();
    String blocker = context.lostEntries().findIdBlocker();
    if (request.validateOnly()
        || validCount == 0
        || (request.command().atomic() && validCount < topics.size())) {
      callback.handleResponse(expected);
    } else if (blocker != null) {
      // Without a response, the requester repeats the request while the first reports arrive.
      callback.handleResponse(
          context.hasNodeStates() && !context.lostEntries().hasPendingComparison()
              ? evaluateTopics(state, topics, blocker)
              : null);
    } else {
      context
          .steps()
          .commitCommand(
              makeIdsUnique(request.command(), state.getTopicsVersion()),
              applied ->
                  callback.handleResponse(
                      applied ? evaluateTopics(state, topics, NO_OPEN_GROUP) : null));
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
              topic.name(), topicId, topic.partitionCount(), topic.retention()));
    }
    return new CatalogCommand.CreateTopics(topics, command.atomic());
  }

  /** Without {@code unavailableReason}, a valid topic that does not exist counts as created. */
  private static Response evaluateTopics(
      CatalogState state,
      List<CatalogCommand.TopicDefinition> topics,
      @Nullable String unavailableReason) {
    List<TopicService.CreationResult> results = new ArrayList<>();
    int existingCount = state.getPartitions().getPartitionCount();
    for (CatalogCommand.TopicDefinition definition : topics) {
      String name = definition.name();
      Topic topic = state.findTopic(name);
      String nameError = TopicRules.findNameError(definition);
      String countError = TopicRules.findCountError(definition.partitionCount(), existingCount);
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
      } else if (nameError != null) {
        results.add(createResult(name, TopicService.Outcome.INVALID_NAME, nameError));
      } else if (countError != null) {
        results.add(createResult(name, TopicService.Outcome.INVALID_PARTITION_COUNT, countError));
      } else {
        existingCount += definition.partitionCount();
        results.add(
            unavailableReason == null
                ? createResult(name, TopicService.Outcome.CREATED, "")
                : createResult(name, TopicService.Outcome.UNAVAILABLE, unavailableReason));
      }
    }
    return new Response(state.getTopicsVersion(), results);
  }

  public static TopicService.CreationResult createResult(
      String name, TopicService.Outcome outcome, String message) {
    return new TopicService.CreationResult(name, outcome, message, null);
  }
}
