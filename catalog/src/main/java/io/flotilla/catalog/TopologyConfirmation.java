package io.flotilla.catalog;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import java.time.Duration;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Waits until the nodes have the catalog's current topology. Clients treat a denial as fatal, so a
 * grant must be in effect everywhere when its command returns.
 */
final class TopologyConfirmation {
  record Result(boolean current) {}

  /** Served by every node. */
  static final Endpoint<Endpoint.Empty, Result> ENDPOINT =
      Endpoint.create("confirm-topology", Lane.CONTROL, Endpoint.Empty.class, Result.class);

  private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final SortedSet<Integer> unconfirmedNodeIds = new TreeSet<>();
  private int pendingCount;

  private TopologyConfirmation() {}

  /** {@code callback} gets the unretired nodes that did not confirm in time. */
  static void confirmOnAllNodes(
      Messenger messenger, Topology topology, Consumer<List<Integer>> callback) {
    var confirmation = new TopologyConfirmation();
    List<Integer> nodeIds =
        topology.nodes().stream()
            .map(NodeInfo::nodeId)
            .filter(nodeId -> !topology.retiredNodeIds().contains(nodeId))
            .toList();
    confirmation.pendingCount = nodeIds.size();
    for (int nodeId : nodeIds) {
      messenger.call(
          nodeId,
          ENDPOINT,
          new Endpoint.Empty(),
          TIMEOUT_NANOS,
          result -> {
            if (result == null || !result.current()) {
              confirmation.unconfirmedNodeIds.add(nodeId);
            }
            if (--confirmation.pendingCount == 0) {
              callback.accept(List.copyOf(confirmation.unconfirmedNodeIds));
            }
          });
    }
  }
}
