package io.flotilla.node.move;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.cluster.RouteTable;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.NodeMetrics;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.data.GroupCommandClient;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.Handoff;
import io.flotilla.partition.PartitionEpoch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Delivers committed seals to their destinations. The leader does so at once. A follower does so
 * when a seal stays undelivered, so the partition resumes even if the source loses its quorum.
 */
public final class ActivationSender {
  private static final long FOLLOWER_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** The encoding of a segment and of its age marks. */
  private static final long SEGMENT_BYTES = 80;

  private static final class Delivery {
    final long firstSeenNanos;
    boolean inProgress;
    boolean activated;
    long durationNanos;

    Delivery(long firstSeenNanos) {
      this.firstSeenNanos = firstSeenNanos;
    }
  }

  private final Scheduler scheduler;
  private final NodeTuning tuning;
  private final NodeMetrics metrics;
  private final RouteTable routeTable;
  private final GroupCommandClient commandClient;
  private final Replica replica;
  private final Supplier<GroupState> state;
  private final Runnable activationListener;
  private final Map<PartitionEpoch, Delivery> deliveries = new LinkedHashMap<>();
  private boolean confirming;

  public ActivationSender(
      Scheduler scheduler,
      NodeTuning tuning,
      NodeMetrics metrics,
      RouteTable routeTable,
      GroupCommandClient commandClient,
      Replica replica,
      Supplier<GroupState> state,
      Runnable activationListener) {
    this.scheduler = scheduler;
    this.tuning = tuning;
    this.metrics = metrics;
    this.routeTable = routeTable;
    this.commandClient = commandClient;
    this.replica = replica;
    this.state = state;
    this.activationListener = activationListener;
  }

  /** For a sealed move: returns whether the destination has committed Activate. */
  boolean isDelivered(PartitionEpoch move) {
    Delivery delivery = deliveries.get(move);
    return (delivery != null && delivery.activated)
        || !state.get().getMoveTable().getUndeliveredHandoffs().containsKey(move);
  }

  public void deliverSeals() {
    Map<PartitionEpoch, Handoff> handoffs = state.get().getMoveTable().getUndeliveredHandoffs();
    deliveries.keySet().retainAll(handoffs.keySet());
    long nowNanos = scheduler.getNanoTime();
    Map<Integer, List<Handoff>> batches = new TreeMap<>();
    for (Handoff handoff : handoffs.values()) {
      Delivery delivery = deliveries.computeIfAbsent(handoff.move(), _ -> new Delivery(nowNanos));
      boolean due =
          replica.isLeading() || nowNanos - delivery.firstSeenNanos >= FOLLOWER_DELAY_NANOS;
      if (due && !delivery.inProgress && !delivery.activated) {
        List<Handoff> batch =
            batches.computeIfAbsent(handoff.destinationGroupId(), _ -> new ArrayList<>());
        if (hasRoom(batch)) {
          delivery.inProgress = true;
          batch.add(handoff);
        }
      }
    }
    batches.forEach(this::sendBatch);
    confirmActivations();
  }

  /** The producer changes since an old Prepare, or the segments, can be megabytes per partition. */
  private boolean hasRoom(List<Handoff> batch) {
    return batch.size() < tuning.maxMoveBatchPartitions()
        && batch.stream().mapToLong(ActivationSender::estimateBytes).sum() < tuning.maxEntryBytes();
  }

  private static long estimateBytes(Handoff handoff) {
    return handoff.producerChanges().packedRows().length
        + SEGMENT_BYTES
            * handoff.history().stream().mapToLong(range -> range.segments().size()).sum();
  }

  private void sendBatch(int destinationGroupId, List<Handoff> batch) {
    List<Delivery> sent =
        batch.stream().map(handoff -> requireNonNull(deliveries.get(handoff.move()))).toList();
    commandClient.deliverCommand(
        destinationGroupId,
        new GroupCommand.Activate(batch),
        result -> {
          for (Delivery delivery : sent) {
            delivery.inProgress = false;
            delivery.activated = result != null;
            delivery.durationNanos = scheduler.getNanoTime() - delivery.firstSeenNanos;
          }
          if (result != null) {
            routeTable.mergeRoutes(result.routes());
            activationListener.run();
            deliverSeals();
          }
        });
  }

  private void confirmActivations() {
    if (confirming || deliveries.isEmpty() || !replica.isLeading()) {
      return;
    }
    List<PartitionEpoch> moves = deliveries.keySet().stream().filter(this::isDelivered).toList();
    if (!moves.isEmpty()) {
      confirming = true;
      for (PartitionEpoch move : moves) {
        metrics.recordSeal(requireNonNull(deliveries.get(move)).durationNanos);
      }
      replica.propose(new GroupCommand.ConfirmActivation(moves).encode(), _ -> confirming = false);
    }
  }
}
