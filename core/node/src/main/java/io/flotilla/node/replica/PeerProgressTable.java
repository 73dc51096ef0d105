package io.flotilla.node.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.node.context.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the last report of each recent run of the other nodes, and returns them to such a node
 * after its restart. Only their starts outlive the process. A witness that was down has missed
 * reports, so those starts can expose a rollback but confirm nothing.
 */
final class PeerProgressTable {
  private static final int MAX_RUN_COUNT = 16;
  static final Endpoint<RunReport, Endpoint.Empty> REPORT_RUN =
      Endpoint.create("report-run", Lane.CONTROL, RunReport.class, Endpoint.Empty.class);
  static final Endpoint<Query, Observations> GET_OBSERVATIONS =
      Endpoint.create("get-run-observations", Lane.CONTROL, Query.class, Observations.class);

  /** A refused connection this soon after a report shows that no periodic report was missed. */
  private static final long MAX_EXIT_DELAY_NANOS =
      RunReporter.REPORT_INTERVAL_NANOS + MILLISECONDS.toNanos(500);

  /**
   * @param reportNumber orders the reports of one run from 1, and is 0 for a stored start
   * @param idle whether the sender reports again before its next write of the WAL
   */
  record RunReport(
      long directoryId,
      long startId,
      long reportNumber,
      long durableSequence,
      List<Integer> contactNodeIds,
      boolean idle) {}

  record Query(long directoryId) {}

  /**
   * @param exitedNodeIds if the process exited while it was idle, the nodes whose processes exited
   *     at the same time
   */
  record Observation(RunReport lastReport, List<Integer> exitedNodeIds) {}

  /** {@code runs} begins with the run that the witness heard of last. */
  record Observations(List<Observation> runs) {}

  private static final class ObservedRun {
    RunReport lastReport;
    long lastReportNanos;
    @Nullable Long exitNanos;

    ObservedRun(RunReport report, long nowNanos) {
      lastReport = report;
      lastReportNanos = nowNanos;
    }
  }

  private final NodeContext context;
  private final WitnessedStarts starts;
  private final Map<Integer, List<ObservedRun>> runsByNode = new TreeMap<>();

  PeerProgressTable(NodeContext context, WitnessedStarts starts) {
    this.context = context;
    this.starts = starts;
    starts
        .getStarts()
        .forEach(
            (nodeId, stored) ->
                runsByNode.put(
                    nodeId, new ArrayList<>(stored.stream().map(this::createStoredRun).toList())));
  }

  private ObservedRun createStoredRun(WitnessedStarts.Start start) {
    var report = new RunReport(start.directoryId(), start.startId(), 0, 0, List.of(), false);
    return new ObservedRun(report, context.getNanoTime());
  }

  void start() {
    Messenger messenger = context.getMessenger();
    messenger.serve(
        REPORT_RUN,
        (nodeId, report, responder) -> {
          recordReport(nodeId, report);
          responder.accept(new Endpoint.Empty());
        });
    messenger.serve(
        GET_OBSERVATIONS,
        (nodeId, query, responder) -> responder.accept(getObservations(nodeId, query)));
    messenger.addDeadPeerListener(this::recordExit);
  }

  private void recordReport(int nodeId, RunReport report) {
    List<ObservedRun> runs = runsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>());
    for (ObservedRun run : runs) {
      if (run.lastReport.startId == report.startId) {
        if (report.reportNumber > run.lastReport.reportNumber) {
          run.lastReport = report;
          run.lastReportNanos = context.getNanoTime();
          run.exitNanos = null;
        }
        return;
      }
    }
    runs.addFirst(new ObservedRun(report, context.getNanoTime()));
    if (runs.size() > MAX_RUN_COUNT) {
      runs.removeLast();
    }
    starts.recordStarts(
        nodeId,
        runs.stream()
            .map(
                run ->
                    new WitnessedStarts.Start(run.lastReport.directoryId, run.lastReport.startId))
            .toList());
  }

  private void recordExit(int nodeId) {
    long nowNanos = context.getNanoTime();
    for (ObservedRun run : runsByNode.getOrDefault(nodeId, List.of())) {
      if (run.lastReport.reportNumber > 0
          && run.exitNanos == null
          && nowNanos - run.lastReportNanos <= MAX_EXIT_DELAY_NANOS) {
        run.exitNanos = nowNanos;
      }
    }
  }

  private Observations getObservations(int nodeId, Query query) {
    return new Observations(
        runsByNode.getOrDefault(nodeId, List.of()).stream()
            .filter(run -> run.lastReport.directoryId == query.directoryId)
            .map(run -> new Observation(run.lastReport, listExitedNodes(run)))
            .toList());
  }

  private List<Integer> listExitedNodes(ObservedRun run) {
    Long exitNanos = run.exitNanos;
    if (exitNanos == null || !run.lastReport.idle) {
      return List.of();
    }
    return runsByNode.keySet().stream().filter(nodeId -> hasExitedAt(nodeId, exitNanos)).toList();
  }

  private boolean hasExitedAt(int nodeId, long timeNanos) {
    List<ObservedRun> runs = runsByNode.getOrDefault(nodeId, List.of());
    Long exitNanos = runs.isEmpty() ? null : runs.getFirst().exitNanos;
    return exitNanos != null && Math.abs(exitNanos - timeNanos) <= MAX_EXIT_DELAY_NANOS;
  }
}
