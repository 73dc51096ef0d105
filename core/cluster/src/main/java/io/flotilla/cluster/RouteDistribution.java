package io.flotilla.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Route;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Connects the local route table to the other nodes. The node publishes to all relays and watches
 * all of them, so the loss of one causes no failover delay and no reload. Relays watch each other.
 */
final class RouteDistribution {
  /** Exceeds the timeout of a poll, so that two nodes do not keep answering a poll with a poll. */
  private static final long FORWARD_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final ClusterContext context;
  private final RouteTable table;
  private final TopologyStore topologies;
  private final TopologyRecency recency;
  private final Map<Integer, RelayLink> linksByNode = new TreeMap<>();
  private final Map<Integer, Long> forwardNanosByNode = new TreeMap<>();

  RouteDistribution(ClusterContext context, RouteTable table, TopologyStore topologies) {
    this.context = context;
    this.table = table;
    this.topologies = topologies;
    recency = new TopologyRecency(context, table, topologies);
  }

  /** Called when the node has joined. Routes that were published earlier are delivered too. */
  void start() {
    RouteRelay.serve(context, table, topologies);
    RoutePoller poller = new RoutePoller(context, table, topologies, recency);
    poller.serve(nodeId -> forwardRoutes(poller, nodeId));
    table.addPublicationListener(this::enqueueRoutes);
    topologies.addListener(this::updateLinks);
    updateLinks(topologies.getTopology());
    context
        .scheduler()
        .scheduleRepeatedly(
            context.tuning().discoveryIntervalNanos(),
            () -> {
              if (areRelaysUnreachable()) {
                poller.pollNextNodes();
              } else if (linksByNode.isEmpty()) {
                // The only member of the catalog has no relay to compare its topology with.
                recency.recordVersion(
                    topologies.getTopology().version(), context.scheduler().getNanoTime());
              }
            });
  }

  /** The local node does not count: it may have left the catalog while it was down. */
  boolean areRelaysUnreachable() {
    return !linksByNode.isEmpty()
        && linksByNode.values().stream().noneMatch(RelayLink::isReachable);
  }

  private void enqueueRoutes(List<Route> routes) {
    linksByNode.values().forEach(link -> link.enqueueRoutes(routes));
  }

  /** A node that polls reaches no relay, so the other members of its groups deliver its routes. */
  private void forwardRoutes(RoutePoller poller, int nodeId) {
    long nowNanos = context.scheduler().getNanoTime();
    Long forwardNanos = forwardNanosByNode.get(nodeId);
    if (areRelaysUnreachable()
        || (forwardNanos != null && nowNanos - forwardNanos < FORWARD_INTERVAL_NANOS)) {
      return;
    }
    forwardNanosByNode.put(nodeId, nowNanos);
    if (topologies.getTopology().groups().stream()
        .map(Topologies::listMemberNodeIds)
        .anyMatch(ids -> ids.contains(nodeId) && ids.contains(context.getNodeId()))) {
      poller.pollNode(nodeId, () -> enqueueRoutes(table.listRoutesOfLeader(nodeId)));
    }
  }

  private void updateLinks(Topology topology) {
    List<Integer> relayNodeIds = Topologies.listRelayNodeIds(topology);
    for (int nodeId : List.copyOf(linksByNode.keySet())) {
      if (!relayNodeIds.contains(nodeId)) {
        requireNonNull(linksByNode.remove(nodeId)).close();
      }
    }
    for (int nodeId : relayNodeIds) {
      if (nodeId != context.getNodeId() && !linksByNode.containsKey(nodeId)) {
        RelayLink link = new RelayLink(context, table, topologies, recency, nodeId);
        linksByNode.put(nodeId, link);
        link.sendWatch();
      }
    }
  }
}
