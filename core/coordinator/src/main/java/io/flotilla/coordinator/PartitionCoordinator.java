package io.flotilla.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads one partition of the offsets topic while this node leads it, and runs its requests. */
final class PartitionCoordinator {
  private static final long LOAD_RETRY_NANOS = SECONDS.toNanos(1);
  private static final long NO_OFFSET = -1;

  /**
   * Longer than the time between the requests with which a client lists the groups of all nodes.
   */
  private static final long HANDOVER_NANOS = SECONDS.toNanos(2);

  /** The Java client's default API timeout, which bounds the delay of a retransmitted request. */
  private static final long LISTING_TIMEOUT_NANOS = SECONDS.toNanos(60);

  /** The parts that exist while the partition is loaded. */
  record LoadedPartition(
      GroupStore store, MemberRequests members, OffsetRequests offsets, GroupExpiry expiry) {}

  private final CoordinatorContext context;
  private final CoordinatorMemory memory;
  private final int partitionId;

  /** The requests that wait for the running load. They run after it, whatever its outcome. */
  private final List<Runnable> loadWaiters = new ArrayList<>();

  private @Nullable LoadedPartition loaded;
  private LogLoader.@Nullable TooLarge lastRefusal;
  private boolean loading;
  private long lastLoadNanos;
  private long lastExpiryNanos;
  private boolean previouslyRoutedHere;
  private long handoverEndNanos;
  private long lastRoutedHereNanos;

  // Of the previous store. An election decides the outcome of each earlier append.
  private long unresolvedOffset = NO_OFFSET;
  private int unresolvedLeaderEpoch;

  /** The topics at the latest search for offsets of deleted ones. */
  private Map<String, Topic> checkedTopics = Map.of();

  PartitionCoordinator(CoordinatorContext context, CoordinatorMemory memory, int partitionId) {
    this.context = context;
    this.memory = memory;
    this.partitionId = partitionId;
    lastExpiryNanos = context.scheduler().getNanoTime();
    lastLoadNanos = lastExpiryNanos - LOAD_RETRY_NANOS;
    handoverEndNanos = lastExpiryNanos;
    lastRoutedHereNanos = lastExpiryNanos - LISTING_TIMEOUT_NANOS;
  }

  /** Returns whether the route table, which can be outdated, names this node as the leader. */
  boolean isRoutedHere() {
    Route route = findRoute();
    return route != null && route.leaderNodeId() == context.nodeId();
  }

  /** Returns whether the partition has left this node so recently that a listing can miss it. */
  boolean isInHandover() {
    trackRoute();
    return !previouslyRoutedHere && handoverEndNanos - context.scheduler().getNanoTime() > 0;
  }

  /** Returns whether a pending listing can have begun while this node led the partition. */
  boolean wasRoutedHereWithinListingTimeout() {
    trackRoute();
    return context.scheduler().getNanoTime() - lastRoutedHereNanos < LISTING_TIMEOUT_NANOS;
  }

  void extendHandover() {
    handoverEndNanos = context.scheduler().getNanoTime() + HANDOVER_NANOS;
  }

  private void trackRoute() {
    if (previouslyRoutedHere) {
      extendHandover();
      lastRoutedHereNanos = context.scheduler().getNanoTime();
    }
    previouslyRoutedHere = isRoutedHere();
  }

  /**
   * Runs {@code handler} on the loaded partition. The result that it reports reaches {@code
   * callback} only if the state of that moment commits.
   */
  <T> void executeRequest(
      BiConsumer<LoadedPartition, Consumer<GroupResult<T>>> handler,
      Consumer<GroupResult<T>> callback) {
    GroupResult<T> refusal = GroupResult.createFailure(GroupError.NOT_COORDINATOR);
    Runnable request =
        () -> {
          LoadedPartition partition = loaded;
          if (partition == null) {
            callback.accept(refusal);
            return;
          }
          handler.accept(
              partition,
              result ->
                  partition.store.confirmState(
                      confirmed -> callback.accept(confirmed ? result : refusal)));
        };
    if (loaded == null && !isLoadRefused()) {
      loadWaiters.add(request);
      startLoad();
    } else {
      request.run();
    }
  }

  /** Follows the route, and enforces session timeouts and the retention. */
  void runMaintenance() {
    trackRoute();
    long nowNanos = context.scheduler().getNanoTime();
    LoadedPartition partition = loaded;
    if (partition == null) {
      if (isRoutedHere() && !isLoadRefused() && nowNanos - lastLoadNanos >= LOAD_RETRY_NANOS) {
        startLoad();
      }
      return;
    }
    Route route = findRoute();
    if (route != null && route.leaderEpoch() > partition.store.getLeaderEpoch()) {
      partition.store.close();
      return;
    }
    partition.members.checkTimeouts();
    removeUnusedState(partition, nowNanos);
  }

  /**
   * Returns the share of the memory limit that the groups use, or 0 if they are not loaded. It
   * exceeds 100 if the node has no memory for them.
   */
  int getUsedPercent() {
    if (loaded != null) {
      return loaded.store.getUsedPercent();
    }
    return lastRefusal != null && isRoutedHere()
        ? Math.clamp(
            100 * lastRefusal.minBytes() / context.limits().maxStateBytes(), 101, Integer.MAX_VALUE)
        : 0;
  }

  /** Returns {@link Long#MAX_VALUE} if the groups are not loaded. */
  long estimateOffsetBytes(String groupId) {
    if (loaded == null) {
      return Long.MAX_VALUE;
    }
    StoredGroup group = loaded.store.getTable().findGroup(groupId);
    return group == null ? 0 : group.getOffsets().getSizeBytes();
  }

  /** The log changes only under another leader, so a further load needs that, or more memory. */
  private boolean isLoadRefused() {
    if (lastRefusal == null) {
      return false;
    }
    Route route = findRoute();
    return route != null
        && route.leaderEpoch() <= lastRefusal.leaderEpoch()
        && memory.getFreeBytes() < lastRefusal.minBytes();
  }

  int getPartitionId() {
    return partitionId;
  }

  @SuppressWarnings("ReferenceEquality") // The view replaces its topics only on a change.
  private void removeUnusedState(LoadedPartition partition, long nowNanos) {
    boolean expiryDue = nowNanos - lastExpiryNanos >= context.limits().expiryInterval().toNanos();
    if (expiryDue) {
      lastExpiryNanos = nowNanos;
      partition.expiry.expireGroups();
    }
    // Until the offsets of a deleted topic are removed, a fetch of all offsets needs the catalog.
    Map<String, Topic> topics = context.clusterViews().get().getTopics();
    if (expiryDue || topics != checkedTopics) {
      checkedTopics = topics;
      partition.offsets.removeOffsetsOfDeletedTopics();
    }
  }

  @Nullable Route findRoute() {
    return context.clusterViews().get().findRoute(partitionId);
  }

  private void startLoad() {
    if (!loading) {
      loading = true;
      LogLoader.loadLog(context, memory, partitionId, this::finishLoad);
    }
  }

  private void finishLoad(LogLoader.Result result) {
    loading = false;
    lastLoadNanos = context.scheduler().getNanoTime();
    lastRefusal = result instanceof LogLoader.TooLarge refusal ? refusal : null;
    if (result instanceof LogLoader.LoadedLog log) {
      if (log.leaderEpoch() != unresolvedLeaderEpoch) {
        unresolvedOffset = NO_OFFSET;
      }
      var store =
          new GroupStore(
              context, memory, partitionId, log, unresolvedOffset, this::unloadPartition);
      var members = new MemberRequests(context, store);
      loaded =
          new LoadedPartition(
              store,
              members,
              new OffsetRequests(context, store, members),
              new GroupExpiry(context, store));
      // The first search starts the measurement of idle times.
      lastExpiryNanos = lastLoadNanos - context.limits().expiryInterval().toNanos();
    }
    List<Runnable> requests = List.copyOf(loadWaiters);
    loadWaiters.clear();
    requests.forEach(Runnable::run);
  }

  private void unloadPartition() {
    LoadedPartition partition = loaded;
    loaded = null;
    if (partition != null) {
      unresolvedOffset = partition.store.getUnresolvedOffset();
      unresolvedLeaderEpoch = partition.store.getLeaderEpoch();
      partition.members.failWaiters();
    }
  }
}
