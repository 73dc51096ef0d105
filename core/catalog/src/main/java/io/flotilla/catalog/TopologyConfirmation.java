package io.flotilla.catalog;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import java.time.Duration;
import java.util.List;
import java.util.Set;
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

  private static final long PING_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  /** An unconfirmed removal fails, which a node that is merely slow should not cause. */
  private static final int REMOVAL_ATTEMPT_COUNT = 3;

  private TopologyConfirmation() {}

  /** {@code current} is whether the node has the catalog's topology in memory. */
  static void answerWhenSaved(Cluster cluster, boolean current, Consumer<Result> responder) {
    cluster.waitForSavedTopology(
        TIMEOUT_NANOS, saved -> responder.accept(new Result(current && saved)));
  }

  /**
   * Like {@link #confirmOnNodes}, for every node that can serve clients, as a retired one does
   * while it runs. Unless {@code topology} is {@code current}, the local node counts as
   * unconfirmed.
   */
  static void confirmRemoval(
      Messenger messenger, Topology topology, boolean current, Consumer<List<Integer>> callback) {
    List<Integer> allIds = topology.nodes().stream().map(NodeInfo::nodeId).toList();
    Consumer<List<Integer>> completion =
        nodeIds ->
            callback.accept(
                current || !nodeIds.isEmpty() ? nodeIds : List.of(messenger.getLocalNodeId()));
    omitSilentRetiredNodes(
        messenger,
        topology,
        allIds,
        nodeIds ->
            confirmRepeatedly(
                messenger,
                nodeIds,
                REMOVAL_ATTEMPT_COUNT,
                // The removal can be that of a retired node's own certificate.
                unconfirmedIds ->
                    omitSilentRetiredNodes(messenger, topology, unconfirmedIds, completion)));
  }

  private static void omitSilentRetiredNodes(
      Messenger messenger,
      Topology topology,
      List<Integer> nodeIds,
      Consumer<List<Integer>> callback) {
    Set<Integer> retiredIds = Set.copyOf(topology.retiredNodeIds());
    messenger.callAll(
        nodeIds.stream().filter(retiredIds::contains).toList(),
        CatalogEndpoints.PING,
        new Endpoint.Empty(),
        PING_TIMEOUT_NANOS,
        pings ->
            callback.accept(
                nodeIds.stream()
                    .filter(id -> !retiredIds.contains(id) || pings.containsKey(id))
                    .toList()));
  }

  private static void confirmRepeatedly(
      Messenger messenger,
      List<Integer> nodeIds,
      int attemptCount,
      Consumer<List<Integer>> callback) {
    confirmOnNodes(
        messenger,
        nodeIds,
        attemptCount == 1
            ? callback
            : unconfirmedIds ->
                confirmRepeatedly(messenger, unconfirmedIds, attemptCount - 1, callback));
  }

  /** {@code callback} gets those of {@code nodeIds} that did not confirm in time. */
  static void confirmOnNodes(
      Messenger messenger, List<Integer> nodeIds, Consumer<List<Integer>> callback) {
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
