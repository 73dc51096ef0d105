package io.flotilla.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.ConsumerLag;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.consumer.LagSource;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Topic;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.simulated.Simulation;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each group is one record behind in each topic, and each request takes 1 ms. */
final class LagMeasurementTest {
  private static final LagSource.Request ALL_GROUPS =
      new LagSource.Request(List.of(0), /* group= */ null, SECONDS.toNanos(1));

  private final Simulation simulation = new Simulation(1);
  private final Scheduler scheduler =
      simulation.createMachine("node:9440").startProcess().getScheduler();
  private int pendingFetchCount;
  private int maxPendingFetchCount;

  @Test
  void sumsOfGroupsIncludeTopicsBeyondRowLimit() {
    LagSource.Report report = measureLag(4, 4000, /* sumsTopics= */ true);

    assertThat(report.rows())
        .extracting(ConsumerLag::lag)
        .containsExactly(4000L, 4000L, 4000L, 4000L);
  }

  @Test
  void listOfTopicsBeyondRowLimitIsIncomplete() {
    LagSource.Report report = measureLag(4, 4000, /* sumsTopics= */ false);

    assertThat(report.rows()).hasSize(ConsumerLag.MAX_TOPIC_ROW_COUNT);
    assertThat(report.complete()).isFalse();
  }

  @Test
  void groupsShareRoundTrips() {
    LagSource.Report report = measureLag(11_000, 1, /* sumsTopics= */ true);

    assertThat(report.rows().size()).isEqualTo(11_000);
    assertThat(report.complete()).isTrue();
  }

  @Test
  void largeGroupsAreFetchedIndividually() {
    LagSource.Report report = measureLag(70, 4000, /* sumsTopics= */ true);

    assertThat(report.rows()).hasSize(70);
    assertThat(maxPendingFetchCount).isEqualTo(1);
  }

  @Test
  void concurrentRequestsAreQueuedAndComplete() {
    LagSource source = createSource(2, 4000, /* sumsTopics= */ true);

    List<LagSource.Report> reports = awaitReports(source, Collections.nCopies(16, ALL_GROUPS));

    assertThat(reports).allMatch(report -> report.complete() && report.rows().size() == 2);
    assertThat(maxPendingFetchCount).isEqualTo(4);
  }

  @Test
  void activeAndQueuedRequestsTimeOutWithoutBlockingOthers() {
    LagSource source = createSource(1, 4000, /* sumsTopics= */ true);
    var shortRequest =
        new LagSource.Request(List.of(0), /* group= */ null, MILLISECONDS.toNanos(5));

    assertThat(awaitReports(source, Collections.nCopies(16, shortRequest)))
        .noneMatch(LagSource.Report::complete);
    assertThat(awaitReports(source, List.of(ALL_GROUPS))).allMatch(LagSource.Report::complete);
  }

  @Test
  void requestForOneGroupBypassesQueueOfAllGroups() {
    LagSource source = createSource(200, 1000, /* sumsTopics= */ false);
    List<LagSource.Request> requests = new ArrayList<>(Collections.nCopies(4, ALL_GROUPS));
    requests.add(new LagSource.Request(List.of(0), "group-0", MILLISECONDS.toNanos(20)));

    assertThat(awaitReports(source, requests).getLast().complete()).isTrue();
  }

  private LagSource.Report measureLag(int groupCount, int topicCount, boolean sumsTopics) {
    return awaitReports(createSource(groupCount, topicCount, sumsTopics), List.of(ALL_GROUPS))
        .getFirst();
  }

  private List<LagSource.Report> awaitReports(LagSource source, List<LagSource.Request> requests) {
    List<CompletableFuture<LagSource.Report>> reports = new ArrayList<>();
    for (LagSource.Request request : requests) {
      var report = new CompletableFuture<LagSource.Report>();
      reports.add(report);
      scheduler.execute(() -> source.measureLag(request, report::complete));
    }
    simulation.runUntil(
        () -> reports.stream().allMatch(CompletableFuture::isDone), SECONDS.toNanos(2));
    assertThat(reports).allMatch(CompletableFuture::isDone);
    return reports.stream().map(CompletableFuture::join).toList();
  }

  private LagSource createSource(int groupCount, int topicCount, boolean sumsTopics) {
    List<String> groupIds = IntStream.range(0, groupCount).mapToObj(i -> "group-" + i).toList();
    Map<UUID, Topic> topicsById = new HashMap<>();
    Map<PartitionKey, CommittedOffset> offsets = new HashMap<>();
    for (int i = 0; i < topicCount; i++) {
      var topicId = new UUID(0, i);
      topicsById.put(topicId, new Topic("topic-" + i, topicId, new int[] {i}));
      offsets.put(new PartitionKey(topicId, 0), new CommittedOffset(0, -1, ""));
    }
    ClusterView view =
        createProxy(ClusterView.class, (_, _, arguments) -> topicsById.get((UUID) arguments[0]));
    ConsumerGroupService groups =
        createProxy(
            ConsumerGroupService.class,
            (_, method, arguments) -> {
              if (method.getName().equals("listGroupIds")) {
                return scheduleResponse(arguments, GroupResult.createSuccess(groupIds));
              }
              maxPendingFetchCount = Math.max(maxPendingFetchCount, ++pendingFetchCount);
              scheduler.schedule(MILLISECONDS.toNanos(1) - 1, () -> pendingFetchCount--);
              return scheduleResponse(arguments, GroupResult.createSuccess(offsets));
            });
    LogService logService =
        createProxy(
            LogService.class,
            (proxy, method, arguments) ->
                method.getName().equals("createForwardingService")
                    ? proxy
                    : scheduleResponse(
                        arguments, new LogService.Offsets(LogError.NONE, 0, 1, /* route= */ null)));
    return LagMeasurement.createSource(
        scheduler, groups, _ -> 12L * topicCount, logService, () -> view, sumsTopics);
  }

  /** The last of {@code arguments} is the callback. */
  @SuppressWarnings("unchecked")
  private Scheduler.Timer scheduleResponse(Object[] arguments, Object response) {
    var callback = (Consumer<Object>) arguments[arguments.length - 1];
    return scheduler.schedule(MILLISECONDS.toNanos(1), () -> callback.accept(response));
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
