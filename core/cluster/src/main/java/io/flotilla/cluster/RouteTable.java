package io.flotilla.cluster;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Connectivity;
import io.flotilla.common.log.GroupHealth;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The route with the highest known epoch of each partition. Confined to the node thread. */
public final class RouteTable {
  private final List<Consumer<List<Route>>> changeListeners = new ArrayList<>();
  private final List<Consumer<List<Route>>> publicationListeners = new ArrayList<>();
  private final List<BiConsumer<Route, Route>> replacementListeners = new ArrayList<>();

  /** The partitions of the topology's topics. The route of a deleted partition never changes. */
  private final BitSet listedPartitionIds = new BitSet();

  /** Counts the routes of {@link #listedPartitionIds} only. */
  private final Int2IntOpenHashMap routeCountsByLeader = new Int2IntOpenHashMap();

  private RouteArray routes = RouteArray.EMPTY;
  private long digest;
  private int highestLeaderEpoch = -1;
  private Topology topology = Topologies.EMPTY;
  private IntSet excludedNodeIds = IntSet.of();
  private IntSet hiddenNodeIds = IntSet.of();

  /** The only field that other threads read. */
  private volatile ImmutableClusterView view = ImmutableClusterView.EMPTY;

  RouteTable() {}

  /** Returns null if no leader is known. */
  public @Nullable Route findRoute(int partitionId) {
    return routes.findRoute(partitionId);
  }

  /** Includes deleted partitions. Returns -1 if the table is empty. */
  public int getHighestLeaderEpoch() {
    return highestLeaderEpoch;
  }

  /** Takes each of {@code candidates} whose epoch is higher than the known one. */
  public void mergeRoutes(List<Route> candidates) {
    mergeAndListChanges(candidates);
  }

  List<Route> mergeAndListChanges(List<Route> candidates) {
    Int2ObjectMap<Route> changes = new Int2ObjectLinkedOpenHashMap<>();
    for (Route route : candidates) {
      Route previous =
          changes.containsKey(route.partitionId())
              ? changes.get(route.partitionId())
              : findRoute(route.partitionId());
      if (previous == null || route.leaderEpoch() > previous.leaderEpoch()) {
        changes.put(route.partitionId(), route);
        highestLeaderEpoch = Math.max(highestLeaderEpoch, route.leaderEpoch());
        countRoute(route, 1);
        countRoute(previous, -1);
        digest += hashRoute(route) - (previous == null ? 0 : hashRoute(previous));
        if (previous != null) {
          replacementListeners.forEach(listener -> listener.accept(previous, route));
        }
      }
    }
    List<Route> changedRoutes = List.copyOf(changes.values());
    if (!changedRoutes.isEmpty()) {
      applyChanges(changedRoutes);
    }
    return changedRoutes;
  }

  /** Returns a hash of all epochs. Two tables with the same one have no route for each other. */
  long getDigest() {
    return digest;
  }

  private static long hashRoute(Route route) {
    return HashCommon.murmurHash3(
        (route.partitionId() + 1L) << Integer.SIZE | Integer.toUnsignedLong(route.leaderEpoch()));
  }

  /** Merges the committed routes of a local leader, and delivers them to all nodes. */
  public void publishRoutes(List<Route> localRoutes) {
    mergeRoutes(localRoutes);
    publicationListeners.forEach(listener -> listener.accept(localRoutes));
  }

  /**
   * Registers a listener for the routes that a merge has changed. It runs after the view has them.
   */
  public void addListener(Consumer<List<Route>> listener) {
    changeListeners.add(listener);
  }

  /**
   * Registers a listener for a known route and the one that replaces it. It runs before the view
   * has the latter, and must not use this table.
   */
  public void addReplacementListener(BiConsumer<Route, Route> listener) {
    replacementListeners.add(listener);
  }

  void addPublicationListener(Consumer<List<Route>> listener) {
    publicationListeners.add(listener);
  }

  ClusterView getView() {
    return view;
  }

  int getIdLimit() {
    return routes.getIdLimit();
  }

  /** Scans the whole table. */
  List<Route> listRoutesOfLeader(int nodeId) {
    List<Route> found = new ArrayList<>();
    for (int partitionId = 0; partitionId < getIdLimit(); partitionId++) {
      Route route = findRoute(partitionId);
      if (route != null && route.leaderNodeId() == nodeId) {
        found.add(route);
      }
    }
    return found;
  }

  void setClusterSecret(byte[] secret) {
    view = view.withSecret(secret);
  }

  void setFormatVersion(int formatVersion) {
    view = view.withFormatVersion(formatVersion);
  }

  void setRecencyCheck(BooleanSupplier recencyCheck) {
    view = view.withRecencyCheck(recencyCheck);
  }

  void setGroupHealth(Map<Integer, GroupHealth> healthByGroup) {
    view = view.withHealth(healthByGroup);
  }

  void setConnectivity(Connectivity connectivity) {
    view = applyConnectivity(view, connectivity);
  }

  /** Clients need the address of every node that a route names, so no such node is offline. */
  private ImmutableClusterView applyConnectivity(
      ImmutableClusterView base, Connectivity connectivity) {
    var filtered =
        new Connectivity(
            connectivity.isolated(),
            connectivity.offlineNodeIds().stream()
                .filter(nodeId -> routeCountsByLeader.get(nodeId.intValue()) == 0)
                .collect(Collectors.toUnmodifiableSet()),
            connectivity.accessPolicyExpired(),
            connectivity.contactPending());
    return filtered.equals(base.getConnectivity()) ? base : base.withConnectivity(filtered);
  }

  /** Hides {@code nodeIds} and their routes from clients, from the next topology on. */
  void setExcludedNodes(IntSet nodeIds) {
    excludedNodeIds = nodeIds;
  }

  void setTopology(long clusterId, Topology newTopology) {
    if (newTopology.topicsVersion() != topology.topicsVersion()) {
      recountRoutes(newTopology.topics());
    }
    topology = newTopology;
    hiddenNodeIds = computeHiddenNodeIds();
    view =
        applyConnectivity(
            view.withTopology(clusterId, topology, hiddenNodeIds), view.getConnectivity());
  }

  private void recountRoutes(List<Topic> topics) {
    listedPartitionIds.clear();
    routeCountsByLeader.clear();
    for (Topic topic : topics) {
      for (int partitionId : topic.partitionIds()) {
        listedPartitionIds.set(partitionId);
        countRoute(findRoute(partitionId), 1);
      }
    }
  }

  private void countRoute(@Nullable Route route, int increment) {
    if (route != null && listedPartitionIds.get(route.partitionId())) {
      routeCountsByLeader.addTo(route.leaderNodeId(), increment);
    }
  }

  private void applyChanges(List<Route> changes) {
    routes = routes.withRoutes(changes);
    ImmutableClusterView newView = view.withRoutes(routes);
    IntSet newHiddenNodeIds = computeHiddenNodeIds();
    if (!newHiddenNodeIds.equals(hiddenNodeIds)) {
      hiddenNodeIds = newHiddenNodeIds;
      newView = newView.withTopology(newView.getClusterId(), topology, hiddenNodeIds);
    }
    view = applyConnectivity(newView, view.getConnectivity());
    List.copyOf(changeListeners).forEach(listener -> listener.accept(changes));
  }

  /** Returns the excluded nodes, and the retired ones that no route names. */
  private IntSet computeHiddenNodeIds() {
    IntSet nodeIds =
        IntOpenHashSet.toSet(
            topology.retiredNodeIds().stream()
                .mapToInt(Integer::intValue)
                .filter(nodeId -> routeCountsByLeader.get(nodeId) == 0));
    nodeIds.addAll(excludedNodeIds);
    return nodeIds;
  }
}
