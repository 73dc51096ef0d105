package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminResponse.ProblemKind;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.NodeGroupTable;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Finds the groups that one failure would stop, although all their voters are healthy. */
record PlacementProblems(NodeGroupTable nodeGroupTable, ProblemCollector problems) {
  /** The fewest voters that keep a majority when one fails. */
  private static final int MIN_REPLICATION_FACTOR = 3;

  void addProblems() {
    nodeGroupTable.listGroups().forEach(this::addHostProblem);
    int replicationFactor = nodeGroupTable.getReplicationFactor();
    if (replicationFactor < MIN_REPLICATION_FACTOR) {
      problems.addProblem(
          ProblemKind.LOW_REPLICATION,
          "The cluster has replication_factor=%d, so the loss of one node %s. Adding nodes adds no copies by itself"
              .formatted(
                  replicationFactor,
                  replicationFactor == 1 ? "loses its records" : "stops its groups"),
          _ -> true,
          "flotilla resize --replication-factor 3 --wait");
      return;
    }
    List<String> zones =
        nodeGroupTable.listNodes().stream()
            .filter(node -> !node.retired())
            .map(node -> node.info().zone())
            .distinct()
            .sorted()
            .toList();
    // Nobody expects a cluster in one zone to survive the loss of that zone.
    if (zones.size() > 1) {
      zones.stream().filter(zone -> !zone.isEmpty()).forEach(this::addZoneProblem);
    }
  }

  /** No placement causes this, but a node can restart on the host of another voter. */
  private void addHostProblem(CatalogGroup group) {
    Map<String, Integer> nodeIdsByHost = new HashMap<>();
    for (Member voter : group.configuration().voters()) {
      String host = nodeGroupTable.getNode(voter.nodeId()).info().host();
      Integer otherNodeId = nodeIdsByHost.put(host, voter.nodeId());
      if (otherNodeId != null) {
        problems.addProblem(
            ProblemKind.ZONE_DEPENDENCY,
            "The voters of %s on nodes %d and %d share host '%s', so they fail together. A rebalance separates them if another host has a node"
                .formatted(
                    NameFormatter.formatGroup(group.groupId()), otherNodeId, voter.nodeId(), host),
            problems.selectPartitionsOfGroup(group.groupId()),
            "flotilla rebalance --wait");
        return;
      }
    }
  }

  private void addZoneProblem(String zone) {
    Predicate<Member> isInZone =
        voter -> nodeGroupTable.getNode(voter.nodeId()).info().zone().equals(zone);
    List<CatalogGroup> groups =
        nodeGroupTable.listGroups().stream()
            .filter(group -> !group.configuration().hasQuorum(isInZone.negate()))
            .toList();
    if (groups.isEmpty()) {
      return;
    }
    List<Integer> groupIds = groups.stream().map(CatalogGroup::groupId).toList();
    Member voter =
        groups.getFirst().configuration().voters().stream()
            .filter(isInZone)
            .findFirst()
            .orElseThrow();
    problems.addProblem(
        ProblemKind.ZONE_DEPENDENCY,
        "An outage of zone '%s' would leave no quorum in groups %s%s. Spread the voters of each over at least three zones"
            .formatted(
                zone,
                NameFormatter.formatList(groupIds),
                groupIds.contains(Topology.CATALOG_GROUP_ID) ? " (0 is the catalog)" : ""),
        problems.selectPartitionsOfGroups(new IntOpenHashSet(groupIds)),
        "flotilla node replace %d --with NODE_IN_ANOTHER_ZONE".formatted(voter.nodeId()));
  }
}
