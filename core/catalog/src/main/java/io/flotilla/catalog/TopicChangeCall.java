package io.flotilla.catalog;

import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.controller.TopicChanges;
import io.flotilla.cluster.Cluster;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicChange.Outcome;
import io.flotilla.common.log.TopicChange.Result;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link TopicService#changeTopics}. Names are resolved to topic IDs once, so that the
 * request can then be repeated until every change is complete.
 */
final class TopicChangeCall {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final Result NO_CATALOG =
      new Result(Outcome.UNAVAILABLE, "The catalog did not answer and may have no quorum");

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final TopicClient topics;
  private final TopologyBarrier barrier;
  private final FencedCaller caller;
  private final boolean validateOnly;
  private final Consumer<List<Result>> callback;
  private final long deadlineNanos;
  private final List<Result> results = new ArrayList<>();

  /** The changes that the catalog has not completed, by their index in {@code results}. */
  private final NavigableMap<Integer, TopicChange> pendingChanges = new TreeMap<>();

  /** The completed extensions whose new partitions have no leader yet, with the same keys. */
  private final NavigableMap<Integer, TopicChange> unroutedChanges = new TreeMap<>();

  /** The indexes of all extensions, unless they are only validated. */
  private final List<Integer> extensionIndexes = new ArrayList<>();

  private long topicsVersion;

  /** Until then, a node that has just been cut off can report a former partition count. */
  private long recencyEndNanos;

  TopicChangeCall(
      Cluster cluster,
      Scheduler scheduler,
      TopicClient topics,
      TopologyBarrier barrier,
      FencedCaller caller,
      boolean validateOnly,
      Consumer<List<Result>> callback) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.topics = topics;
    this.barrier = barrier;
    this.caller = caller;
    this.validateOnly = validateOnly;
    this.callback = callback;
    deadlineNanos = scheduler.getNanoTime() + TIMEOUT_NANOS;
    recencyEndNanos = scheduler.getNanoTime();
  }

  void startCall(List<TopicChange> changes) {
    topics.refreshTopics(
        current -> {
          if (current) {
            changes.forEach(change -> results.add(resolveChange(change)));
            topicsVersion = cluster.getTopology().topicsVersion();
            checkContact();
          } else if (getRemainingNanos() > 0) {
            scheduler.schedule(RETRY_INTERVAL_NANOS, () -> startCall(changes));
          } else {
            callback.accept(Collections.nCopies(changes.size(), NO_CATALOG));
          }
        });
  }

  /** Withholds the extensions that the majority of a group would miss. */
  private void checkContact() {
    List<Integer> indexes = extensionIndexes.stream().filter(pendingChanges::containsKey).toList();
    if (indexes.isEmpty()) {
      advanceCall();
      return;
    }
    barrier.waitForContact(
        deadlineNanos,
        missingNodeIds -> {
          if (!missingNodeIds.isEmpty()) {
            indexes.forEach(pendingChanges::remove);
            failChanges(
                indexes,
                "An extension needs a majority of every group, but nodes %s do not answer"
                    .formatted(missingNodeIds));
          }
          advanceCall();
        });
  }

  /** Returns the result that stands unless the catalog gives another. */
  private Result resolveChange(TopicChange change) {
    ClusterView view = cluster.getView();
    Topic topic =
        view.getTopics()
            .getOrDefault(change.name(), view.getUnpublishedTopics().get(change.name()));
    if (change.action() instanceof TopicChange.Extend && !validateOnly) {
      extensionIndexes.add(results.size());
    }
    // Without an ID, a deletion only waits for an earlier one of that name.
    if (change.topicId() != null
        || (topic == null && change.action() instanceof TopicChange.Delete)) {
      pendingChanges.put(results.size(), change);
    } else if (topic == null) {
      return Result.createUnknownTopic(change.name());
    } else if (change.action() instanceof TopicChange.Extend(int count)
        && count == topic.partitionIds().length) {
      return new Result(
          Outcome.UNCHANGED, "Topic '%s' already has %d partitions".formatted(topic.name(), count));
    } else {
      pendingChanges.put(
          results.size(), new TopicChange(topic.name(), topic.topicId(), change.action()));
    }
    return NO_CATALOG;
  }

  private void advanceCall() {
    if (!pendingChanges.isEmpty() && getRemainingNanos() > 0) {
      var request = new TopicChanges.Request(List.copyOf(pendingChanges.values()), validateOnly);
      caller.callLeader(
          CatalogEndpoints.CHANGE_TOPICS, request, getRemainingNanos(), this::handleResponse);
      return;
    }
    boolean viewCurrent = cluster.getTopology().version() >= topicsVersion;
    unroutedChanges
        .values()
        .removeIf(
            change ->
                viewCurrent && topics.hasRoutes(cluster.getView().getTopics().get(change.name())));
    if ((!viewCurrent || !unroutedChanges.isEmpty()) && getRemainingNanos() > 0) {
      scheduler.schedule(RETRY_INTERVAL_NANOS, this::advanceCall);
      return;
    }
    unroutedChanges.forEach(
        (index, change) ->
            results.set(
                index,
                new Result(
                    Outcome.UNAVAILABLE,
                    "Topic '%s' is extended, but not all its partitions have a leader yet"
                        .formatted(change.name()))));
    confirmExtensions();
  }

  /** UNCHANGED waits too, because it can answer the retry of an extension that did not finish. */
  private void confirmExtensions() {
    Set<Outcome> outcomes = EnumSet.of(Outcome.APPLIED, Outcome.UNCHANGED);
    List<Integer> indexes =
        extensionIndexes.stream()
            .filter(index -> outcomes.contains(results.get(index).outcome()))
            .toList();
    if (indexes.isEmpty()) {
      callback.accept(results);
      return;
    }
    barrier.waitForVersion(
        topicsVersion,
        deadlineNanos,
        missingNodeIds -> {
          if (!missingNodeIds.isEmpty()) {
            failChanges(
                indexes,
                "The topic has that many partitions, but nodes %s have not confirmed the count; send the request again"
                    .formatted(missingNodeIds));
          }
          barrier.waitForAllNodes(topicsVersion, recencyEndNanos, _ -> callback.accept(results));
        });
  }

  private void failChanges(List<Integer> indexes, String message) {
    indexes.forEach(index -> results.set(index, new Result(Outcome.UNAVAILABLE, message)));
  }

  private void handleResponse(TopicChanges.@Nullable Response response) {
    if (response != null) {
      topicsVersion = response.topicsVersion();
      List<Integer> indexes = List.copyOf(pendingChanges.keySet());
      for (int i = 0; i < indexes.size(); i++) {
        recordResult(indexes.get(i), response.results().get(i));
      }
    }
    String stopReason = caller.findStopReason();
    if (stopReason != null) {
      for (int index : pendingChanges.keySet()) {
        if (results.get(index).equals(NO_CATALOG)) {
          results.set(index, new Result(Outcome.UNAVAILABLE, stopReason));
        }
      }
      pendingChanges.clear();
    }
    scheduler.schedule(RETRY_INTERVAL_NANOS, this::advanceCall);
  }

  private void recordResult(int index, Result result) {
    results.set(index, result);
    if (result.outcome() != Outcome.UNAVAILABLE) {
      TopicChange change = requireNonNull(pendingChanges.remove(index));
      if (change.topicId() == null) {
        results.set(index, Result.createUnknownTopic(change.name()));
      } else if (result.outcome() == Outcome.APPLIED
          && change.action() instanceof TopicChange.Extend
          && !validateOnly) {
        unroutedChanges.put(index, change);
        recencyEndNanos = scheduler.getNanoTime() + ClusterView.RECENCY_NANOS;
      }
    }
  }

  private long getRemainingNanos() {
    return deadlineNanos - scheduler.getNanoTime();
  }
}
