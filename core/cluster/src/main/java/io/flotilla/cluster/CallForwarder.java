package io.flotilla.cluster;

import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.codec.MalformedDataException;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes a call through one other node to a leader, or any node, that the caller cannot reach. */
final class CallForwarder {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallForwarder.class);
  private static final Endpoint<ForwardedCall, GroupResponse> FORWARD =
      Endpoint.create("forward-call", Lane.REPLICATION, ForwardedCall.class, GroupResponse.class);

  private record ForwardedCall(
      int leaderNodeId, String endpointName, byte[] request, long timeoutNanos) {}

  private final Messenger messenger;

  CallForwarder(Messenger messenger) {
    this.messenger = messenger;
    messenger.serve(
        FORWARD,
        (_, call, responder) -> {
          Endpoint<?, ?> endpoint = messenger.findEndpoint(call.endpointName);
          if (endpoint != null) {
            callLeader(endpoint, call, responder);
          }
        });
  }

  <Q> void forwardCall(
      int memberNodeId,
      int leaderNodeId,
      Endpoint<Q, GroupResponse> endpoint,
      Q request,
      long timeoutNanos,
      Messenger.Callback<GroupResponse> callback) {
    var call =
        new ForwardedCall(
            leaderNodeId, endpoint.name(), endpoint.requestCodec().encode(request), timeoutNanos);
    messenger.call(memberNodeId, FORWARD, call, timeoutNanos, callback);
  }

  private <Q, R> void callLeader(
      Endpoint<Q, R> endpoint, ForwardedCall call, Consumer<GroupResponse> responder) {
    try {
      messenger.call(
          call.leaderNodeId,
          endpoint,
          endpoint.requestCodec().decode(call.request),
          call.timeoutNanos,
          response -> {
            if (response instanceof GroupResponse groupResponse) {
              responder.accept(groupResponse);
            }
          });
    } catch (MalformedDataException e) {
      LOGGER.warn(
          "Dropped a malformed call: endpoint={} cause={}", endpoint.name(), e.getMessage());
    }
  }
}
