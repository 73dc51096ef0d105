package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RedirectPolicy;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import java.util.function.Consumer;
import java.util.function.Function;

/** Repeats a lookup of offsets at the presumed leader of its partition until one serves it. */
final class LookupForwarder {
  private static final long BACKOFF_NANOS = MILLISECONDS.toNanos(20);

  private final ForwardingContext context;

  LookupForwarder(ForwardingContext context) {
    this.context = context;
  }

  void getOffsets(
      RedirectPolicy policy,
      ReadProtocol.OffsetsRequest request,
      Consumer<LogService.Offsets> callback) {
    new Lookup<>(
            policy,
            request.partitionId(),
            ReadProtocol.OFFSETS,
            request,
            handler ->
                context
                    .reads()
                    .getOffsets(request.partitionId(), request.expectedLeaderEpoch(), handler),
            LogService.Offsets::error,
            new LogService.Offsets(LogError.NOT_LEADER, -1, -1, null),
            callback)
        .start(context);
  }

  void findBatch(
      RedirectPolicy policy,
      ReadProtocol.SearchRequest request,
      LogService.TimestampParser parser,
      Consumer<LogService.FoundBatch> callback) {
    new Lookup<>(
            policy,
            request.partitionId(),
            ReadProtocol.SEARCH,
            request,
            handler ->
                context
                    .reads()
                    .findBatch(
                        request.partitionId(),
                        request.expectedLeaderEpoch(),
                        request.timestamp(),
                        parser,
                        handler),
            LogService.FoundBatch::error,
            new LogService.FoundBatch(LogError.NOT_LEADER, new byte[0]),
            callback)
        .start(context);
  }

  private record Lookup<Q, R>(
      RedirectPolicy policy,
      int partitionId,
      Endpoint<Q, R> endpoint,
      Q request,
      Consumer<Consumer<R>> localCall,
      Function<R, LogError> errorGetter,
      R timeoutResult,
      Consumer<R> callback) {
    void start(ForwardingContext context) {
      if (context.isUpgradePending() || policy.shouldRedirect(partitionId)) {
        localCall.accept(callback);
      } else {
        sendRequest(context, context.getNanoTime() + ForwardingContext.TIMEOUT_NANOS);
      }
    }

    private void sendRequest(ForwardingContext context, long deadlineNanos) {
      Messenger.Callback<R> handler =
          result -> {
            if (result != null && errorGetter.apply(result) != LogError.NOT_LEADER) {
              callback.accept(result);
            } else if (deadlineNanos - context.getNanoTime() > 0) {
              context
                  .scheduler()
                  .schedule(BACKOFF_NANOS, () -> sendRequest(context, deadlineNanos));
            } else {
              context.reportSilentLeader(policy, partitionId);
              callback.accept(timeoutResult);
            }
          };
      int nodeId = context.findTargetNodeId(partitionId);
      if (nodeId == context.getNodeId()) {
        localCall.accept(handler::handleResponse);
      } else {
        context
            .messenger()
            .call(nodeId, endpoint, request, ForwardingContext.TIMEOUT_NANOS, handler);
      }
    }
  }
}
