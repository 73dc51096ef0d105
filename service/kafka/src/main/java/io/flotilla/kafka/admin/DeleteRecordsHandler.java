package io.flotilla.kafka.admin;

import io.flotilla.common.consumer.OffsetsTopic;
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
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.Errors;

/** DeleteRecords. It is answered when the new start offsets are committed. */
public final class DeleteRecordsHandler implements ApiHandler {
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
    if (deletions.isEmpty()) {
      request.sendResponse(response);
    } else {
      request.<DeleteRecordsResponseData>callNode(
          callback -> runDeletions(deletions, () -> callback.accept(response)),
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
  private void runDeletions(List<Deletion> deletions, Runnable onComplete) {
    var pendingCount = new AtomicInteger(deletions.size());
    for (Deletion deletion : deletions) {
      backend
          .logService()
          .deleteRecords(
              deletion.partitionId,
              deletion.offset,
              offsets -> {
                Errors error =
                    ErrorMapping.mapReadError(
                        offsets.error(), /* offsetNotAvailableKnown= */ false);
                deletion.result.setErrorCode(error.code()).setLowWatermark(offsets.startOffset());
                if (pendingCount.decrementAndGet() == 0) {
                  onComplete.run();
                }
              });
    }
  }
}
