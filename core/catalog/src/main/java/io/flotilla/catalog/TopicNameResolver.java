package io.flotilla.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.OwnershipQuery;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.ResolvedTopics;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.common.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link AdminClient#resolveNames}, on the node thread.
 *
 * <p>The catalog frees a deleted topic's name only after every owner has dropped its partitions. So
 * a data group that still owns any one partition of a topic proves that the topic has no successor.
 * One owner per topic is asked first; the other owners and the catalog only if that is not enough.
 */
final class TopicNameResolver {
  private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(20);
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  /**
   * After a timeout, calls do not wait for the same name for this long. A connection's requests run
   * in sequence, so its heartbeat would otherwise wait for one timeout per queued commit.
   */
  private static final long BACKOFF_NANOS = MILLISECONDS.toNanos(200);

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final TopicClient catalog;
  private final int localNodeId;
  private final Set<String> timedOutNames = new HashSet<>();

  TopicNameResolver(Cluster cluster, Scheduler scheduler, TopicClient catalog, int localNodeId) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.catalog = catalog;
    this.localNodeId = localNodeId;
  }

  void resolveNames(Map<String, Integer> maxIndexesByName, Consumer<ResolvedTopics> callback) {
    new Call(maxIndexesByName, callback).startCall();
  }

  private final class Call {
    private final ClusterView view = cluster.getView();
    private final Map<String, Integer> pendingIndexesByName;
    private final Consumer<ResolvedTopics> callback;
    private final Map<String, Topic> confirmedTopics = new LinkedHashMap<>();
    private final Set<Integer> confirmedPartitionIds = new HashSet<>();
    private final Map<Integer, Topic> topicsByQueriedId = new HashMap<>();
    private Scheduler.@Nullable Timer timer;
    private boolean completed;

    Call(Map<String, Integer> maxIndexesByName, Consumer<ResolvedTopics> callback) {
      this.pendingIndexesByName = new LinkedHashMap<>(maxIndexesByName);
      this.callback = callback;
    }

    void startCall() {
      pendingIndexesByName.keySet().removeIf(timedOutNames::contains);
      if (pendingIndexesByName.isEmpty()) {
        completeWithConfirmedTopics();
      } else {
        timer = scheduler.schedule(HEDGE_DELAY_NANOS, this::queryAllSources);
        queryOwners(/* maxOwnerCount= */ 1);
      }
    }

    private void queryAllSources() {
      timer = scheduler.schedule(TIMEOUT_NANOS, this::handleTimeout);
      queryOwners(Integer.MAX_VALUE);
      catalog.refreshTopics(
          viewCurrent -> {
            if (viewCurrent) {
              completeCall(new ResolvedTopics(cluster.getView().getTopics(), /* complete= */ true));
            }
          });
    }

    /** Asks up to {@code maxOwnerCount} groups about each pending topic. */
    private void queryOwners(int maxOwnerCount) {
      Map<Integer, List<Integer>> partitionIdsByGroup = new TreeMap<>();
      for (String name : pendingIndexesByName.keySet()) {
        Topic topic = view.getTopics().get(name);
        if (topic != null) {
          for (Route route : selectRoutes(topic, maxOwnerCount)) {
            topicsByQueriedId.put(route.partitionId(), topic);
            partitionIdsByGroup
                .computeIfAbsent(route.groupId(), _ -> new ArrayList<>())
                .add(route.partitionId());
          }
        }
      }
      partitionIdsByGroup.forEach(this::sendQuery);
    }

    /** Returns one route per group. A single one is local if possible, which saves a round trip. */
    private List<Route> selectRoutes(Topic topic, int maxCount) {
      Map<Integer, Route> routesByGroup = new LinkedHashMap<>();
      for (int partitionId : topic.partitionIds()) {
        Route route = view.findRoute(partitionId);
        if (route != null) {
          routesByGroup.putIfAbsent(route.groupId(), route);
          if (maxCount == 1 && route.leaderNodeId() == localNodeId) {
            return List.of(route);
          }
        }
      }
      return routesByGroup.values().stream().limit(maxCount).toList();
    }

    private void sendQuery(int groupId, List<Integer> partitionIds) {
      var query = new OwnershipQuery(groupId, partitionIds);
      cluster
          .getGroupClient()
          .call(groupId, OwnershipQuery.ENDPOINT, query, TIMEOUT_NANOS, this::handleResponse);
    }

    private void handleResponse(@Nullable GroupResponse response) {
      if (completed || !(response instanceof GroupResponse.Encoded(byte[] bytes))) {
        return;
      }
      for (int partitionId : OwnershipQuery.Result.CODEC.decode(bytes).ownedPartitionIds()) {
        Topic topic = requireNonNull(topicsByQueriedId.get(partitionId));
        confirmedTopics.put(topic.name(), topic);
        confirmedPartitionIds.add(partitionId);
        // Only the catalog knows whether the topic has been extended to a higher index.
        pendingIndexesByName.computeIfPresent(
            topic.name(), (_, index) -> index < topic.partitionIds().length ? null : index);
      }
      if (pendingIndexesByName.isEmpty()) {
        completeWithConfirmedTopics();
      }
    }

    private void handleTimeout() {
      List<String> names = List.copyOf(pendingIndexesByName.keySet());
      timedOutNames.addAll(names);
      scheduler.schedule(BACKOFF_NANOS, () -> names.forEach(timedOutNames::remove));
      completeWithConfirmedTopics();
    }

    private void completeWithConfirmedTopics() {
      completeCall(
          new ResolvedTopics(confirmedTopics, /* complete= */ false, confirmedPartitionIds));
    }

    private void completeCall(ResolvedTopics result) {
      if (!completed) {
        completed = true;
        if (timer != null) {
          timer.cancel();
        }
        callback.accept(result);
      }
    }
  }
}
