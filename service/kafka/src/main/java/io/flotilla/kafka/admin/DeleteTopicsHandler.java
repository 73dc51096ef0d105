package io.flotilla.kafka.admin;

import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.api.TopicLookup;
import io.flotilla.kafka.api.TopicResolver;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.Errors;

/** DeleteTopics, by name or by ID. It is answered when no group serves the partitions any more. */
public final class DeleteTopicsHandler implements ApiHandler {
  private final Backend backend;
  private final TopicResolver topicResolver;

  public DeleteTopicsHandler(Backend backend, TopicResolver topicResolver) {
    this.backend = backend;
    this.topicResolver = topicResolver;
  }

  @Override
  public void handleRequest(Request request) {
    DeleteTopicsRequestData body = request.parseBody(DeleteTopicsRequestData::new);
    // A version has only one of the two lists.
    List<DeleteTopicState> entries =
        Stream.concat(
                body.topics().stream(),
                body.topicNames().stream().map(name -> new DeleteTopicState().setName(name)))
            .toList();
    topicResolver.resolveTopics(
        request,
        lookup ->
            entries.stream()
                .allMatch(
                    entry -> entry.name() != null || lookup.findTopic(entry.topicId()) != null),
        lookup -> {
          var response = new DeleteTopicsResponseData();
          var batch = new TopicChangeBatch(backend, request);
          entries.forEach(
              entry -> response.responses().add(addDeletion(request, entry, lookup, batch)));
          batch.submitChanges(/* validateOnly= */ false, body.timeoutMs(), response);
        });
  }

  private static DeletableTopicResult addDeletion(
      Request request, DeleteTopicState entry, TopicLookup lookup, TopicChangeBatch batch) {
    var result = new DeletableTopicResult().setName(entry.name()).setTopicId(entry.topicId());
    TopicChangeBatch.ResultWriter writer =
        (code, message) -> result.setErrorCode(code).setErrorMessage(message);
    Topic topic = lookup.findTopic(entry.topicId());
    if ((entry.name() == null) == entry.topicId().equals(Uuid.ZERO_UUID)) {
      TopicChangeBatch.refuseChange(
          writer, Errors.INVALID_REQUEST, "Give either a topic name or a topic ID");
    } else if (entry.name() != null) {
      batch.addChange(new TopicChange(entry.name(), null, new TopicChange.Delete()), writer);
    } else if (topic != null) {
      result.setName(
          request.isTopicAllowed(Permission.DESCRIBE, topic.name()) ? topic.name() : null);
      batch.addChange(
          new TopicChange(topic.name(), topic.topicId(), new TopicChange.Delete()), writer);
    } else if (lookup.confirmed()) {
      batch.addUnknownTopicId(TopicLookup.convertTopicId(entry.topicId()), writer);
    } else {
      result.setErrorCode(Errors.REQUEST_TIMED_OUT.code());
    }
    return result;
  }
}
