package io.flotilla.node.append;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordCompressor;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.NodeMetrics;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.context.ProducerBudget;
import io.flotilla.node.context.SteadyClock;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.node.replica.Replica;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of appends. It passes each one to the {@link AppendQueue} of the group that
 * serves its partition, holds it while a new leader is imminent, or answers with a route.
 */
public final class AppendService {
  private final Scheduler scheduler;
  private final SteadyClock steadyClock;
  private final NodeTuning tuning;
  private final NodeMetrics metrics;
  private final Messenger messenger;
  private final ProducerBudget producerBudget;
  private final PartitionRouter router;
  private final OverlapResolver overlapResolver;
  private final RetryVerifier retryVerifier;
  private final DuplicateFilter duplicateFilter;
  private final Map<ServingGroup, AppendQueue> queues = new HashMap<>();

  /** Oldest first. Their total size is bounded by the client protocol's limit on open requests. */
  private final Int2ObjectMap<ArrayDeque<PendingAppend>> heldAppends =
      new Int2ObjectLinkedOpenHashMap<>();

  private Scheduler.@Nullable Timer holdTimer;

  public AppendService(
      Scheduler scheduler,
      SteadyClock steadyClock,
      NodeTuning tuning,
      NodeMetrics metrics,
      Messenger messenger,
      ProducerBudget producerBudget,
      SegmentReads segmentReads,
      PartitionRouter router,
      PartitionRouter.ReplicaLookup replicas,
      Supplier<IoExecutor> executorFactory) {
    this.scheduler = scheduler;
    this.steadyClock = steadyClock;
    this.tuning = tuning;
    this.metrics = metrics;
    this.messenger = messenger;
    this.producerBudget = producerBudget;
    this.router = router;
    overlapResolver = new OverlapResolver(metrics, executorFactory, this);
    retryVerifier = new RetryVerifier(scheduler, metrics, segmentReads, router, overlapResolver);
    duplicateFilter = new DuplicateFilter(scheduler, metrics, messenger, segmentReads, this);
    router.addRouteListener(this::releaseAppends);
    ProducerLimiter.serveEndpoint(
        scheduler,
        messenger,
        producerBudget,
        groupId -> findProducerLimiter(replicas.findReplica(groupId)));
  }

  /** Until this call, a retry that only overlaps a stored batch has an unknown outcome. */
  public void setCompressor(RecordCompressor compressor) {
    overlapResolver.setCompressor(compressor);
  }

  /** Creates the queue of a new local replica. */
  public AppendQueue openQueue(ServingGroup group) {
    var queue =
        new AppendQueue(
            scheduler,
            steadyClock,
            tuning,
            metrics,
            group.getReplica(),
            this,
            new ProducerLimiter(
                scheduler,
                steadyClock,
                messenger,
                producerBudget,
                group.getReplica(),
                group::getState));
    queues.put(group, queue);
    return queue;
  }

  /** Fails the proposed appends of a closed replica, and releases its producer budget. */
  public void closeQueue(ServingGroup group) {
    AppendQueue queue = queues.remove(group);
    if (queue != null) {
      queue.getProducerLimiter().close();
      queue.abandonProposals();
    }
  }

  /** See {@link LogService#append}. */
  public void append(int partitionId, byte[] batch, LogService.AppendCallback callback) {
    ServingGroup group = router.findServingGroup(partitionId);
    if (group != null && (heldAppends.isEmpty() || !heldAppends.containsKey(partitionId))) {
      enqueueAppend(group, partitionId, batch, callback);
    } else {
      holdAppend(partitionId, batch, callback, false);
    }
  }

  /** Continues an append that the {@link DuplicateFilter} has taken. */
  void resumeAppend(int partitionId, byte[] batch, LogService.AppendCallback callback) {
    ServingGroup group = router.findServingGroup(partitionId);
    if (group == null) {
      redirectAppend(partitionId, batch, callback);
    } else {
      getQueue(group).enqueueAppend(partitionId, batch, callback);
    }
  }

  private void enqueueAppend(
      ServingGroup group, int partitionId, byte[] batch, LogService.AppendCallback callback) {
    if (!duplicateFilter.tryTakeAppend(group, partitionId, batch, callback)) {
      getQueue(group).enqueueAppend(partitionId, batch, callback);
    }
  }

  /** Answers an append that a group has refused, with the new route as soon as it is known. */
  void redirectAppend(int partitionId, byte[] batch, LogService.AppendCallback callback) {
    holdAppend(partitionId, batch, callback, true);
  }

  public void verifyRetry(RetriedAppend retry) {
    retryVerifier.verifyRetry(retry);
  }

  AppendQueue getQueue(ServingGroup group) {
    return requireNonNull(queues.get(group));
  }

  private @Nullable ProducerLimiter findProducerLimiter(@Nullable Replica replica) {
    AppendQueue queue =
        replica != null && replica.getGroup() instanceof ServingGroup group
            ? queues.get(group)
            : null;
    return queue == null ? null : queue.getProducerLimiter();
  }

  private void holdAppend(
      int partitionId, byte[] batch, LogService.AppendCallback callback, boolean refused) {
    long deadlineNanos = scheduler.getNanoTime() + tuning.holdTimeoutNanos();
    heldAppends
        .computeIfAbsent(partitionId, _ -> new ArrayDeque<>())
        .add(new PendingAppend(batch, callback, refused, deadlineNanos));
    releaseAppends(partitionId);
    startHoldTimer();
  }

  private void releaseAppends(int partitionId) {
    ArrayDeque<PendingAppend> queue = heldAppends.get(partitionId);
    if (queue == null) {
      return;
    }
    ServingGroup group = router.findServingGroup(partitionId);
    boolean holding = group == null && router.shouldHold(partitionId);
    long nowNanos = scheduler.getNanoTime();
    while (!queue.isEmpty() && !(holding && queue.getFirst().deadlineNanos() - nowNanos > 0)) {
      releaseAppend(group, partitionId, queue.removeFirst());
    }
    if (queue.isEmpty()) {
      heldAppends.remove(partitionId, queue);
    }
  }

  private void releaseAppend(@Nullable ServingGroup group, int partitionId, PendingAppend append) {
    if (group != null && !append.refused()) {
      enqueueAppend(group, partitionId, append.batch(), append.callback());
    } else {
      Route route =
          group == null ? router.findRemoteRoute(partitionId) : group.getRoute(partitionId);
      metrics.recordAppendErrors(LogError.NOT_LEADER, 1);
      append.callback().completeAppend(LogError.NOT_LEADER, -1, -1, route);
    }
  }

  private void startHoldTimer() {
    if (holdTimer == null && !heldAppends.isEmpty()) {
      holdTimer = scheduler.schedule(tuning.holdTimeoutNanos() / 25, this::releaseAllAppends);
    }
  }

  private void releaseAllAppends() {
    holdTimer = null;
    for (int partitionId : heldAppends.keySet().toIntArray()) {
      releaseAppends(partitionId);
    }
    startHoldTimer();
  }
}
