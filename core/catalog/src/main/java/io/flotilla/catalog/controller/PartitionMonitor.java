package io.flotilla.catalog.controller;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.messaging.Messenger;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The latest description that each group gave of its partitions. Groups are asked on demand. */
final class PartitionMonitor {
  /** {@code catalogIndex} is the catalog's applied index when the request was sent. */
  record Description(
      long requestedNanos,
      long catalogIndex,
      GroupResponse.Partitions response,
      Int2ObjectMap<GroupResponse.PartitionStatus> statusesById) {
    long sumUncopiedBytes() {
      return computeBacklog(response).uncopiedBytes();
    }
  }

  /** What a group has yet to copy, adopt and release. */
  private record Backlog(long uncopiedBytes, long unsettledCount) {}

  private final CatalogState state;
  private final ControllerEnvironment environment;
  private final StepExecutor steps;
  private final Int2ObjectMap<Description> descriptions = new Int2ObjectOpenHashMap<>();
  private final Map<Integer, Long> lastProgressNanos = new HashMap<>();

  PartitionMonitor(CatalogState state, ControllerEnvironment environment, StepExecutor steps) {
    this.state = state;
    this.environment = environment;
    this.steps = steps;
  }

  /** Returns a description that was requested at or after {@code minCatalogIndex}, or null. */
  @Nullable Description findDescription(int groupId, long minCatalogIndex) {
    Description description = descriptions.get(groupId);
    return description != null && description.catalogIndex() >= minCatalogIndex
        ? description
        : null;
  }

  /** Returns a description of the group's present partitions below {@code maxAgeNanos}, or null. */
  @Nullable Description findRecentDescription(int groupId, long maxAgeNanos) {
    Description description = descriptions.get(groupId);
    return description != null
            && environment.scheduler().getNanoTime() - description.requestedNanos() < maxAgeNanos
            && description.statusesById().size() == state.getPartitions().countOwnedBy(groupId)
        ? description
        : null;
  }

  GroupResponse.@Nullable PartitionStatus findStatus(int partitionId, long minCatalogIndex) {
    Description description =
        findDescription(state.getPartitions().getOwner(partitionId), minCatalogIndex);
    return description == null ? null : description.statusesById().get(partitionId);
  }

  /** Keeps the description of the group fresh for as long as this is called. */
  void pollGroup(int groupId, long minCatalogIndex) {
    if (findDescription(groupId, minCatalogIndex) == null || !isFresh(groupId)) {
      steps.runStep(
          List.of("describe", groupId),
          onComplete -> describeGroup(groupId, _ -> onComplete.run()));
    }
  }

  /** Runs {@code onComplete} when every data group has a fresh description or has timed out. */
  void surveyGroups(Runnable onComplete) {
    describeGroups(
        state.getNodeGroupTable().listDataGroups().stream()
            .map(CatalogGroup::groupId)
            .filter(groupId -> state.getPartitions().countOwnedBy(groupId) > 0 && !isFresh(groupId))
            .toList(),
        _ -> onComplete.run());
  }

  /** Passes the new descriptions by group ID. Those of groups that timed out are missing. */
  void describeGroups(
      Collection<Integer> groupIds, Consumer<SortedMap<Integer, Description>> callback) {
    SortedMap<Integer, Description> received = new TreeMap<>();
    IntSet pendingIds = new IntOpenHashSet(groupIds);
    if (pendingIds.isEmpty()) {
      callback.accept(received);
    }
    for (int groupId : groupIds) {
      describeGroup(
          groupId,
          description -> {
            if (description != null) {
              received.put(groupId, description);
            }
            if (pendingIds.remove(groupId) && pendingIds.isEmpty()) {
              callback.accept(received);
            }
          });
    }
  }

  /** Returns the description of a polled group whose history has stopped advancing, or null. */
  GroupResponse.@Nullable Partitions findStalledHistory(int groupId) {
    CatalogTuning tuning = environment.tuning();
    Description description = findRecentDescription(groupId, tuning.downTimeoutNanos());
    long nowNanos = environment.scheduler().getNanoTime();
    return description != null
            && computeBacklog(description.response()).unsettledCount() > 0
            && nowNanos - lastProgressNanos.getOrDefault(groupId, nowNanos)
                >= tuning.blockingTimeoutNanos()
        ? description.response()
        : null;
  }

  private void recordProgress(int groupId, GroupResponse.Partitions partitions) {
    Description last = findRecentDescription(groupId, environment.tuning().downTimeoutNanos());
    if (last == null || !computeBacklog(last.response()).equals(computeBacklog(partitions))) {
      lastProgressNanos.put(groupId, environment.scheduler().getNanoTime());
    }
  }

  private static Backlog computeBacklog(GroupResponse.Partitions response) {
    return new Backlog(
        response.partitions().stream()
            .mapToLong(GroupResponse.PartitionStatus::uncopiedBytes)
            .sum(),
        response.partitions().stream().filter(status -> !status.settled()).count());
  }

  private boolean isFresh(int groupId) {
    return findRecentDescription(groupId, environment.tuning().describeIntervalNanos()) != null;
  }

  private void describeGroup(int groupId, Messenger.Callback<Description> callback) {
    long requestedNanos = environment.scheduler().getNanoTime();
    long catalogIndex = state.getAppliedIndex();
    steps.sendToLeader(
        new GroupRequest.DescribePartitions(groupId, steps.getGeneration(groupId)),
        response -> {
          Description description = null;
          if (response instanceof GroupResponse.Partitions partitions) {
            description =
                new Description(
                    requestedNanos, catalogIndex, partitions, new Int2ObjectOpenHashMap<>());
            for (GroupResponse.PartitionStatus status : partitions.partitions()) {
              description.statusesById().put(status.partitionId(), status);
            }
            recordProgress(groupId, partitions);
            descriptions.merge(
                groupId,
                description,
                (a, b) -> a.requestedNanos() - b.requestedNanos() > 0 ? a : b);
          }
          callback.handleResponse(description);
        });
  }
}
