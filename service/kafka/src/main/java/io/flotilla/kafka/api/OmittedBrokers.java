package io.flotilla.kafka.api;

import io.flotilla.common.log.ClusterView;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The nodes that the client of one connection may not know, because Metadata omitted them at its
 * start or at one of its requests. kafka-python lists the consumer groups of the nodes in its
 * cache, and refreshes an old cache only after it has selected them. Confined to the event loop.
 */
public final class OmittedBrokers {
  /** The default {@code metadata_max_age_ms} of kafka-python. */
  static final long MAX_CACHE_AGE_NANOS = Duration.ofMinutes(5).toNanos();

  /** When each node was last seen to be offline. */
  private Map<Integer, Long> offlineNanosByNodeId = Map.of();

  /** Nodes with higher IDs were added after {@link #maxNodeIdNanos}. */
  private int maxNodeId = Integer.MAX_VALUE;

  private long maxNodeIdNanos;

  /**
   * A later view removes no node, because the admin client's own Metadata requests bypass its
   * cache.
   */
  public void recordView(ClusterView view, long nowNanos) {
    Set<Integer> offlineNodeIds = view.getConnectivity().offlineNodeIds();
    if (!offlineNodeIds.isEmpty() && offlineNanosByNodeId.isEmpty()) {
      offlineNanosByNodeId = new HashMap<>();
    }
    for (int nodeId : offlineNodeIds) {
      offlineNanosByNodeId.put(nodeId, nowNanos);
    }
    if (!view.getBrokers().isEmpty() && view.getBrokers().getLast().nodeId() <= maxNodeId) {
      maxNodeId = view.getBrokers().getLast().nodeId();
      maxNodeIdNanos = nowNanos;
    }
  }

  /** Returns the nodes that this listing can miss. The client refreshes an expired cache in it. */
  public IntPredicate startListing(ClusterView view, long nowNanos) {
    Set<Integer> offlineNodeIds = Set.copyOf(offlineNanosByNodeId.keySet());
    int maxKnownId = maxNodeId;
    if (!offlineNodeIds.isEmpty()) {
      offlineNanosByNodeId.values().removeIf(nanos -> nowNanos - nanos >= MAX_CACHE_AGE_NANOS);
    }
    if (nowNanos - maxNodeIdNanos >= MAX_CACHE_AGE_NANOS) {
      maxNodeId = Integer.MAX_VALUE;
    }
    recordView(view, nowNanos);
    return nodeId -> nodeId > maxKnownId || offlineNodeIds.contains(nodeId);
  }
}
