package io.flotilla.cluster;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Route;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The relays of a node that reaches no member of the catalog: the first nodes that answer, in an
 * order that is the same on every node. So nodes that reach each other agree without an election.
 * The links to the silent nodes before them stay open, to notice their return.
 */
final class SubstituteRelays {
  private static final int RELAY_COUNT = 2;

  private final ClusterContext context;
  private final IntFunction<RelayLink> linkFactory;
  private final Map<Integer, RelayLink> linksByNode = new LinkedHashMap<>();

  /** {@code linkFactory} opens a link to the node with the given ID. */
  SubstituteRelays(ClusterContext context, IntFunction<RelayLink> linkFactory) {
    this.context = context;
    this.linkFactory = linkFactory;
  }

  /** Opens links to further nodes while too few answer, and closes those that are not needed. */
  void updateLinks(Topology topology) {
    Map<Integer, RelayLink> unusedLinks = new LinkedHashMap<>(linksByNode);
    int maxNewLinkCount = Math.clamp(linksByNode.size() / 2, RELAY_COUNT, getMaxNewLinkCount());
    int newLinkCount = 0;
    int confirmedCount = 0;
    for (int nodeId : listCandidateIds(topology)) {
      if (confirmedCount == RELAY_COUNT) {
        break;
      }
      RelayLink link = unusedLinks.remove(nodeId);
      if (link != null) {
        confirmedCount += link.isConfirmed() ? 1 : 0;
      } else if (newLinkCount++ < maxNewLinkCount) {
        linksByNode.put(nodeId, linkFactory.apply(nodeId));
      }
    }
    unusedLinks.values().forEach(RelayLink::close);
    linksByNode.keySet().removeAll(unusedLinks.keySet());
  }

  void closeLinks() {
    linksByNode.values().forEach(RelayLink::close);
    linksByNode.clear();
  }

  void enqueueRoutes(List<Route> routes) {
    linksByNode.values().forEach(link -> link.enqueueRoutes(routes));
  }

  private int getMaxNewLinkCount() {
    return Math.max(RELAY_COUNT, context.tuning().pollFanOut());
  }

  /** Ordered by a hash, because nodes with adjacent IDs tend to fail together. */
  private List<Integer> listCandidateIds(Topology topology) {
    List<Integer> relayNodeIds = Topologies.listRelayNodeIds(topology);
    return Topologies.listUnretiredNodeIds(topology).stream()
        .filter(nodeId -> nodeId != context.getNodeId() && !relayNodeIds.contains(nodeId))
        .sorted(Comparator.comparingInt(nodeId -> HashCommon.murmurHash3(nodeId.intValue())))
        .toList();
  }
}
