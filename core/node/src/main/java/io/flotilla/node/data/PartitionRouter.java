package io.flotilla.node.data;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Route;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.replica.Replica;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a request for a partition is served here, redirected or held.
 *
 * <p>A request is held while a new leader is imminent: between a seal and the activation, or during
 * an election. The client then gets one redirect that works instead of errors and backoffs.
 */
public final class PartitionRouter {
  private final NodeContext context;
  private final ReplicaLookup replicas;

  /** The partitions that a local leader owns. */
  private final Int2ObjectMap<DataGroup> servingGroups = new Int2ObjectOpenHashMap<>();

  /** Oldest first. Their total size is bounded by the client protocol's limit on open requests. */
  private final Int2ObjectMap<ArrayDeque<PendingAppend>> heldAppends =
      new Int2ObjectLinkedOpenHashMap<>();

  private final List<IntConsumer> changeListeners = new ArrayList<>();
  private Scheduler.@Nullable Timer holdTimer;
  private @Nullable Consumer<RetriedAppend> retryVerifier;
  private @Nullable AppendFilter appendFilter;

  /** Sees each append before it is proposed. */
  public interface AppendFilter {
    /** Returns true if it will answer the append itself, or pass it to {@link #resumeAppend}. */
    boolean tryTakeAppend(
        DataGroup group, int partitionId, byte[] batch, LogService.AppendCallback callback);
  }

  /** Finds the local replica of a group. */
  public interface ReplicaLookup {
    @Nullable Replica findReplica(int groupId);
  }

  public PartitionRouter(NodeContext context, ReplicaLookup replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  /** Registers a listener for partitions that have new records, or a new leader or owner. */
  public void addChangeListener(IntConsumer listener) {
    changeListeners.add(listener);
  }

  /** Sets the part that answers retries of stored batches. Required before the first append. */
  public void setRetryVerifier(Consumer<RetriedAppend> verifier) {
    retryVerifier = verifier;
  }

  /** Required before the first append. */
  public void setAppendFilter(AppendFilter filter) {
    appendFilter = filter;
  }

  public @Nullable DataGroup findServingGroup(int partitionId) {
    return servingGroups.get(partitionId);
  }

  boolean servesAnyPartition() {
    return !servingGroups.isEmpty();
  }

  /** Returns the route if it names another node. */
  public @Nullable Route findRemoteRoute(int partitionId) {
    Route route = context.getRoutes().findRoute(partitionId);
    return route == null || route.leaderNodeId() == context.getNodeId() ? null : route;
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

  public void append(int partitionId, byte[] batch, LogService.AppendCallback callback) {
    DataGroup group = servingGroups.get(partitionId);
    if (group != null && (heldAppends.isEmpty() || !heldAppends.containsKey(partitionId))) {
      enqueueAppend(group, partitionId, batch, callback);
    } else {
      holdAppend(partitionId, batch, callback, false);
    }
  }

  /** Continues an append that the {@link AppendFilter} has taken. */
  public void resumeAppend(int partitionId, byte[] batch, LogService.AppendCallback callback) {
    DataGroup group = servingGroups.get(partitionId);
    if (group == null) {
      redirectAppend(partitionId, batch, callback);
    } else {
      group.getAppends().enqueueAppend(partitionId, batch, callback);
    }
  }

  private void enqueueAppend(
      DataGroup group, int partitionId, byte[] batch, LogService.AppendCallback callback) {
    if (!requireNonNull(appendFilter).tryTakeAppend(group, partitionId, batch, callback)) {
      group.getAppends().enqueueAppend(partitionId, batch, callback);
    }
  }

  /** Answers an append that a group has refused, with the new route as soon as it is known. */
  void redirectAppend(int partitionId, byte[] batch, LogService.AppendCallback callback) {
    holdAppend(partitionId, batch, callback, true);
  }

  void verifyRetry(RetriedAppend retry) {
    requireNonNull(retryVerifier).accept(retry);
  }

  void setServingGroup(int partitionId, DataGroup group) {
    DataGroup serving = servingGroups.get(partitionId);
    // A deposed leader can apply an activation after a later owner, on the same node, has done so.
    if (serving == null
        || serving.getRoute(partitionId).leaderEpoch()
            <= group.getRoute(partitionId).leaderEpoch()) {
      servingGroups.put(partitionId, group);
      handleRouteChange(partitionId);
    }
  }

  void clearServingGroup(int partitionId, DataGroup group) {
    // A deposed leader can apply a seal after the destination, on the same node, has activated.
    if (servingGroups.remove(partitionId, group)) {
      handleRouteChange(partitionId);
    }
  }

  public void handleRouteChange(int partitionId) {
    releaseAppends(partitionId);
    notifyListeners(partitionId);
  }

  void notifyListeners(int partitionId) {
    for (int i = 0; i < changeListeners.size(); i++) {
      changeListeners.get(i).accept(partitionId);
    }
  }

  private void holdAppend(
      int partitionId, byte[] batch, LogService.AppendCallback callback, boolean refused) {
    long deadlineNanos = context.getNanoTime() + context.getTuning().holdTimeoutNanos();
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
    DataGroup group = servingGroups.get(partitionId);
    boolean holding = group == null && shouldHold(partitionId);
    long nowNanos = context.getNanoTime();
    while (!queue.isEmpty() && !(holding && queue.getFirst().deadlineNanos() - nowNanos > 0)) {
      if (queue.getFirst().isForwarded()) {
        removeForwardedAppends(queue).forEach(append -> releaseAppend(group, partitionId, append));
      } else {
        releaseAppend(group, partitionId, queue.removeFirst());
      }
    }
    if (queue.isEmpty()) {
      heldAppends.remove(partitionId, queue);
    }
  }

  /**
   * They all get the same outcome, so that none overtakes another. Those that a group has refused
   * arrived before the others.
   */
  private static List<PendingAppend> removeForwardedAppends(ArrayDeque<PendingAppend> queue) {
    List<PendingAppend> appends =
        queue.stream()
            .filter(PendingAppend::isForwarded)
            .sorted(Comparator.comparing(append -> !append.refused()))
            .toList();
    queue.removeIf(PendingAppend::isForwarded);
    return appends;
  }

  private void releaseAppend(@Nullable DataGroup group, int partitionId, PendingAppend append) {
    if (group != null && (!append.refused() || append.isForwarded())) {
      enqueueAppend(group, partitionId, append.batch(), append.callback());
    } else {
      Route route = group == null ? findRemoteRoute(partitionId) : group.getRoute(partitionId);
      context.getMetrics().recordAppendErrors(LogError.NOT_LEADER, 1);
      append.callback().completeAppend(LogError.NOT_LEADER, -1, -1, route);
    }
  }

  private void startHoldTimer() {
    if (holdTimer == null && !heldAppends.isEmpty()) {
      holdTimer =
          context
              .getScheduler()
              .schedule(context.getTuning().holdTimeoutNanos() / 25, this::releaseAllAppends);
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
