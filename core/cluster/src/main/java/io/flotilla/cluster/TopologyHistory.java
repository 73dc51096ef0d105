package io.flotilla.cluster;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.security.AccessPolicy;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The recent topologies of this node, from which other nodes get deltas to the current one. */
final class TopologyHistory {
  private static final int MAX_TOPOLOGY_COUNT = 256;

  /** A delta has a changed policy whole, uncompressed and encoded for each receiver. */
  private static final int MAX_DELTA_POLICY_ELEMENTS = 1000;

  private final SequencedMap<TopologyDelta.BaseId, Topology> layouts = new LinkedHashMap<>();
  private final Map<TopologyDelta.BaseId, TopologyDelta> cachedDeltas = new HashMap<>();
  private long cachedTargetVersion;

  void addTopology(TopologyDelta.BaseId baseId, Topology topology) {
    layouts.put(baseId, Topologies.replaceContents(topology, AccessPolicy.EMPTY, List.of()));
    if (layouts.size() > MAX_TOPOLOGY_COUNT) {
      layouts.pollFirstEntry();
    }
  }

  /** Returns null if the base is unknown, or the compressed layout is cheaper to send. */
  @Nullable TopologyDelta findDelta(
      TopologyDelta.BaseId baseId, Topology target, boolean omitsPolicy) {
    if (target.version() != cachedTargetVersion) {
      cachedTargetVersion = target.version();
      cachedDeltas.clear();
    }
    Topology base = layouts.get(baseId);
    if (base == null
        || (!omitsPolicy && target.accessPolicy().countElements() > MAX_DELTA_POLICY_ELEMENTS)) {
      return null;
    }
    TopologyDelta delta =
        cachedDeltas.computeIfAbsent(baseId, _ -> TopologyDelta.compute(base, target));
    return omitsPolicy
        ? new TopologyDelta(
            Topologies.replaceContents(delta.changes(), AccessPolicy.EMPTY, List.of()),
            delta.removedNodeIds(),
            delta.removedGroupIds())
        : delta;
  }
}
