package io.flotilla.kafka.admin;

import io.flotilla.common.log.TopicChange;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.protocol.Errors;

/** CreatePartitions. The catalog places the new partitions, so assignments are refused. */
public final class CreatePartitionsHandler implements ApiHandler {
  private final Backend backend;

  public CreatePartitionsHandler(Backend backend) {
    this.backend = backend;
  }

  @Override
  public void handleRequest(Request request) {
    CreatePartitionsRequestData body = request.parseBody(CreatePartitionsRequestData::new);
    var response = new CreatePartitionsResponseData();
    var batch = new TopicChangeBatch(backend, request);
    for (CreatePartitionsTopic topic : body.topics()) {
      var result = new CreatePartitionsTopicResult().setName(topic.name());
      response.results().add(result);
      TopicChangeBatch.ResultWriter writer =
          (code, message) -> result.setErrorCode(code).setErrorMessage(message);
      if (topic.assignments() == null || topic.assignments().isEmpty()) {
        batch.addChange(
            new TopicChange(topic.name(), null, new TopicChange.Extend(topic.count())), writer);
      } else {
        TopicChangeBatch.refuseChange(
            writer,
            Errors.INVALID_REPLICA_ASSIGNMENT,
            "Replica assignments are not supported; give only the partition count");
      }
    }
    batch.submitChanges(body.validateOnly(), body.timeoutMs(), response);
  }
}
