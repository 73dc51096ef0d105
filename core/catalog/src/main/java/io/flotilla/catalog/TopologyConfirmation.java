package io.flotilla.catalog;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Waits until the nodes have the catalog's current topology. Clients treat a denial as fatal, so a
 * grant must be in effect everywhere when its command returns. A deletion must also survive a
 * crash.
 */
final class TopologyConfirmation {
  record Result(boolean current) {}

  /** Served by every node. */
  static final Endpoint<Endpoint.Empty, Result> ENDPOINT =
      Endpoint.create("confirm-topology", Lane.CONTROL, Endpoint.Empty.class, Result.class);

  private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private TopologyConfirmation() {}

  /** {@code current} is whether the node has the catalog's topology in memory. */
  static void answerWhenSaved(Cluster cluster, boolean current, Consumer<Result> responder) {
    cluster.waitForSavedTopology(
        TIMEOUT_NANOS, saved -> responder.accept(new Result(current && saved)));
  }

  /** {@code callback} gets the unretired nodes that did not confirm in time. */
  static void confirmOnAllNodes(
      Messenger messenger, Topology topology, Consumer<List<Integer>> callback) {
    List<Integer> nodeIds = Topologies.listUnretiredNodeIds(topology);
    messenger.callAll(
        nodeIds,
        ENDPOINT,
        new Endpoint.Empty(),
        TIMEOUT_NANOS,
        results ->
            callback.accept(
                nodeIds.stream()
                    .filter(id -> !new Result(true).equals(results.get(id)))
                    .sorted()
                    .toList()));
  }
}
