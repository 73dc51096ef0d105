package io.flotilla.kafka.admin;

import io.flotilla.common.log.TopicChange;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.ChangeSender;
import io.flotilla.kafka.api.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Collects the topic changes of one request, authorizes them and carries them out together. */
final class TopicChangeBatch {
  private static final int MAX_MESSAGE_LENGTH = 1000;

  /** Writes the outcome for one topic into the response. */
  interface ResultWriter {
    void writeResult(short errorCode, @Nullable String errorMessage);
  }

  private final Backend backend;
  private final Request request;
  private final List<TopicChange> changes = new ArrayList<>();
  private final List<ResultWriter> writers = new ArrayList<>();
  private final Set<String> topicNames = new HashSet<>();

  TopicChangeBatch(Backend backend, Request request) {
    this.backend = backend;
    this.request = request;
  }

  /** The message can quote a client's text, and must fit the protocol's string limit. */
  static String truncateMessage(String message) {
    return message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH));
  }

  static void refuseChange(ResultWriter writer, Errors error, String message) {
    writer.writeResult(error.code(), truncateMessage(message));
  }

  void addChange(TopicChange change, ResultWriter writer) {
    if (!request.isTopicAllowed(Permission.MANAGE, change.name())) {
      refuseChange(
          writer,
          Errors.TOPIC_AUTHORIZATION_FAILED,
          "The permission 'manage' on the topic is required");
    } else if (!topicNames.add(change.name())) {
      refuseChange(
          writer,
          Errors.INVALID_REQUEST,
          "The request names topic '%s' again; only its first entry applies"
              .formatted(change.name()));
    } else {
      changes.add(change);
      writers.add(writer);
    }
  }

  /**
   * Reports {@code topicId}, which the view lacks, as unknown once no deletion of it is pending. It
   * changes nothing and reveals no name, so it needs no permission.
   */
  void addUnknownTopicId(UUID topicId, ResultWriter writer) {
    changes.add(new TopicChange(TopicChange.UNKNOWN_NAME, topicId, new TopicChange.Delete()));
    writers.add(
        (code, message) ->
            writer.writeResult(
                code == Errors.NONE.code() ? Errors.UNKNOWN_TOPIC_ID.code() : code, message));
  }

  /**
   * Passes each writer its result, and then sends {@code response}, which the writers fill in.
   *
   * @param timeoutMillis of the request, or 0 if it has none
   */
  void submitChanges(boolean validateOnly, int timeoutMillis, ApiMessage response) {
    if (changes.isEmpty()) {
      request.sendResponse(response);
      return;
    }
    ChangeSender sender = request.createChangeSender(timeoutMillis);
    request.<List<TopicChange.Result>>callNode(
        callback ->
            backend.topicService().bindSender(sender).changeTopics(changes, validateOnly, callback),
        results -> {
          for (int i = 0; i < results.size(); i++) {
            Errors error = mapOutcome(changes.get(i).action(), results.get(i).outcome(), sender);
            writers
                .get(i)
                .writeResult(
                    error.code(),
                    error == Errors.NONE ? null : truncateMessage(results.get(i).message()));
          }
          request.sendResponse(response);
        });
  }

  private static Errors mapOutcome(
      TopicChange.Action action, TopicChange.Outcome outcome, ChangeSender sender) {
    return switch (outcome) {
      case APPLIED -> Errors.NONE;
      case UNKNOWN_TOPIC -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
      case UNCHANGED, INVALID_VALUE ->
          switch (action) {
            case TopicChange.Delete _,
                TopicChange.Publish _,
                TopicChange.EndImports _,
                TopicChange.Mirror _ ->
                Errors.INVALID_REQUEST;
            case TopicChange.Extend _ -> Errors.INVALID_PARTITIONS;
            case TopicChange.SetRetention _ -> Errors.INVALID_CONFIG;
          };
      case UNAVAILABLE -> sender.getUnavailableError();
    };
  }
}
