package io.flotilla.cluster;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks another node for the routes that it leads and for its topology version. Every node serves
 * these polls. Before format version 4, a node without relays polls all nodes in rotation.
 */
final class RoutePoller {
  /** Identifies the set of routes that a node has published. */
  private record Revision(long processId, long publicationCount) {
    static final Revision NONE = new Revision(0, 0);
  }

  /** {@code routes} is empty if the request had the same revision. */
  private record Response(Revision revision, long topologyVersion, PackedRoutes routes) {}

  private static final Endpoint<Revision, Response> POLL =
      Endpoint.create("poll-routes", Lane.REPLICATION, Revision.class, Response.class);

  private final ClusterContext context;
  private final RouteTable table;
  private final TopologyStore topologies;
  private final TopologyRecency recency;
  private final Int2ObjectMap<Revision> revisionsByNode = new Int2ObjectOpenHashMap<>();
  private final IntSet pendingNodeIds = new IntOpenHashSet();
  private long publicationCount;
  private @Nullable PackedRoutes localRoutes;
  private int rotationIndex;

  RoutePoller(
      ClusterContext context, RouteTable table, TopologyStore topologies, TopologyRecency recency) {
    this.context = context;
    this.table = table;
    this.topologies = topologies;
    this.recency = recency;
    this.rotationIndex = context.getNodeId();
  }

  /** {@code pollListener} gets the ID of each node that polls the local one. */
  void serve(IntConsumer pollListener) {
    table.addPublicationListener(
        _ -> {
          publicationCount++;
          localRoutes = null;
        });
    context
        .messenger()
        .serve(
            POLL,
            (nodeId, revision, responder) -> {
              responder.accept(createResponse(revision));
              pollListener.accept(nodeId);
            });
  }

  void pollNextNodes() {
    List<NodeInfo> nodes = Topologies.listUnretiredNodes(topologies.getTopology());
    for (int i = 0; i < Math.min(nodes.size(), context.tuning().pollFanOut()); i++) {
      rotationIndex = (rotationIndex + 1) % nodes.size();
      pollNode(nodes.get(rotationIndex).nodeId(), () -> {});
    }
  }

  /** {@code onMerged} runs if the node answers, and no earlier poll of it was pending. */
  void pollNode(int nodeId, Runnable onMerged) {
    long requestNanos = context.scheduler().getNanoTime();
    if (nodeId != context.getNodeId() && pendingNodeIds.add(nodeId)) {
      context
          .messenger()
          .call(
              nodeId,
              POLL,
              revisionsByNode.getOrDefault(nodeId, Revision.NONE),
              context.tuning().callTimeoutNanos(),
              response -> {
                handleResponse(nodeId, response, requestNanos);
                if (response != null) {
                  onMerged.run();
                }
              });
    }
  }

  private void handleResponse(int nodeId, @Nullable Response response, long requestNanos) {
    pendingNodeIds.remove(nodeId);
    if (response != null) {
      revisionsByNode.put(nodeId, response.revision);
      table.mergeRoutes(response.routes.unpack());
      topologies.offerVersion(nodeId, response.topologyVersion);
      recency.recordVersion(response.topologyVersion, requestNanos);
    }
  }

  private Response createResponse(Revision knownRevision) {
    Revision revision = new Revision(context.processId(), publicationCount);
    if (localRoutes == null) {
      localRoutes = PackedRoutes.pack(table.listRoutesOfLeader(context.getNodeId()));
    }
    return new Response(
        revision,
        topologies.getEncoded().version(),
        revision.equals(knownRevision) ? PackedRoutes.EMPTY : localRoutes);
  }
}
