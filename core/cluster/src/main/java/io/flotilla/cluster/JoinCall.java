package io.flotilla.cluster;

import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Endpoint.Empty;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.schema.Since;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks a member for what a joining node needs. An isolated cluster answers at an endpoint of its
 * own, so that a release that would ignore its allowed addresses cannot join it.
 */
final class JoinCall {
  /** {@code allowedAddresses} is empty unless the cluster is isolated. */
  record ClusterState(
      BootstrapRecord bootstrapRecord,
      EncodedTopology topology,
      List<String> allowedAddresses,
      @Since(3) long copyId) {}

  private record OpenClusterState(BootstrapRecord bootstrapRecord, EncodedTopology topology) {}

  private static final Endpoint<Empty, OpenClusterState> JOIN =
      Endpoint.create("join", Lane.BULK, Empty.class, OpenClusterState.class);
  private static final Endpoint<Empty, ClusterState> JOIN_ISOLATED =
      Endpoint.create("join-isolated", Lane.BULK, Empty.class, ClusterState.class);

  private final Messenger.Callback<ClusterState> callback;
  private boolean completed;

  private JoinCall(Messenger.Callback<ClusterState> callback) {
    this.callback = callback;
  }

  /** {@code stateSource} returns null while the local node has not joined. */
  static void serve(Messenger messenger, Supplier<@Nullable ClusterState> stateSource) {
    messenger.serveDiscovery(
        JOIN,
        (_, _, responder) -> {
          ClusterState state = stateSource.get();
          if (state != null && state.allowedAddresses.isEmpty()) {
            responder.accept(new OpenClusterState(state.bootstrapRecord, state.topology));
          }
        });
    messenger.serveDiscovery(
        JOIN_ISOLATED,
        (_, _, responder) -> {
          ClusterState state = stateSource.get();
          if (state != null && !state.allowedAddresses.isEmpty()) {
            responder.accept(state);
          }
        });
  }

  static void send(
      ClusterContext context, String address, Messenger.Callback<ClusterState> callback) {
    var call = new JoinCall(callback);
    Messenger messenger = context.messenger();
    long timeoutNanos = context.tuning().bulkTimeoutNanos();
    messenger.callAddress(address, JOIN, new Empty(), timeoutNanos, call::handleOpenState);
    messenger.callAddress(address, JOIN_ISOLATED, new Empty(), timeoutNanos, call::completeCall);
  }

  private void handleOpenState(@Nullable OpenClusterState state) {
    completeCall(
        state == null
            ? null
            : new ClusterState(state.bootstrapRecord, state.topology, List.of(), 0));
  }

  private void completeCall(@Nullable ClusterState state) {
    if (!completed) {
      completed = true;
      callback.handleResponse(state);
    }
  }
}
