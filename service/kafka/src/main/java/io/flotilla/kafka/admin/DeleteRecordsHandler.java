package io.flotilla.kafka.admin;

import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RequestSender;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicSetting;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.ErrorMapping;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.api.TopicLookup;
import io.flotilla.kafka.api.TopicResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;

/**
 * DeleteRecords. It is answered when the new start offsets are committed. The end offsets are read
 * before the sender is checked, so a delayed step deletes no record that was appended after the
 * client gave up.
 */
public final class DeleteRecordsHandler implements ApiHandler {
  private static final long END_OFFSET = DeleteRecordsRequest.HIGH_WATERMARK;

  private record Deletion(int partitionId, long offset, DeleteRecordsPartitionResult result) {}

  private final Backend backend;
  private final TopicResolver topicResolver;

  public DeleteRecordsHandler(Backend backend, TopicResolver topicResolver) {
    this.backend = backend;
    this.topicResolver = topicResolver;
  }

  @Override
  public void handleRequest(Request request) {
    DeleteRecordsRequestData body = request.parseBody(DeleteRecordsRequestData::new);
    // The local cleanup policy can be outdated, and a deletion cannot be undone.
    topicResolver.resolveTopics(
        request, _ -> false, lookup -> answerRequest(request, body, lookup));
  }

  private void answerRequest(Request request, DeleteRecordsRequestData body, TopicLookup lookup) {
    var response = new DeleteRecordsResponseData();
    List<Deletion> deletions = new ArrayList<>();
    for (var requested : body.topics()) {
      var topicResult = new DeleteRecordsTopicResult().setName(requested.name());
      response.topics().add(topicResult);
      Errors topicError = checkTopic(request, requested.name(), lookup);
      for (var partition : requested.partitions()) {
        int partitionId =
            TopicLookup.findPartitionId(
                lookup.findTopic(requested.name()), partition.partitionIndex());
        Errors error =
            topicError == Errors.NONE && partitionId == TopicLookup.NO_PARTITION
                ? lookup.getMissingPartitionError()
                : topicError;
        var result =
            new DeleteRecordsPartitionResult()
                .setPartitionIndex(partition.partitionIndex())
                .setLowWatermark(-1)
                .setErrorCode(error.code());
        topicResult.partitions().add(result);
        if (error == Errors.NONE) {
          deletions.add(new Deletion(partitionId, partition.offset(), result));
        }
      }
    }
    // An abandoned request for the end offset would delete the appends that have followed it.
    boolean hasEndOffset = deletions.stream().anyMatch(deletion -> deletion.offset == END_OFFSET);
    if (deletions.isEmpty()) {
      request.sendResponse(response);
    } else if (hasEndOffset
        && request.client().profile.repeatsTimedOutRecordDeletion(request.version())
        && request.canBeAbandoned()) {
      commitDeletions(deletions, /* waiting= */ false, () -> request.sendResponse(response));
    } else if (!hasEndOffset || !request.tryForceRepetition()) {
      RequestSender sender = request.createChangeSender(body.timeoutMs());
      request.<DeleteRecordsResponseData>callNode(
          callback -> runDeletions(deletions, sender, () -> callback.accept(response)),
          request::sendResponse);
    }
  }

  private static Errors checkTopic(Request request, String name, TopicLookup lookup) {
    if (!request.isTopicAllowed(Permission.MANAGE, name)) {
      return Errors.TOPIC_AUTHORIZATION_FAILED;
    }
    if (name.equals(OffsetsTopic.NAME)) {
      return Errors.INVALID_TOPIC_EXCEPTION;
    }
    if (lookup.view().getFormatVersion() < TopicSetting.MIN_FORMAT_VERSION) {
      return Errors.UNSUPPORTED_VERSION;
    }
    Topic topic = lookup.findTopic(name);
    if (topic == null || !lookup.confirmed()) {
      return lookup.getMissingPartitionError();
    }
    return topic.allowsDeletion() ? Errors.NONE : Errors.POLICY_VIOLATION;
  }

  /** Called on the node thread. */
  private void runDeletions(List<Deletion> deletions, RequestSender sender, Runnable onComplete) {
    List<Deletion> resolved = new ArrayList<>();
    callLeaders(
        deletions,
        _ -> 0,
        (deletion, bounds) -> {
          long offset = deletion.offset == END_OFFSET ? bounds.endOffset() : deletion.offset;
          if (offset < 0 || offset > bounds.endOffset()) {
            deletion.result.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
          } else {
            resolved.add(new Deletion(deletion.partitionId, offset, deletion.result));
          }
        },
        () -> sender.checkWaiting(waiting -> commitDeletions(resolved, waiting, onComplete)));
  }

  private void commitDeletions(List<Deletion> deletions, boolean waiting, Runnable onComplete) {
    if (waiting && !deletions.isEmpty()) {
      callLeaders(
          deletions,
          Deletion::offset,
          (deletion, bounds) -> deletion.result.setLowWatermark(bounds.startOffset()),
          onComplete);
    } else {
      deletions.forEach(deletion -> deletion.result.setErrorCode(Errors.REQUEST_TIMED_OUT.code()));
      onComplete.run();
    }
  }

  /** Writes each error into the result of its deletion. {@code deletions} is not empty. */
  private void callLeaders(
      List<Deletion> deletions,
      ToLongFunction<Deletion> getOffset,
      BiConsumer<Deletion, LogService.Offsets> onSuccess,
      Runnable onComplete) {
    var pendingCount = new AtomicInteger(deletions.size());
    for (Deletion deletion : deletions) {
      backend
          .logService()
          .deleteRecords(
              deletion.partitionId,
              getOffset.applyAsLong(deletion),
              bounds -> {
                Errors error =
                    ErrorMapping.mapReadError(bounds.error(), /* offsetNotAvailableKnown= */ false);
                deletion.result.setErrorCode(error.code());
                if (error == Errors.NONE) {
                  onSuccess.accept(deletion, bounds);
                }
                if (pendingCount.decrementAndGet() == 0) {
                  onComplete.run();
                }
              });
    }
  }
}
