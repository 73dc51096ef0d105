package io.flotilla.catalog;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.controller.TopicCreation;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.TopicRules;
import io.flotilla.cluster.Cluster;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.log.TopicSetting;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Scheduler;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates topics through the catalog's leader, and waits until the local view shows them. */
final class TopicClient {
  private static final long CREATE_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();
  private static final long REFRESH_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long ROUTE_POLL_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

  private final Cluster cluster;
  private final Scheduler scheduler;

  /** They wait for the next refresh, because the one under way may predate their call. */
  private final List<Consumer<Boolean>> queuedRefreshes = new ArrayList<>();

  private boolean refreshing;
  private long requestCount;

  TopicClient(Cluster cluster, Scheduler scheduler) {
    this.cluster = cluster;
    this.scheduler = scheduler;
  }

  void createIndependently(
      List<TopicService.NewTopic> topics,
      boolean validateOnly,
      FencedCaller caller,
      Consumer<List<TopicService.CreationResult>> callback) {
    String requestId = cluster.getProcessId() + "-" + ++requestCount;
    createTopics(requestId, topics, /* atomic= */ false, validateOnly, caller, callback);
  }

  void createAtomically(
      AdminRequest.CreateTopics request, FencedCaller caller, Consumer<AdminResponse> callback) {
    int count = request.partitionCount();
    if (request.names().isEmpty()) {
      callback.accept(
          new AdminResponse.Failure(
              AdminResponse.FailureKind.INVALID_REQUEST,
              "names is empty: name at least one topic"));
      return;
    }
    String retentionError =
        TopicRules.findRetentionError(request.retentionMs(), request.retentionBytes());
    String error =
        retentionError != null
            ? retentionError
            : TopicSetting.findError(request.settings(), cluster.getView().getFormatVersion());
    if (error != null) {
      callback.accept(new AdminResponse.Failure(AdminResponse.FailureKind.INVALID_REQUEST, error));
      return;
    }
    Retention retention = new Retention(request.retentionMs(), request.retentionBytes());
    List<String> names = request.names().stream().distinct().sorted().toList();
    AdminResponse created =
        new AdminResponse.TopicList(
            names.stream().map(name -> new AdminResponse.TopicSummary(name, count)).toList());
    createTopics(
        request.requestId(),
        request.names().stream()
            .distinct()
            .map(
                name ->
                    new TopicService.NewTopic(
                        name, count, retention, null, new TreeMap<>(request.settings())))
            .toList(),
        /* atomic= */ true,
        /* validateOnly= */ false,
        caller,
        results ->
            callback.accept(
                results.stream()
                    .filter(result -> result.outcome() != TopicService.Outcome.CREATED)
                    .min(
                        Comparator.comparing(
                            result -> result.outcome() == TopicService.Outcome.UNAVAILABLE))
                    .map(TopicClient::toFailure)
                    .orElse(created)));
  }

  private static AdminResponse toFailure(TopicService.CreationResult result) {
    AdminResponse.FailureKind kind =
        switch (result.outcome()) {
          case ALREADY_EXISTS -> AdminResponse.FailureKind.REFUSED;
          case INVALID_NAME, INVALID_PARTITION_COUNT -> AdminResponse.FailureKind.INVALID_REQUEST;
          case CREATED, UNAVAILABLE -> AdminResponse.FailureKind.UNAVAILABLE;
        };
    return new AdminResponse.Failure(kind, result.message());
  }

  private void createTopics(
      String requestId,
      List<TopicService.NewTopic> topics,
      boolean atomic,
      boolean validateOnly,
      FencedCaller caller,
      Consumer<List<TopicService.CreationResult>> callback) {
    List<CatalogCommand.TopicDefinition> definitions =
        topics.stream()
            .map(
                topic ->
                    new CatalogCommand.TopicDefinition(
                        topic.name(),
                        deriveTopicId(requestId, topic.name()),
                        topic.partitionCount(),
                        topic.retention(),
                        topic.importId(),
                        topic.settings()))
            .toList();
    var request =
        new TopicCreation.Request(
            new CatalogCommand.CreateTopics(definitions, atomic), validateOnly);
    long deadlineNanos = scheduler.getNanoTime() + CREATE_TIMEOUT_NANOS;
    caller.callLeader(
        CatalogEndpoints.CREATE_TOPICS,
        request,
        CREATE_TIMEOUT_NANOS,
        response -> {
          if (response == null) {
            callback.accept(
                topics.stream()
                    .map(
                        topic ->
                            createUnavailable(
                                topic.name(),
                                requireNonNullElse(
                                    caller.findStopReason(),
                                    "The catalog did not answer and may have no quorum")))
                    .toList());
          } else if (validateOnly) {
            callback.accept(response.results());
          } else {
            waitForRoutes(response, deadlineNanos, callback);
          }
        });
  }

  /** A repeated request derives the same ID, and so recognizes the topic as its own. */
  private UUID deriveTopicId(String requestId, String name) {
    return UUID.nameUUIDFromBytes(
        (cluster.getClusterId() + "/" + requestId + "/" + name).getBytes(StandardCharsets.UTF_8));
  }

  private void waitForRoutes(
      TopicCreation.Response response,
      long deadlineNanos,
      Consumer<List<TopicService.CreationResult>> callback) {
    boolean complete =
        cluster.getTopology().version() >= response.topicsVersion()
            && response.results().stream().allMatch(result -> hasRoutes(result.topic()));
    if (!complete && scheduler.getNanoTime() - deadlineNanos < 0) {
      scheduler.schedule(
          ROUTE_POLL_INTERVAL_NANOS, () -> waitForRoutes(response, deadlineNanos, callback));
      return;
    }
    callback.accept(
        response.results().stream()
            .map(
                result ->
                    hasRoutes(result.topic())
                        ? result
                        : createUnavailable(
                            result.name(),
                            "Topic '%s' exists, but not all its partitions have a leader yet"
                                .formatted(result.name())))
            .toList());
  }

  /** Returns whether no partition of {@code topic}, if there is one, lacks a leader. */
  boolean hasRoutes(@Nullable Topic topic) {
    ClusterView view = cluster.getView();
    return topic == null
        || Arrays.stream(topic.partitionIds()).allMatch(id -> view.findRoute(id) != null);
  }

  private static TopicService.CreationResult createUnavailable(String name, String message) {
    return TopicCreation.createResult(name, TopicService.Outcome.UNAVAILABLE, message);
  }

  /** Concurrent callers share a request, so that thousands of clients cost the catalog little. */
  void refreshTopics(Consumer<Boolean> callback) {
    queuedRefreshes.add(callback);
    startRefresh();
  }

  private void startRefresh() {
    if (refreshing || queuedRefreshes.isEmpty()) {
      return;
    }
    refreshing = true;
    List<Consumer<Boolean>> callbacks = List.copyOf(queuedRefreshes);
    queuedRefreshes.clear();
    Consumer<Boolean> finish =
        current -> {
          refreshing = false;
          callbacks.forEach(callback -> callback.accept(current));
          startRefresh();
        };
    CatalogEndpoints.TOPOLOGY_VERSION.callLeader(
        cluster.getGroupClient(),
        new Endpoint.Empty(),
        REFRESH_TIMEOUT_NANOS,
        response -> {
          if (response == null) {
            finish.accept(false);
          } else {
            cluster.waitForTopology(response.version(), REFRESH_TIMEOUT_NANOS, finish);
          }
        });
  }
}
