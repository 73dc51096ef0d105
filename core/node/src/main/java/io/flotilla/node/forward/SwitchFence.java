package io.flotilla.node.forward;

import io.flotilla.common.log.Route;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.ServingGroup;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Keeps the order of a client without sequences that turns from a partition's previous leader to
 * the current one. Once it has sent an append here, those that the previous leader still forwards
 * are refused.
 */
final class SwitchFence {
  private static final int MAX_SWITCH_COUNT = 16_384;
  private static final int NO_EPOCH = Integer.MIN_VALUE;

  /**
   * {@code leaderEpoch} is the latest one in which the node of the client has led the partition.
   */
  record Origin(long clientKey, int leaderEpoch) {
    /** A leader of a later epoch would not know about a switch to the one in between. */
    boolean canBeForwarded(Route route) {
      return route.leaderEpoch() <= leaderEpoch + 1;
    }
  }

  private record Switch(long clientKey, int partitionId, int leaderEpoch) {}

  private final PartitionRouter router;
  private final Int2IntMap ledEpochsByPartition = new Int2IntOpenHashMap();

  /** Oldest first. */
  private final SequencedSet<Switch> switches = new LinkedHashSet<>();

  /**
   * By partition ID, the highest epoch with an evicted switch. All its clients count as switched.
   */
  private final Int2IntMap evictedEpochsByPartition = new Int2IntOpenHashMap();

  private SwitchFence(PartitionRouter router) {
    this.router = router;
  }

  static SwitchFence create(PartitionRouter router) {
    var fence = new SwitchFence(router);
    router.addRouteListener(fence::recordLeadership);
    return fence;
  }

  private void recordLeadership(int partitionId) {
    ServingGroup group = router.findServingGroup(partitionId);
    if (group != null) {
      ledEpochsByPartition.put(partitionId, group.getRoute(partitionId).leaderEpoch());
    }
  }

  /** Returns the origin of an append that a client has sent to this node. */
  Origin createOrigin(long clientKey, int partitionId) {
    return new Origin(clientKey, ledEpochsByPartition.getOrDefault(partitionId, NO_EPOCH));
  }

  /** Returns whether the local leader of {@code route} may take an append from {@code origin}. */
  boolean tryAdmitAppend(Origin origin, Route route) {
    var clientSwitch = new Switch(origin.clientKey, route.partitionId(), route.leaderEpoch());
    if (origin.leaderEpoch != route.leaderEpoch()) {
      return origin.leaderEpoch + 1 == route.leaderEpoch()
          && !switches.contains(clientSwitch)
          && evictedEpochsByPartition.getOrDefault(route.partitionId(), NO_EPOCH)
              < route.leaderEpoch();
    }
    if (switches.add(clientSwitch) && switches.size() > MAX_SWITCH_COUNT) {
      Switch evicted = switches.removeFirst();
      evictedEpochsByPartition.mergeInt(evicted.partitionId, evicted.leaderEpoch, Math::max);
    }
    return true;
  }
}
