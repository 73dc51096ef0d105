package io.flotilla.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.cluster.protocol.TopologySummary;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Selects the topology that a recovery of the catalog adopts. The highest version alone does not
 * tell, because a catalog that has lost entries reuses their versions.
 */
final class TopologySelector {
  /** Served by every node. */
  static final Endpoint<Endpoint.Empty, TopologySummary> SUMMARY =
      Endpoint.create(
          "get-topology-summary", Lane.CONTROL, Endpoint.Empty.class, TopologySummary.class);

  private static final long SUMMARY_TIMEOUT_NANOS = MILLISECONDS.toNanos(600);
  private static final long FETCH_TIMEOUT_NANOS = MILLISECONDS.toNanos(5000);

  private static final Comparator<TopologySummary> ORDER =
      Comparator.<TopologySummary>comparingLong(
              summary -> Recovery.getGeneration(summary.version()))
          .thenComparingInt(TopologySummary::nextPartitionId)
          .thenComparingInt(TopologySummary::nextGroupId)
          .thenComparingLong(TopologySummary::topicsVersion)
          .thenComparingLong(TopologySummary::version);

  private TopologySelector() {}

  /**
   * Passes the topology with the most issued IDs, and then the latest topics and users, or null if
   * its node does not answer. Its version is at least that of every node that has answered.
   */
  static void selectTopology(
      Messenger messenger, Topology local, Messenger.Callback<Topology> callback) {
    messenger.callAll(
        local.nodes().stream().map(NodeInfo::nodeId).toList(),
        SUMMARY,
        new Endpoint.Empty(),
        SUMMARY_TIMEOUT_NANOS,
        summaries -> fetchBest(messenger, local, summaries, callback));
  }

  private static void fetchBest(
      Messenger messenger,
      Topology local,
      Map<Integer, TopologySummary> summariesByNode,
      Messenger.Callback<Topology> callback) {
    TopologySummary localSummary = TopologySummary.create(local);
    int nodeId =
        summariesByNode.entrySet().stream()
            .filter(entry -> ORDER.compare(entry.getValue(), localSummary) > 0)
            .max(Map.Entry.comparingByValue(ORDER))
            .map(Map.Entry::getKey)
            .orElse(messenger.getLocalNodeId());
    fetchTopology(
        messenger,
        nodeId,
        callback,
        best -> {
          TopologySummary bestSummary = TopologySummary.create(best);
          // A recovery adopts a topology only above the version of the surviving state.
          long version =
              summariesByNode.values().stream()
                  .filter(summary -> !summary.equals(bestSummary))
                  .mapToLong(summary -> summary.version() + 1)
                  .reduce(best.version(), Math::max);
          Topology selected = Topologies.replaceVersion(best, version);
          var divergence = new TopologyDivergence(selected, summariesByNode);
          Integer otherNodeId = divergence.findOtherNode(ORDER);
          if (otherNodeId == null) {
            callback.handleResponse(selected);
          } else {
            fetchTopology(
                messenger,
                otherNodeId,
                callback,
                other -> callback.handleResponse(divergence.combineTopologies(other)));
          }
        });
  }

  /** Passes null to {@code failureCallback} if the node does not answer. */
  private static void fetchTopology(
      Messenger messenger,
      int nodeId,
      Messenger.Callback<Topology> failureCallback,
      Consumer<Topology> callback) {
    messenger.call(
        nodeId,
        ControlEndpoints.GET_TOPOLOGY,
        new Endpoint.Empty(),
        FETCH_TIMEOUT_NANOS,
        response -> {
          if (response instanceof GroupResponse.Encoded(byte[] bytes)) {
            callback.accept(ControlEndpoints.TOPOLOGY_CODEC.decode(bytes));
          } else {
            failureCallback.handleResponse(null);
          }
        });
  }
}
