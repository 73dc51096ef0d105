package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.planner.HeapLimits;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.TopicRules;
import io.flotilla.catalog.state.TopicTable;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicChange.Outcome;
import io.flotilla.common.log.TopicChange.Result;
import io.flotilla.common.messaging.Messenger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** The request to change topics, and its handling on the catalog's leader. */
public final class TopicChanges {
  /** Asks for {@code changes}, which all have a topic ID, to be committed, or only checked. */
  public record Request(List<TopicChange> changes, boolean validateOnly) {}

  /**
   * {@code results} are in request order. UNAVAILABLE means that the change is not complete, and
   * that the request should be repeated. A topology of {@code topicsVersion} shows the others.
   */
  public record Response(long topicsVersion, List<Result> results) {}

  private TopicChanges() {}

  /** Refuses a deletion without a topic ID that can be the retry of an earlier topic's deletion. */
  static AdminResponse checkDeletionByName(CatalogState state, String name) {
    Topic topic = state.findTopic(name);
    return topic != null && state.wasNameDeleted(name)
        ? new AdminResponse.Failure(
            AdminResponse.FailureKind.REFUSED,
            "An earlier topic '%s' was deleted, and this request can be a retry. To delete the present topic, add topic_id=%s"
                .formatted(name, topic.topicId()))
        : new AdminResponse.TopicList(List.of());
  }

  static void changeTopics(
      ControllerContext context, Request request, Messenger.Callback<Response> callback) {
    CatalogState state = context.state();
    HeapLimits.PartitionLimit limit = HeapLimits.computePartitionLimit(state, context);
    List<TopicChange> pending = new ArrayList<>();
    Map<TopicChange, String> heapErrors = new HashMap<>();
    long addedCount = 0;
    long addedTextBytes = 0;
    for (TopicChange change : request.changes()) {
      Topic topic = state.getTopics().findTopic(change);
      if (topic == null || state.getTopics().findActionError(topic, change.action()) != null) {
        continue;
      }
      int newCount =
          Math.max(0, change.action().getMinPartitionCount() - topic.partitionIds().length);
      long newTextBytes = countAddedTextBytes(topic, change.action());
      if (newCount == 0 && newTextBytes == 0) {
        pending.add(change);
        continue;
      }
      String heapError = limit.findError(addedCount + newCount, addedTextBytes + newTextBytes);
      if (heapError != null) {
        heapErrors.put(change, heapError);
      } else {
        pending.add(change);
        addedCount += newCount;
        addedTextBytes += newTextBytes;
      }
    }
    if (request.validateOnly() || pending.isEmpty()) {
      callback.handleResponse(evaluateChanges(state, request, heapErrors));
    } else if (addedCount > 0 && !context.hasNodeStates()) {
      // Without a response, the requester repeats the request while the first reports arrive.
      callback.handleResponse(null);
    } else {
      StepExecutor steps = context.steps();
      steps.commitPartitions(
          new CatalogCommand.ChangeTopics(
              pending,
              /* recordsNames= */ steps.getMessenger().getFormatVersion() >= 4,
              context.listStoppedGroupIds()),
          addedCount + HeapLimits.convertToPartitions(addedTextBytes),
          limit,
          applied ->
              callback.handleResponse(
                  applied ? evaluateChanges(state, request, heapErrors) : null));
    }
  }

  private static long countAddedTextBytes(Topic topic, TopicChange.Action action) {
    Topic changed =
        switch (action) {
          case TopicChange.SetRetention configuration -> configuration.applyTo(topic);
          case TopicChange.Mirror(_, TopicChange.SetRetention configuration) ->
              configuration.applyTo(topic);
          default -> topic;
        };
    return Math.max(
        0,
        TopicRules.countTextBytes(topic.name(), changed.settings())
            - TopicRules.countTextBytes(topic.name(), topic.settings()));
  }

  private static Response evaluateChanges(
      CatalogState state, Request request, Map<TopicChange, String> heapErrors) {
    Set<UUID> deletingIds = state.getTopics().collectDeletingIds();
    return new Response(
        state.getTopicsVersion(),
        request.changes().stream()
            .map(
                change ->
                    heapErrors.containsKey(change)
                        ? new Result(Outcome.INVALID_VALUE, heapErrors.get(change))
                        : evaluateChange(
                            state.getTopics(), deletingIds, change, request.validateOnly()))
            .toList());
  }

  private static Result evaluateChange(
      TopicTable topics, Set<UUID> deletingIds, TopicChange change, boolean validateOnly) {
    Topic topic = topics.findTopic(change);
    if (topic == null) {
      return change.action() instanceof TopicChange.Delete
          ? evaluateDeletion(topics, deletingIds, change)
          : Result.createUnknownTopic(change.name());
    }
    String error = topics.findActionError(topic, change.action());
    if (error != null) {
      return new Result(Outcome.INVALID_VALUE, error);
    }
    if (!validateOnly && topic.partitionIds().length < change.action().getMinPartitionCount()) {
      return new Result(Outcome.UNAVAILABLE, TopicCreation.NO_OPEN_GROUP);
    }
    return Result.APPLIED;
  }

  private static Result evaluateDeletion(
      TopicTable topics, Set<UUID> deletingIds, TopicChange change) {
    boolean pending =
        change.topicId() == null
            ? topics.findDeletingTopic(change.name()) != null
            : deletingIds.contains(change.topicId());
    // The message repeats only the request, whose sender may have no permission to see the name.
    return pending
        ? new Result(
            Outcome.UNAVAILABLE,
            "Topic '%s' is being deleted, but a group has not dropped its partitions yet; 'flotilla status' shows the groups without a leader"
                .formatted(
                    change.name().equals(TopicChange.UNKNOWN_NAME)
                        ? change.topicId()
                        : change.name()))
        : Result.APPLIED;
  }
}
