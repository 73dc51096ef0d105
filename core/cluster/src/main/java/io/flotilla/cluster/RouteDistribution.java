package io.flotilla.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Connects the local route table to the other nodes. The node publishes to all relays and watches
 * all of them, so the loss of one causes no failover delay and no reload. Relays watch each other.
 * In a large cluster, only two of the watches are answered at each change.
 */
final class RouteDistribution {
  /** Exceeds the timeout of a poll, so that two nodes do not keep answering a poll with a poll. */
  private static final long FORWARD_INTERVAL_NANOS = SECONDS.toNanos(1);

  private static final int ACTIVE_RELAY_COUNT = 2;
  private static final int LARGE_CLUSTER_NODE_COUNT = 32;

  /**
   * Keeps the connections for topology fetches below the transport's idle timeout. Otherwise the
   * first change after a quiet period would cause a TLS handshake of every node with a relay.
   */
  private static final Endpoint<Endpoint.Empty, Endpoint.Empty> KEEP_ALIVE =
      Endpoint.create("keep-alive", Lane.BULK, Endpoint.Empty.class, Endpoint.Empty.class);

  private static final long KEEP_ALIVE_INTERVAL_NANOS = SECONDS.toNanos(45);

  private final ClusterContext context;
  private final RouteTable table;
  private final TopologyStore topologies;
  private final TopologyRecency recency;
  private final SubstituteRelays substitutes;
  private final Map<Integer, RelayLink> linksByNode = new TreeMap<>();
  private final Map<Integer, Long> forwardNanosByNode = new TreeMap<>();

  RouteDistribution(ClusterContext context, RouteTable table, TopologyStore topologies) {
    this.context = context;
    this.table = table;
    this.topologies = topologies;
    recency = new TopologyRecency(context, table, topologies);
    substitutes = new SubstituteRelays(context, nodeId -> openLink(nodeId, () -> false));
  }

  /** Called when the node has joined. Routes that were published earlier are delivered too. */
  void start() {
    RouteRelay.serve(context, table, topologies, this::forwardPublication);
    RoutePoller poller = new RoutePoller(context, table, topologies, recency);
    poller.serve(nodeId -> forwardRoutes(poller, nodeId));
    table.addPublicationListener(this::enqueueRoutes);
    topologies.addListener(this::updateLinks);
    updateLinks(topologies.getTopology());
    context
        .scheduler()
        .scheduleRepeatedly(context.tuning().discoveryIntervalNanos(), () -> checkRelays(poller));
    context.scheduler().scheduleRepeatedly(FORWARD_INTERVAL_NANOS, () -> pollGroupMembers(poller));
    context.messenger().serve(KEEP_ALIVE, (_, request, responder) -> responder.accept(request));
    // The phase differs between nodes that have started together.
    context
        .scheduler()
        .schedule(context.processId() % KEEP_ALIVE_INTERVAL_NANOS, this::sendKeepAlives);
  }

  private void sendKeepAlives() {
    context.scheduler().schedule(KEEP_ALIVE_INTERVAL_NANOS, this::sendKeepAlives);
    if (isLargeCluster()) {
      context
          .messenger()
          .callAll(
              List.copyOf(linksByNode.keySet()),
              KEEP_ALIVE,
              new Endpoint.Empty(),
              context.tuning().bulkTimeoutNanos(),
              _ -> {});
    }
  }

  private boolean isLargeCluster() {
    return topologies.getTopology().nodes().size() >= LARGE_CLUSTER_NODE_COUNT;
  }

  private void checkRelays(RoutePoller poller) {
    if (!areRelaysUnreachable()) {
      substitutes.closeLinks();
      if (linksByNode.isEmpty()) {
        // The only member of the catalog has no relay to compare its topology with.
        recency.recordVersion(
            topologies.getTopology().version(), context.scheduler().getNanoTime());
      }
    } else if (context.messenger().getFormatVersion() < 4) {
      // Release 0.3 publishes to no substitute.
      poller.pollNextNodes();
    } else {
      substitutes.updateLinks(topologies.getTopology());
    }
  }

  /** Asks them to deliver the local routes; see {@link #forwardRoutes}. */
  private void pollGroupMembers(RoutePoller poller) {
    if (areRelaysUnreachable()) {
      listGroupMemberIds().forEach(nodeId -> poller.pollNode(nodeId, () -> {}));
    }
  }

  private List<Integer> listGroupMemberIds() {
    int localNodeId = context.getNodeId();
    return topologies.getTopology().groups().stream()
        .filter(
            group ->
                group.voterNodeIds().contains(localNodeId)
                    || group.learnerNodeIds().contains(localNodeId))
        .flatMap(group -> Topologies.listMemberNodeIds(group).stream())
        .distinct()
        .toList();
  }

  /** The local node does not count: it may have left the catalog while it was down. */
  boolean areRelaysUnreachable() {
    return !linksByNode.isEmpty()
        && linksByNode.values().stream().noneMatch(RelayLink::isReachable);
  }

  private void enqueueRoutes(List<Route> routes) {
    linksByNode.values().forEach(link -> link.enqueueRoutes(routes));
    substitutes.enqueueRoutes(routes);
  }

  /** Only the nodes that have chosen a substitute watch it, so it passes new routes on. */
  private void forwardPublication(List<Route> changes) {
    if (!isRelay()) {
      enqueueRoutes(changes);
    }
  }

  private boolean isRelay() {
    return Topologies.listRelayNodeIds(topologies.getTopology()).contains(context.getNodeId());
  }

  /** The active relays are the first that answer, in a rotation by the local node ID. */
  private boolean isStandby(int relayNodeId) {
    if (!isLargeCluster() || isRelay()) {
      return false;
    }
    List<Integer> nodeIds = new ArrayList<>(linksByNode.keySet());
    Collections.rotate(nodeIds, context.getNodeId());
    return nodeIds.stream()
            .takeWhile(nodeId -> nodeId != relayNodeId)
            .filter(nodeId -> requireNonNull(linksByNode.get(nodeId)).isReachable())
            .count()
        >= ACTIVE_RELAY_COUNT;
  }

  private RelayLink openLink(int nodeId, BooleanSupplier standby) {
    RelayLink link = new RelayLink(context, table, topologies, recency, nodeId, standby);
    // Deferred, because the role of a link depends on the others.
    context.scheduler().execute(link::sendWatch);
    return link;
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
    if (listGroupMemberIds().contains(nodeId)) {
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
        linksByNode.put(nodeId, openLink(nodeId, () -> isStandby(nodeId)));
      }
    }
  }
}
