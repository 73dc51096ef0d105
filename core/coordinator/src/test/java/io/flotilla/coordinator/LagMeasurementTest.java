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
  private final Simulation simulation = new Simulation(1);
  private final Scheduler scheduler =
      simulation.createMachine("node:9440").startProcess().getScheduler();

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

  private LagSource.Report measureLag(int groupCount, int topicCount, boolean sumsTopics) {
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
            (_, method, arguments) ->
                scheduleResponse(
                    arguments,
                    GroupResult.createSuccess(
                        method.getName().equals("listGroupIds") ? groupIds : offsets)));
    LogService logService =
        createProxy(
            LogService.class,
            (proxy, method, arguments) ->
                method.getName().equals("createForwardingService")
                    ? proxy
                    : scheduleResponse(
                        arguments, new LogService.Offsets(LogError.NONE, 0, 1, /* route= */ null)));
    var report = new CompletableFuture<LagSource.Report>();
    var request = new LagSource.Request(List.of(0), /* group= */ null, SECONDS.toNanos(1));
    scheduler.execute(
        () ->
            LagMeasurement.createSource(scheduler, groups, logService, () -> view, sumsTopics)
                .measureLag(request, report::complete));
    simulation.runUntil(report::isDone, SECONDS.toNanos(2));
    return report.join();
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
