package io.flotilla.catalog;

import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.consumer.ConsumerLag;
import io.flotilla.common.consumer.LagSource;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the lag of consumer groups from their coordinators. It needs no catalog. */
public final class LagSurvey {
  /** Stands for the leader of the partitions without a route. */
  private static final int NO_NODE_ID = -1;

  private static final Endpoint<LagSource.Request, LagSource.Report> MEASURE_LAG =
      Endpoint.create("measure-lag", Lane.BULK, LagSource.Request.class, LagSource.Report.class);

  private static final long MEASUREMENT_TIMEOUT_NANOS = Duration.ofSeconds(6).toNanos();
  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(7).toNanos();

  private static final Comparator<ConsumerLag> PARTITION_ORDER =
      Comparator.comparing(ConsumerLag::topic)
          .thenComparingInt(row -> requireNonNull(row.partition()));

  private LagSurvey() {}

  public static void serveEndpoint(Messenger messenger, LagSource source) {
    messenger.serve(MEASURE_LAG, (_, request, responder) -> source.measureLag(request, responder));
  }

  /** Returns the partition indexes of {@link OffsetsTopic} by the node ID of their leader. */
  public static Map<Integer, List<Integer>> mapCoordinators(ClusterView view) {
    Map<Integer, List<Integer>> indexesByNodeId = new TreeMap<>();
    Topic topic = view.getTopics().get(OffsetsTopic.NAME);
    for (int index = 0; topic != null && index < topic.partitionIds().length; index++) {
      Route route = view.findRoute(topic.partitionIds()[index]);
      indexesByNodeId
          .computeIfAbsent(
              route == null ? NO_NODE_ID : route.leaderNodeId(), _ -> new ArrayList<>())
          .add(index);
    }
    return indexesByNodeId;
  }

  /** Lists the partitions of {@code group}, or the topics of all groups if it is null. */
  static void surveyCoordinators(
      Messenger messenger,
      ClusterView view,
      @Nullable String group,
      Consumer<AdminResponse> callback) {
    Map<Integer, List<Integer>> indexesByNodeId = mapCoordinators(view);
    if (group != null) {
      indexesByNodeId
          .values()
          .removeIf(indexes -> !indexes.contains(OffsetsTopic.getPartitionIndex(group)));
    }
    List<LagSource.Report> reports = new ArrayList<>();
    Consumer<LagSource.Report> collector =
        report -> {
          reports.add(report);
          if (reports.size() >= indexesByNodeId.size()) {
            callback.accept(mergeReports(reports, group));
          }
        };
    var missingReport = new LagSource.Report(List.of(), /* complete= */ false);
    if (indexesByNodeId.isEmpty()) {
      collector.accept(new LagSource.Report(List.of(), view.isRecent()));
    }
    indexesByNodeId.forEach(
        (nodeId, indexes) -> {
          if (nodeId == NO_NODE_ID) {
            collector.accept(missingReport);
          } else {
            messenger.call(
                nodeId,
                MEASURE_LAG,
                new LagSource.Request(indexes, group, MEASUREMENT_TIMEOUT_NANOS),
                CALL_TIMEOUT_NANOS,
                report -> collector.accept(report == null ? missingReport : report));
          }
        });
  }

  private static AdminResponse mergeReports(
      List<LagSource.Report> reports, @Nullable String group) {
    List<ConsumerLag> rows =
        reports.stream()
            .flatMap(report -> report.rows().stream())
            .sorted(group == null ? ConsumerLag.LARGEST_FIRST : PARTITION_ORDER)
            .toList();
    boolean complete = reports.stream().allMatch(LagSource.Report::complete);
    if (group == null) {
      int rowCount = Math.min(rows.size(), ConsumerLag.MAX_TOPIC_ROW_COUNT);
      return new AdminResponse.LagList(
          rows.subList(0, rowCount), complete && rowCount == rows.size());
    }
    if (!complete) {
      return new AdminResponse.Failure(
          AdminResponse.FailureKind.UNAVAILABLE,
          "The coordinator of consumer group '%s' did not answer in time".formatted(group));
    }
    return rows.isEmpty()
        ? new AdminResponse.Failure(
            AdminResponse.FailureKind.NOT_FOUND,
            "Consumer group '%s' has no committed offsets; 'flotilla consumer lag' lists the groups"
                .formatted(group))
        : new AdminResponse.LagList(rows, /* complete= */ true);
  }
}
