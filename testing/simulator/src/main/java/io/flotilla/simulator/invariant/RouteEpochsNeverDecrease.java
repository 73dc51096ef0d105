package io.flotilla.simulator.invariant;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.node.replica.Replica;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.Map;

/**
 * A process never replaces a route by one of a lower leader epoch. The next publication would
 * otherwise hide the outdated route.
 */
final class RouteEpochsNeverDecrease implements Invariant {
  private record RouteKey(int nodeId, long startNanos, int partitionId) {}

  private final Map<RouteKey, Route> latestRoutes = new HashMap<>();

  @Override
  public void inspectReplica(SimulatedNode node, Replica replica) {
    ClusterView view = requireNonNull(node.findNode()).getClusterView();
    for (Topic topic : view.getTopics().values()) {
      for (int partitionId : topic.partitionIds()) {
        Route route = view.findRoute(partitionId);
        if (route != null) {
          checkRoute(node, route);
        }
      }
    }
  }

  private void checkRoute(SimulatedNode node, Route route) {
    Route previous =
        latestRoutes.put(
            new RouteKey(node.getNodeId(), node.getStartNanos(), route.partitionId()), route);
    if (previous != null && route.leaderEpoch() < previous.leaderEpoch()) {
      throw new PromiseViolation(
          "Leader epoch of a route decreases",
          "nodeId=%d previous=%s route=%s".formatted(node.getNodeId(), previous, route));
    }
  }
}
