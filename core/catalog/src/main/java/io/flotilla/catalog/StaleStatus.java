package io.flotilla.catalog;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.controller.StatusRecords;
import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A status without the catalog: the local topology and routes, and which nodes answer a ping. */
final class StaleStatus {
  private static final long PING_TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();

  private final Cluster cluster;
  private final Topology topology;
  private final Set<Integer> upNodeIds;
  private final Set<Integer> listedNodeIds = new HashSet<>();
  private final Map<Integer, Integer> leaders = new HashMap<>();

  private StaleStatus(Cluster cluster, Topology topology, Set<Integer> upNodeIds) {
    this.cluster = cluster;
    this.topology = topology;
    this.upNodeIds = upNodeIds;
  }

  /** The node has joined, so its topology has nodes and the catalog group. */
  static void collectStatus(
      Cluster cluster, Messenger messenger, Consumer<AdminResponse.Status> callback) {
    Topology topology = cluster.getTopology();
    messenger.callAll(
        topology.nodes().stream().map(NodeInfo::nodeId).toList(),
        CatalogEndpoints.PING,
        new Endpoint.Empty(),
        PING_TIMEOUT_NANOS,
        responses ->
            new StaleStatus(cluster, topology, responses.keySet())
                .collectLeaders(messenger, callback));
  }

  /** A group without partitions has no route that names its leader. */
  private void collectLeaders(Messenger messenger, Consumer<AdminResponse.Status> callback) {
    messenger.callAll(
        List.copyOf(upNodeIds),
        ControlEndpoints.LIST_LEADERSHIPS,
        new Endpoint.Empty(),
        PING_TIMEOUT_NANOS,
        responses -> {
          responses.forEach(
              (nodeId, leaderships) ->
                  leaderships.groupIds().forEach(groupId -> leaders.put(groupId, nodeId)));
          listedNodeIds.addAll(responses.keySet());
          leaders.remove(Topology.CATALOG_GROUP_ID);
          callback.accept(createStatus());
        });
  }

  private AdminResponse.Status createStatus() {
    Int2IntOpenHashMap replicaCounts = new Int2IntOpenHashMap();
    for (Topology.Group group : topology.groups()) {
      Stream.concat(group.voterNodeIds().stream(), group.learnerNodeIds().stream())
          .forEach(id -> replicaCounts.addTo(id, 1));
    }
    return StatusRecords.createStatus(
        /* healthy= */ false,
        /* stale= */ true,
        topology.nodes().stream()
            .map(
                node ->
                    StatusRecords.createNodeStatus(
                        node,
                        getState(node.nodeId(), replicaCounts.get(node.nodeId())),
                        replicaCounts.get(node.nodeId())))
            // A command for a copy would follow these addresses to the original.
            .map(
                node ->
                    cluster.isUsableAddress(node.peerAddress())
                        ? node
                        : node.withoutClientAddresses())
            .toList(),
        describeGroups());
  }

  private AdminResponse.NodeState getState(int nodeId, int replicaCount) {
    boolean retired = topology.retiredNodeIds().contains(nodeId);
    if (retired && replicaCount == 0) {
      return AdminResponse.NodeState.RETIRED;
    }
    if (!upNodeIds.contains(nodeId)) {
      return AdminResponse.NodeState.DOWN;
    }
    return retired ? AdminResponse.NodeState.RETIRING : AdminResponse.NodeState.UP;
  }

  /** A route outlives its leader's quorum, because only an election replaces it. */
  private boolean hasMajority(Topology.Group group) {
    return group.voterNodeIds().stream().filter(upNodeIds::contains).count()
        > group.voterNodeIds().size() / 2;
  }

  /** Terms are unknown here and are reported as 0. */
  private List<AdminResponse.GroupStatus> describeGroups() {
    ClusterView view = cluster.getView();
    Int2IntOpenHashMap partitionCounts = new Int2IntOpenHashMap();

    for (Topic topic : topology.topics()) {
      for (int partitionId : topic.partitionIds()) {
        Route route = view.findRoute(partitionId);
        if (route != null) {
          partitionCounts.addTo(route.groupId(), 1);
          // A route outlives its leadership, so it counts only if its node has not listed those.
          if (upNodeIds.contains(route.leaderNodeId())
              && !listedNodeIds.contains(route.leaderNodeId())) {
            leaders.putIfAbsent(route.groupId(), route.leaderNodeId());
          }
        }
      }
    }
    return topology.groups().stream()
        .map(
            group ->
                new AdminResponse.GroupStatus(
                    group.groupId(),
                    hasMajority(group) ? leaders.get(group.groupId()) : null,
                    0,
                    group.voterNodeIds(),
                    List.of(),
                    group.learnerNodeIds(),
                    partitionCounts.get(group.groupId())))
        .toList();
  }
}
