package io.flotilla.simulator.workload;

import io.flotilla.common.log.LogService;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.Route;
import io.flotilla.node.Node;
import io.flotilla.simulator.checker.Checker;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A client's route and connection for one partition. It changes the route only after an error, so
 * after every election and move it first reaches the previous leader, which can forward its
 * requests. A forwarded client uses any node instead, and so does a client with proxies after an
 * election.
 */
final class PartitionClient {
  private static final long METADATA_TIMEOUT_MILLIS = 500;

  private final SimulatedCluster cluster;
  private final Checker checker;
  private final int partitionId;
  private boolean forwarded;
  private boolean proxiesEnabled;
  private boolean usingProxy;
  private @Nullable Route route;
  private @Nullable ClientConnection connection;

  PartitionClient(SimulatedCluster cluster, Checker checker, int partitionId) {
    this.cluster = cluster;
    this.checker = checker;
    this.partitionId = partitionId;
  }

  ClientConnection getConnection() {
    // The Java producer switches between proxies at a refresh, with requests in flight.
    if (connection == null || (usingProxy && cluster.getRandom().nextInt(10) == 0)) {
      connection =
          new ClientConnection(
              cluster,
              route == null || forwarded || usingProxy
                  ? cluster.pickNode()
                  : cluster.getNode(route.leaderNodeId()));
    }
    return connection;
  }

  void enableForwarding() {
    forwarded = true;
  }

  void enableProxies() {
    proxiesEnabled = true;
  }

  /** Returns the service for a request that {@code node} has received on {@code source}. */
  PartitionService getService(Node node, ClientConnection source) {
    return forwarded
        ? source.getForwardingService(node, _ -> false)
        : source.getMigratingService(node, /* clientKey= */ partitionId);
  }

  int getLeaderEpoch() {
    return route == null ? LogService.ANY_LEADER_EPOCH : route.leaderEpoch();
  }

  /** Runs {@code retry} on a new connection: at once after a newer hint, or after a refresh. */
  void reconnect(@Nullable Route hint, Runnable retry) {
    if (checker.arePromisesSuspended(partitionId)) {
      return;
    }
    connection = null;
    usingProxy = false;
    if (mergeRoute(hint)) {
      retry.run();
      return;
    }
    Runnable backOff = () -> cluster.scheduleWithin(5, 60, retry);
    new ClientConnection(cluster, cluster.pickNode())
        .<Optional<Route>>call(
            METADATA_TIMEOUT_MILLIS,
            (node, responder) ->
                responder.accept(Optional.ofNullable(node.getClusterView().findRoute(partitionId))),
            answer -> {
              if (mergeRoute(answer.orElse(null)) && proxiesEnabled && !forwarded) {
                cluster.getLog().incrementCounter("Producer uses a proxy");
                usingProxy = true;
              }
              backOff.run();
            },
            backOff);
  }

  private boolean mergeRoute(@Nullable Route candidate) {
    if (candidate == null) {
      return false;
    }
    checker.handleRoute(candidate);
    boolean newer = route == null || candidate.leaderEpoch() > route.leaderEpoch();
    if (newer) {
      route = candidate;
    }
    return newer;
  }
}
