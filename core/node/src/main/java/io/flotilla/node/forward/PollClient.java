package io.flotilla.node.forward;

import io.flotilla.common.log.LogReader;
import java.util.List;
import java.util.function.Consumer;

/** Polls the partitions that one node leads, which can be the local node. */
final class PollClient {
  private final ForwardingContext context;
  private final ReadServer localServer;

  PollClient(ForwardingContext context, ReadServer localServer) {
    this.localServer = localServer;
    this.context = context;
  }

  /**
   * Returns an action that ends the wait at the leader. {@code callback} never runs before this
   * method returns, and gets no partition if the node has not served the poll.
   */
  Runnable startPoll(
      int nodeId,
      List<ReadProtocol.Position> positions,
      int minBytes,
      int maxBytes,
      long maxWaitNanos,
      Consumer<List<LogReader.PartitionData>> callback) {
    var pollId = new ReadProtocol.PollId(context.random().nextLong());
    var request =
        new ReadProtocol.PollRequest(
            pollId, positions, minBytes, maxBytes, maxWaitNanos, context.getPollTopologyVersion());
    if (nodeId == context.getNodeId()) {
      return localServer.startLocalPoll(request, callback);
    }
    Runnable cancellation =
        () -> context.messenger().send(nodeId, ReadProtocol.CANCEL_POLL, pollId);
    context
        .messenger()
        .call(
            nodeId,
            ReadProtocol.POLL,
            request,
            maxWaitNanos + ForwardingContext.TIMEOUT_NANOS,
            response -> {
              if (response == null) {
                // The poll can still be waiting for the leader's memory.
                cancellation.run();
              }
              callback.accept(response == null ? List.of() : response.partitions());
            });
    return cancellation;
  }
}
