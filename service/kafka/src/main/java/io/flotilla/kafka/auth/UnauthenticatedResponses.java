package io.flotilla.kafka.auth;

import io.flotilla.common.log.ClusterView;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Brokers;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.protocol.Api;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;

/**
 * Refuses the requests of a client without credentials. After a mere disconnection, stock clients
 * retry until a timeout and report no cause, so the refusal is an error code wherever one exists.
 */
final class UnauthenticatedResponses {
  private UnauthenticatedResponses() {}

  static void refuseRequest(Request request, Backend backend, String reason) {
    if (request.api() == Api.METADATA) {
      refuseMetadata(request, backend, reason);
    } else if (request.api() == Api.PRODUCE || request.api() == Api.FETCH) {
      request.getConnection().closeWithReason(reason);
    } else {
      Errors error =
          request.api() == Api.FIND_COORDINATOR
              ? Errors.GROUP_AUTHORIZATION_FAILED
              : Errors.CLUSTER_AUTHORIZATION_FAILED;
      ApiKeys key = ApiKeys.forId(request.api().getKey());
      request.sendResponse(
          request.parseBody(
              (body, version) ->
                  AbstractRequest.parseRequest(key, version, body)
                      .request
                      .getErrorResponse(error.exception(reason))
                      .data()));
    }
  }

  /** Clients ignore a response without brokers, so it lists the one that the client has reached. */
  private static void refuseMetadata(Request request, Backend backend, String reason) {
    List<MetadataRequestTopic> topics = request.parseBody(MetadataRequestData::new).topics();
    ClusterView.Broker broker = Brokers.findBroker(backend.getView(), backend.localNodeId());
    // A listing has no error code, and an empty one would claim that no topic exists.
    if (broker == null || topics == null || request.version() == 0) {
      request.getConnection().closeWithReason(reason);
      return;
    }
    var response = new MetadataResponseData().setControllerId(broker.nodeId());
    response
        .brokers()
        .add(
            new MetadataResponseBroker()
                .setNodeId(broker.nodeId())
                .setHost(broker.host())
                .setPort(broker.port()));
    for (MetadataRequestTopic topic : topics) {
      response
          .topics()
          .add(
              new MetadataResponseTopic()
                  .setName(Objects.requireNonNullElse(topic.name(), ""))
                  .setTopicId(topic.topicId())
                  .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()));
    }
    request.sendResponse(response);
  }
}
