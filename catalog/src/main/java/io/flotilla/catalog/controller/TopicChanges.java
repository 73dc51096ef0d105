package io.flotilla.catalog.controller;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.TopicTable;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicChange.Outcome;
import io.flotilla.common.log.TopicChange.Result;
import io.flotilla.common.messaging.Messenger;
import java.util.List;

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

  static void changeTopics(
      ControllerContext context, Request request, Messenger.Callback<Response> callback) {
    CatalogState state = context.state();
    String blocker = context.lostEntries().findIdBlocker();
    String extensionError = requireNonNullElse(blocker, TopicCreation.NO_OPEN_GROUP);
    List<TopicChange> pending =
        request.changes().stream()
            .filter(change -> needsCommand(state.getTopics(), change))
            .filter(change -> blocker == null || !(change.action() instanceof TopicChange.Extend))
            .toList();
    if (request.validateOnly() || pending.isEmpty()) {
      callback.handleResponse(evaluateChanges(state, request, extensionError));
    } else {
      context
          .steps()
          .commitCommand(
              new CatalogCommand.ChangeTopics(pending),
              applied ->
                  callback.handleResponse(
                      applied ? evaluateChanges(state, request, extensionError) : null));
    }
  }

  private static boolean needsCommand(TopicTable topics, TopicChange change) {
    Topic topic = topics.findTopic(change);
    return topic != null && topics.findActionError(topic, change.action()) == null;
  }

  /** {@code extensionError} is the message for a valid extension that is not applied. */
  private static Response evaluateChanges(
      CatalogState state, Request request, String extensionError) {
    return new Response(
        state.getTopicsVersion(),
        request.changes().stream()
            .map(
                change ->
                    evaluateChange(
                        state.getTopics(), change, request.validateOnly(), extensionError))
            .toList());
  }

  private static Result evaluateChange(
      TopicTable topics, TopicChange change, boolean validateOnly, String extensionError) {
    Topic topic = topics.findTopic(change);
    if (topic == null) {
      return change.action() instanceof TopicChange.Delete
          ? evaluateDeletion(topics, change)
          : Result.createUnknownTopic(change.name());
    }
    String error = topics.findActionError(topic, change.action());
    if (error != null) {
      return new Result(Outcome.INVALID_VALUE, error);
    }
    if (!validateOnly
        && change.action() instanceof TopicChange.Extend(int count)
        && topic.partitionIds().length < count) {
      return new Result(Outcome.UNAVAILABLE, extensionError);
    }
    return Result.APPLIED;
  }

  private static Result evaluateDeletion(TopicTable topics, TopicChange change) {
    Topic deleting = topics.findDeletingTopic(change.name());
    return deleting != null && deleting.topicId().equals(change.topicId())
        ? new Result(
            Outcome.UNAVAILABLE,
            "Topic '%s' is being deleted, but a group has not dropped its partitions yet; 'flotilla status' shows the groups without a leader"
                .formatted(change.name()))
        : Result.APPLIED;
  }
}
