package io.flotilla.node.forward;

import io.flotilla.common.log.Failover;
import io.flotilla.common.log.Route;
import io.flotilla.node.data.PartitionRouter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The partitions whose group has recently changed its leader, without a handover by this node. */
final class Failovers {
  private final int localNodeId;
  private final Handovers handovers;
  private final LongSupplier clock;

  private final List<ObjIntConsumer<Failover>> listeners = new ArrayList<>();

  /** By partition ID. */
  private final Int2ObjectMap<Failover> failovers = new Int2ObjectOpenHashMap<>();

  /** The time from which all entries of {@link #failovers} are expired. */
  private long expiryNanos;

  private Failovers(int localNodeId, Handovers handovers, LongSupplier clock) {
    this.localNodeId = localNodeId;
    this.handovers = handovers;
    this.clock = clock;
    expiryNanos = clock.getAsLong();
  }

  static Failovers create(
      PartitionRouter router, int localNodeId, Handovers handovers, LongSupplier clock) {
    var failovers = new Failovers(localNodeId, handovers, clock);
    router.addReplacementListener(failovers::recordReplacement);
    return failovers;
  }

  void addListener(ObjIntConsumer<Failover> listener) {
    listeners.add(listener);
  }

  private void recordReplacement(Route previous, Route current) {
    long nowNanos = clock.getAsLong();
    if (nowNanos - expiryNanos >= 0 && !failovers.isEmpty()) {
      failovers.clear();
    }
    int partitionId = current.partitionId();
    boolean handedOver =
        previous.leaderNodeId() == localNodeId && handovers.findHandover(partitionId) != null;
    if (current.leaderNodeId() == localNodeId) {
      failovers.remove(partitionId);
    } else if (current.groupId() == previous.groupId()
        && current.leaderNodeId() != previous.leaderNodeId()
        && !handedOver) {
      expiryNanos = nowNanos + Handovers.RETENTION_NANOS;
      var failover = new Failover(nowNanos);
      failovers.put(partitionId, failover);
      listeners.forEach(listener -> listener.accept(failover, partitionId));
    }
  }

  /** Returns the failover of {@code partitionId}, if that is recent. */
  @Nullable Failover findFailover(int partitionId) {
    Failover failover = failovers.get(partitionId);
    return failover == null || clock.getAsLong() - failover.timeNanos() >= Handovers.RETENTION_NANOS
        ? null
        : failover;
  }
}
