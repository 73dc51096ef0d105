package io.flotilla.catalog.planner;

import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Plan;
import io.flotilla.cluster.protocol.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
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

  /**
   * A partition with one segment takes about 2 KiB in all, so partitions get a third of the heap
   * (journal/bugs/0.5/heap-of-partitions-with-records.md).
   */
  private static final long HOSTED_PARTITION_BYTES = 5632;

  private static final long RELEASE_0_4_HOSTED_PARTITION_BYTES = 1536;
  private static final long REPLICA_BYTES = 512 << 10;
  private static final String REMEDY = "add nodes, or give them larger heaps";

  /**
   * The heap per encoded byte of topic names and settings: the objects, two compressed versions, a
   * snapshot, and the buffers of an encoding and of a response.
   */
  private static final long TEXT_EXPANSION_FACTOR = 8;

  /** Keeps the topology and the catalog's snapshot far below the size limit of an array. */
  private static final long MAX_TEXT_BYTES = 256 << 20;

  /** The heap that is left on a node, and what a new partition takes of it. */
  public record FreeHeap(int nodeId, long heapBytes, long freeBytes, long partitionBytes) {
    long computeMaxAddedCount(long addedTextBytes) {
      return Math.floorDiv(freeBytes - TEXT_EXPANSION_FACTOR * addedTextBytes, partitionBytes);
    }
  }

  /** The room for new partitions, and for names and settings beyond {@code textBytes}. */
  public record PartitionLimit(List<FreeHeap> heaps, long textBytes) {
    /** Returns the number of new partitions at which the first heap is full. */
    public long maxAddedCount() {
      return heaps.stream()
          .mapToLong(heap -> heap.computeMaxAddedCount(0))
          .min()
          .orElse(Long.MAX_VALUE);
    }

    /** Returns why {@code addedCount} partitions and {@code addedTextBytes} do not fit, or null. */
    public @Nullable String findError(long addedCount, long addedTextBytes) {
      if (addedTextBytes > 0 && textBytes + addedTextBytes > MAX_TEXT_BYTES) {
        return "The names and settings of all topics would be too large: text_bytes=%d limit=%d"
            .formatted(textBytes + addedTextBytes, MAX_TEXT_BYTES);
      }
      FreeHeap fullest = null;
      long maxCount = addedCount;
      for (FreeHeap heap : heaps) {
        if (heap.computeMaxAddedCount(addedTextBytes) < maxCount) {
          fullest = heap;
          maxCount = heap.computeMaxAddedCount(addedTextBytes);
        }
      }
      if (fullest == null) {
        return null;
      }
      return addedTextBytes == 0
          ? "Too many new partitions for the heap of node %d: partitions=%d limit=%d heap_bytes=%d; give the nodes larger heaps, or add nodes and groups"
              .formatted(fullest.nodeId, addedCount, maxCount, fullest.heapBytes)
          : "Too many new partitions, topic names or settings for the heap of node %d: partitions=%d text_bytes=%d free_bytes=%d heap_bytes=%d; give the nodes larger heaps"
              .formatted(
                  fullest.nodeId, addedCount, addedTextBytes, fullest.freeBytes, fullest.heapBytes);
    }
  }

  private HeapLimits() {}

  /** Returns a number of partitions that takes at least the heap of {@code textBytes}. */
  public static long convertToPartitions(long textBytes) {
    return Math.ceilDiv(TEXT_EXPANSION_FACTOR * textBytes, CLUSTER_PARTITION_BYTES);
  }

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
    List<FreeHeap> heaps = new ArrayList<>();
    for (Map.Entry<Integer, Long> entry : estimateBytes(state, Plan.EMPTY).entrySet()) {
      int nodeId = entry.getKey();
      long heapBytes = measurements.getMaxHeapBytes(nodeId);
      if (heapBytes <= 0) {
        continue;
      }
      long partitionBytes =
          CLUSTER_PARTITION_BYTES
              + Math.round(HOSTED_PARTITION_BYTES * hostedFractions.getOrDefault(nodeId, 0.0));
      heaps.add(
          new FreeHeap(
              nodeId, heapBytes, Math.max(0, heapBytes - entry.getValue()), partitionBytes));
    }
    return new PartitionLimit(heaps, state.getTopics().getTextBytes());
  }

  /** Returns the heap that is left for replicas on each node that has reported its size. */
  static SortedMap<Integer, Long> computeFreeBytes(CatalogState state, Measurements measurements) {
    SortedMap<Integer, Long> bytesByNode = estimateBytes(state, Plan.EMPTY);
    Map<Integer, Long> limitsByNode = computeLimits(state, measurements, bytesByNode);
    bytesByNode.keySet().retainAll(limitsByNode.keySet());
    bytesByNode.replaceAll(
        (nodeId, usedBytes) -> Math.max(0, requireNonNull(limitsByNode.get(nodeId)) - usedBytes));
    return bytesByNode;
  }

  /**
   * Returns the highest estimate that replicas may give each node that has reported its heap.
   * Release 0.4 did not count names and settings, and less for a partition, so nodes can exceed
   * their heap by those parts of the estimate. A node with at least such a heap may exceed its own
   * as far.
   */
  private static Map<Integer, Long> computeLimits(
      CatalogState state, Measurements measurements, Map<Integer, Long> currentBytes) {
    long textHeapBytes = TEXT_EXPANSION_FACTOR * state.getTopics().getTextBytes();
    Map<Integer, Long> formerBytes =
        estimateBytes(state, Plan.EMPTY, RELEASE_0_4_HOSTED_PARTITION_BYTES);
    NavigableMap<Long, Long> highestBytesByHeap = new TreeMap<>();
    currentBytes.forEach(
        (nodeId, usedBytes) -> {
          long heapBytes = measurements.getMaxHeapBytes(nodeId);
          if (!measurements.isUp(nodeId)) {
            // An unknown heap stands for that of a peer, and none for less than 0.4 has accepted.
            heapBytes =
                Math.max(
                    heapBytes > 0
                        ? heapBytes
                        : findSmallestPeerHeapBytes(state, measurements, nodeId),
                    requireNonNull(formerBytes.get(nodeId)) - textHeapBytes);
          }
          if (heapBytes > 0 && usedBytes > heapBytes) {
            highestBytesByHeap.merge(heapBytes, usedBytes, Math::max);
          }
        });
    Map<Integer, Long> limitsByNode = new HashMap<>();
    for (int nodeId : currentBytes.keySet()) {
      long heapBytes = measurements.getMaxHeapBytes(nodeId);
      if (heapBytes > 0) {
        long provenBytes =
            highestBytesByHeap.headMap(heapBytes, /* inclusive= */ true).values().stream()
                .reduce(heapBytes, Math::max);
        long formerLimitBytes =
            heapBytes * HOSTED_PARTITION_BYTES / RELEASE_0_4_HOSTED_PARTITION_BYTES + textHeapBytes;
        limitsByNode.put(nodeId, Math.min(provenBytes, formerLimitBytes));
      }
    }
    return limitsByNode;
  }

  /** Returns the smallest known heap in the data groups of {@code nodeId}, or Long.MAX_VALUE. */
  private static long findSmallestPeerHeapBytes(
      CatalogState state, Measurements measurements, int nodeId) {
    return state.getNodeGroupTable().listDataGroups().stream()
        .map(HeapLimits::listNodeIds)
        .filter(nodeIds -> nodeIds.contains(nodeId))
        .flatMap(List::stream)
        .mapToLong(measurements::getMaxHeapBytes)
        .filter(heapBytes -> heapBytes > 0)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns 0 for the catalog, whose partitions and names count on every node. */
  static long estimateReplicaBytes(CatalogState state, CatalogGroup group) {
    return group.groupId() == Topology.CATALOG_GROUP_ID
        ? 0
        : estimateReplicaBytes(
            state.getPartitions().countOwnedBy(group.groupId()), HOSTED_PARTITION_BYTES);
  }

  private static long estimateReplicaBytes(int partitionCount, long hostedPartitionBytes) {
    return REPLICA_BYTES + hostedPartitionBytes * partitionCount;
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
    Map<Integer, Long> limitsByNode = computeLimits(state, measurements, currentBytes);
    for (Map.Entry<Integer, Long> entry : estimateBytes(state, plan).entrySet()) {
      int nodeId = entry.getKey();
      Long limitBytes = limitsByNode.get(nodeId);
      if (limitBytes != null
          && entry.getValue() > Math.max(limitBytes, currentBytes.getOrDefault(nodeId, 0L))) {
        throw new RefusalException(
            "The operation would give node %d too many groups or partitions for its heap: needed_bytes=%d heap_bytes=%d; %s"
                .formatted(nodeId, entry.getValue(), measurements.getMaxHeapBytes(nodeId), REMEDY));
      }
    }
  }

  /** Returns the heap that each node needs after {@code plan}. */
  private static SortedMap<Integer, Long> estimateBytes(CatalogState state, Plan plan) {
    return estimateBytes(state, plan, HOSTED_PARTITION_BYTES);
  }

  private static SortedMap<Integer, Long> estimateBytes(
      CatalogState state, Plan plan, long hostedPartitionBytes) {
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
    long clusterBytes =
        CLUSTER_PARTITION_BYTES * state.getPartitions().getPartitionCount()
            + TEXT_EXPANSION_FACTOR * state.getTopics().getTextBytes();
    for (CatalogNode node : state.getNodeGroupTable().listNodes()) {
      if (!node.retired()) {
        bytesByNode.put(node.getNodeId(), clusterBytes);
      }
    }
    nodeIdsByGroup.forEach(
        (groupId, nodeIds) -> {
          long bytes =
              estimateReplicaBytes(partitionCounts.getOrDefault(groupId, 0), hostedPartitionBytes);
          nodeIds.forEach(nodeId -> bytesByNode.merge(nodeId, bytes, Long::sum));
        });
    return bytesByNode;
  }

  private static List<Integer> listNodeIds(CatalogGroup group) {
    return new ArrayList<>(CatalogState.listNodeIds(group.listFutureVoters()));
  }
}
