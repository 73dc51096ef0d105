package io.flotilla.node.data;

import io.flotilla.cluster.RouteTable;
import io.flotilla.common.log.Route;
import io.flotilla.node.replica.Replica;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a request for a partition is served here, redirected or held.
 *
 * <p>A request is held while a new leader is imminent: between a seal and the activation, or during
 * an election. The client then gets one redirect that works instead of errors and backoffs.
 */
public final class PartitionRouter {
  private final int localNodeId;
  private final RouteTable routeTable;
  private final ReplicaLookup replicas;

  /** The partitions that a local leader owns. */
  private final Int2ObjectMap<ServingGroup> servingGroups = new Int2ObjectOpenHashMap<>();

  private final List<IntConsumer> changeListeners = new ArrayList<>();
  private final List<IntConsumer> routeListeners = new ArrayList<>();
  private final List<ObjIntConsumer<HandoverCause>> handoverListeners = new ArrayList<>();

  public enum HandoverCause {
    LEADERSHIP_TRANSFER,
    MOVE
  }

  /** Finds the local replica of a group. */
  public interface ReplicaLookup {
    @Nullable Replica findReplica(int groupId);
  }

  public PartitionRouter(int localNodeId, RouteTable routeTable, ReplicaLookup replicas) {
    this.localNodeId = localNodeId;
    this.routeTable = routeTable;
    this.replicas = replicas;
  }

  /** Registers a listener for partitions that have new records, or a new leader or owner. */
  public void addChangeListener(IntConsumer listener) {
    changeListeners.add(listener);
  }

  /** Registers a listener for partitions that have a new leader or owner. */
  public void addRouteListener(IntConsumer listener) {
    routeListeners.add(listener);
  }

  /** See {@link RouteTable#addReplacementListener}. */
  public void addReplacementListener(BiConsumer<Route, Route> listener) {
    routeTable.addReplacementListener(listener);
  }

  public void addHandoverListener(ObjIntConsumer<HandoverCause> listener) {
    handoverListeners.add(listener);
  }

  /** Precedes {@link #clearServingGroup} in a leadership transfer or a move. */
  public void announceHandover(int partitionId, ServingGroup group, HandoverCause cause) {
    if (group.equals(servingGroups.get(partitionId))) {
      handoverListeners.forEach(listener -> listener.accept(cause, partitionId));
    }
  }

  public @Nullable ServingGroup findServingGroup(int partitionId) {
    return servingGroups.get(partitionId);
  }

  /** Returns the route if it names another node. */
  public @Nullable Route findRemoteRoute(int partitionId) {
    Route route = routeTable.findRoute(partitionId);
    return route == null || route.leaderNodeId() == localNodeId ? null : route;
  }

  /** For a partition that is not served here: returns whether a better route is imminent. */
  public boolean shouldHold(int partitionId) {
    Route route = findRemoteRoute(partitionId);
    if (route == null) {
      return true;
    }
    Replica replica = replicas.findReplica(route.groupId());
    return replica != null
        && replica.isVoter()
        && replica.getLeaderNodeId() != route.leaderNodeId();
  }

  public void setServingGroup(int partitionId, ServingGroup group) {
    ServingGroup serving = servingGroups.get(partitionId);
    // A deposed leader can apply an activation after a later owner, on the same node, has done so.
    if (serving == null
        || serving.getRoute(partitionId).leaderEpoch()
            <= group.getRoute(partitionId).leaderEpoch()) {
      servingGroups.put(partitionId, group);
      handleRouteChange(partitionId);
    }
  }

  public void clearServingGroup(int partitionId, ServingGroup group) {
    // A deposed leader can apply a seal after the destination, on the same node, has activated.
    if (servingGroups.remove(partitionId, group)) {
      handleRouteChange(partitionId);
    }
  }

  public void handleRouteChange(int partitionId) {
    routeListeners.forEach(listener -> listener.accept(partitionId));
    notifyListeners(partitionId);
  }

  public void notifyListeners(int partitionId) {
    for (int i = 0; i < changeListeners.size(); i++) {
      changeListeners.get(i).accept(partitionId);
    }
  }
}
