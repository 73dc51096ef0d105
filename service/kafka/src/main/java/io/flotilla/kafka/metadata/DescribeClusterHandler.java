package io.flotilla.kafka.metadata;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.ClusterView.Broker;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.AuthorizedOperations;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Brokers;
import io.flotilla.kafka.api.Request;
import java.util.Objects;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.protocol.Errors;

/** DescribeCluster. */
public final class DescribeClusterHandler implements ApiHandler {
  private static final byte BROKER_ENDPOINT_TYPE = 1;

  private final Backend backend;

  public DescribeClusterHandler(Backend backend) {
    this.backend = backend;
  }

  @Override
  public void handleRequest(Request request) {
    DescribeClusterRequestData body = request.parseBody(DescribeClusterRequestData::new);
    byte endpointType = body.endpointType();
    var response = new DescribeClusterResponseData();
    if (endpointType != BROKER_ENDPOINT_TYPE) {
      request.sendResponse(
          response
              .setErrorCode(Errors.MISMATCHED_ENDPOINT_TYPE.code())
              .setErrorMessage(
                  "endpointType=%d is not supported; use bootstrap.servers"
                      .formatted(endpointType)));
      return;
    }
    if (body.includeClusterAuthorizedOperations()) {
      response.setClusterAuthorizedOperations(AuthorizedOperations.getClusterOperations(request));
    }
    ClusterView view = backend.getView();
    response
        .setClusterId(Objects.requireNonNullElse(Brokers.formatClusterId(view), ""))
        .setControllerId(Brokers.getControllerId(view, backend.localNodeId()));
    for (Broker broker : view.getBrokers()) {
      response
          .brokers()
          .add(
              new DescribeClusterBroker()
                  .setBrokerId(broker.nodeId())
                  .setHost(broker.host())
                  .setPort(broker.port())
                  .setRack(Brokers.getRack(broker)));
    }
    request.sendResponse(response);
  }
}
