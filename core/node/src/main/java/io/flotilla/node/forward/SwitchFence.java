package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.log.Route;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.ServingGroup;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order of a client without sequences that turns from a partition's previous leader to
 * the current one. Once it has sent an append here, those that the previous leader still forwards
 * are refused.
 */
final class SwitchFence {
  private static final int MAX_SWITCH_COUNT = 16_384;
  private static final int NO_EPOCH = Integer.MIN_VALUE;

  /** Lets the previous leader deliver the appends that a client has sent before its switch. */
  private static final long SWITCH_DELAY_NANOS = MILLISECONDS.toNanos(20);

  /** Lets the previous leader learn the route, and forward the appends that it has held. */
  private static final long TAKEOVER_DELAY_NANOS = MILLISECONDS.toNanos(50);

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

  /** The latest forwarded append of each client that has not switched yet, oldest first. */
  private final SequencedMap<Switch, Long> forwardingNanos = new LinkedHashMap<>();

  /** By partition ID, the direct appends that wait for an epoch that is not known yet. */
  private final Int2IntOpenHashMap heldAppendCounts = new Int2IntOpenHashMap();

  /** By partition ID, when the latest epoch that this node has led began. */
  private final Int2LongMap takeoverNanos = new Int2LongOpenHashMap();

  private final LongSupplier clock;

  private SwitchFence(PartitionRouter router, LongSupplier clock) {
    this.clock = clock;
    ledEpochsByPartition.defaultReturnValue(NO_EPOCH);
    this.router = router;
  }

  static SwitchFence create(PartitionRouter router, LongSupplier clock) {
    var fence = new SwitchFence(router, clock);
    router.addRouteListener(fence::recordLeadership);
    return fence;
  }

  private void recordLeadership(int partitionId) {
    ServingGroup group = router.findServingGroup(partitionId);
    if (group != null) {
      int leaderEpoch = group.getRoute(partitionId).leaderEpoch();
      if (ledEpochsByPartition.put(partitionId, leaderEpoch) != leaderEpoch) {
        takeoverNanos.put(partitionId, clock.getAsLong());
      }
      if (heldAppendCounts.containsKey(partitionId)) {
        evictedEpochsByPartition.mergeInt(partitionId, leaderEpoch, Math::max);
      }
    }
  }

  /** Returns the origin of an append that a client has sent to this node. */
  Origin createOrigin(long clientKey, int partitionId) {
    return new Origin(clientKey, ledEpochsByPartition.getOrDefault(partitionId, NO_EPOCH));
  }

  /** Returns whether the local leader of {@code route} may take an append from {@code origin}. */
  boolean tryAdmitAppend(Origin origin, Route route) {
    var clientSwitch = new Switch(origin.clientKey, route.partitionId(), route.leaderEpoch());
    if (origin.leaderEpoch == route.leaderEpoch()) {
      recordSwitch(clientSwitch);
      return true;
    }
    if (origin.leaderEpoch + 1 != route.leaderEpoch()
        || switches.contains(clientSwitch)
        || evictedEpochsByPartition.getOrDefault(route.partitionId(), NO_EPOCH)
            >= route.leaderEpoch()) {
      return false;
    }
    forwardingNanos.putLast(clientSwitch, clock.getAsLong());
    if (forwardingNanos.size() > MAX_SWITCH_COUNT) {
      forwardingNanos.pollFirstEntry();
    }
    return true;
  }

  /**
   * Returns how long a direct append waits for those that the client has sent to the previous
   * leader. Appends that were forwarded until {@code sinceNanos} cause no delay.
   */
  long getSwitchDelayNanos(long clientKey, int partitionId, long sinceNanos) {
    Switch clientSwitch = findSwitch(clientKey, partitionId);
    if (clientSwitch == null || switches.contains(clientSwitch)) {
      return 0;
    }
    Long nanos = forwardingNanos.get(clientSwitch);
    return Math.max(
        nanos != null && nanos - sinceNanos > 0 ? SWITCH_DELAY_NANOS : 0,
        takeoverNanos.get(partitionId) + TAKEOVER_DELAY_NANOS - clock.getAsLong());
  }

  /**
   * Precedes an append that a client has sent to this node. Returns true if the partition is not
   * served yet, in which case {@link #finishHeldAppend} must follow.
   */
  boolean recordDirectAppend(long clientKey, int partitionId) {
    Switch clientSwitch = findSwitch(clientKey, partitionId);
    if (clientSwitch == null) {
      heldAppendCounts.addTo(partitionId, 1);
    } else {
      recordSwitch(clientSwitch);
    }
    return clientSwitch == null;
  }

  void finishHeldAppend(int partitionId) {
    if (heldAppendCounts.addTo(partitionId, -1) == 1) {
      heldAppendCounts.remove(partitionId);
    }
  }

  private @Nullable Switch findSwitch(long clientKey, int partitionId) {
    ServingGroup group = router.findServingGroup(partitionId);
    return group == null
        ? null
        : new Switch(clientKey, partitionId, group.getRoute(partitionId).leaderEpoch());
  }

  private void recordSwitch(Switch clientSwitch) {
    if (!switches.add(clientSwitch)) {
      return;
    }
    forwardingNanos.remove(clientSwitch);
    if (switches.size() > MAX_SWITCH_COUNT) {
      Switch evicted = switches.removeFirst();
      evictedEpochsByPartition.mergeInt(evicted.partitionId, evicted.leaderEpoch, Math::max);
    }
  }
}
