package io.flotilla.catalog.planner;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Plan;
import io.flotilla.cluster.protocol.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How many partitions and replicas fit into the heaps of the nodes. Each cost is a share of the
 * heap, which also leaves room for the node's other budgets (journal/bugs/0.2/heap-limits.md).
 */
public final class HeapLimits {
  /** Every node has the topic and the route of each partition. */
  private static final long CLUSTER_PARTITION_BYTES = 512;

  private static final long HOSTED_PARTITION_BYTES = 1536;
  private static final long REPLICA_BYTES = 512 << 10;
  private static final String REMEDY = "add nodes, or give them larger heaps";

  /** The number of new partitions at which the heap of {@code nodeId}, as the first, is full. */
  public record PartitionLimit(long maxAddedCount, int nodeId, long heapBytes) {
    /** Returns why {@code addedCount} new partitions do not fit, or null. */
    public @Nullable String findError(long addedCount) {
      return addedCount <= maxAddedCount
          ? null
          : "Too many new partitions for the heap of node %d: partitions=%d limit=%d heap_bytes=%d; give the nodes larger heaps, or add nodes and groups"
              .formatted(nodeId, addedCount, maxAddedCount, heapBytes);
    }
  }

  private HeapLimits() {}

  /** Assumes that new partitions are spread evenly over the open groups. */
  public static PartitionLimit computePartitionLimit(
      CatalogState state, Measurements measurements) {
    List<Integer> openGroupIds = state.selectPartitionOwners(measurements.listStoppedGroupIds());
    Map<Integer, Double> hostedFractions = new HashMap<>();
    for (int groupId : openGroupIds) {
      for (int nodeId : listNodeIds(state.getNodeGroupTable().getGroup(groupId))) {
        hostedFractions.merge(nodeId, 1.0 / openGroupIds.size(), Double::sum);
      }
    }
    var limit = new PartitionLimit(Long.MAX_VALUE, 0, 0);
    for (Map.Entry<Integer, Long> entry : estimateBytes(state, Plan.EMPTY).entrySet()) {
      int nodeId = entry.getKey();
      long heapBytes = measurements.getMaxHeapBytes(nodeId);
      long partitionBytes =
          CLUSTER_PARTITION_BYTES
              + Math.round(HOSTED_PARTITION_BYTES * hostedFractions.getOrDefault(nodeId, 0.0));
      long maxCount = Math.max(0, heapBytes - entry.getValue()) / partitionBytes;
      if (heapBytes > 0 && maxCount < limit.maxAddedCount()) {
        limit = new PartitionLimit(maxCount, nodeId, heapBytes);
      }
    }
    return limit;
  }

  /** Returns the heap for the names of partitions in all unfinished moves. */
  public static long computeMaxMoveNameBytes(CatalogState state, Measurements measurements) {
    return listNodeIds(state.getNodeGroupTable().getGroup(Topology.CATALOG_GROUP_ID)).stream()
        .mapToLong(measurements::getMaxHeapBytes)
        .filter(heapBytes -> heapBytes > 0)
        .map(heapBytes -> heapBytes / 32)
        .min()
        .orElse(0);
  }

  /** Refuses the first groups of a cluster whose nodes all have {@code heapBytes}. */
  public static void checkBootstrapRecord(long replicaCount, int nodeCount, long heapBytes)
      throws RefusalException {
    long maxCount = heapBytes / REPLICA_BYTES - 1;
    if (nodeCount > 0 && replicaCount > maxCount * nodeCount) {
      throw new RefusalException(
          "Too many groups for the heaps of the nodes: replicas_per_node=%d limit=%d heap_bytes=%d; create fewer groups, %s"
              .formatted(Math.ceilDiv(replicaCount, nodeCount), maxCount, heapBytes, REMEDY));
    }
  }

  /** A node that is over its limit already does not prevent a plan that adds nothing to it. */
  static void checkPlan(CatalogState state, Measurements measurements, Plan plan)
      throws RefusalException {
    Map<Integer, Long> currentBytes = estimateBytes(state, Plan.EMPTY);
    for (Map.Entry<Integer, Long> entry : estimateBytes(state, plan).entrySet()) {
      int nodeId = entry.getKey();
      long heapBytes = measurements.getMaxHeapBytes(nodeId);
      if (heapBytes > 0
          && entry.getValue() > Math.max(heapBytes, currentBytes.getOrDefault(nodeId, 0L))) {
        throw new RefusalException(
            "The operation would give node %d too many groups or partitions for its heap: needed_bytes=%d heap_bytes=%d; %s"
                .formatted(nodeId, entry.getValue(), heapBytes, REMEDY));
      }
    }
  }

  /** Returns the heap that each node needs after {@code plan}. */
  private static SortedMap<Integer, Long> estimateBytes(CatalogState state, Plan plan) {
    Map<Integer, List<Integer>> nodeIdsByGroup = new HashMap<>();
    Map<Integer, Integer> partitionCounts = new HashMap<>();
    for (CatalogGroup group : state.getNodeGroupTable().listDataGroups()) {
      nodeIdsByGroup.put(group.groupId(), listNodeIds(group));
      partitionCounts.put(group.groupId(), state.getPartitions().countOwnedBy(group.groupId()));
    }
    plan.newGroups().forEach(group -> nodeIdsByGroup.put(group.groupId(), group.nodeIds()));
    plan.droppedGroupIds().forEach(nodeIdsByGroup::remove);
    for (Plan.PartitionMove move : plan.partitionMoves()) {
      partitionCounts.merge(state.getPartitions().getOwner(move.partitionId()), -1, Integer::sum);
      partitionCounts.merge(move.destinationGroupId(), 1, Integer::sum);
    }
    for (Plan.ReplicaMove move : plan.replicaMoves()) {
      List<Integer> nodeIds = nodeIdsByGroup.get(move.groupId());
      if (nodeIds != null) {
        nodeIds.replaceAll(id -> id == move.outgoing().nodeId() ? move.targetNodeId() : id);
      }
    }
    for (Plan.VoterChange change : plan.voterChanges()) {
      List<Integer> nodeIds = nodeIdsByGroup.get(change.groupId());
      if (nodeIds != null) {
        nodeIds.addAll(change.addedNodeIds());
      }
    }
    SortedMap<Integer, Long> bytesByNode = new TreeMap<>();
    long clusterBytes = CLUSTER_PARTITION_BYTES * state.getPartitions().getPartitionCount();
    for (CatalogNode node : state.getNodeGroupTable().listNodes()) {
      if (!node.retired()) {
        bytesByNode.put(node.getNodeId(), clusterBytes);
      }
    }
    nodeIdsByGroup.forEach(
        (groupId, nodeIds) -> {
          long bytes =
              REPLICA_BYTES + HOSTED_PARTITION_BYTES * partitionCounts.getOrDefault(groupId, 0);
          nodeIds.forEach(nodeId -> bytesByNode.merge(nodeId, bytes, Long::sum));
        });
    return bytesByNode;
  }

  private static List<Integer> listNodeIds(CatalogGroup group) {
    return new ArrayList<>(CatalogState.listNodeIds(group.listFutureVoters()));
  }
}
