package io.flotilla.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.AdminResponse.FailureKind;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.planner.SpecChecks;
import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.DiskConfirmation;
import io.flotilla.cluster.protocol.DiskConfirmation.Report;
import io.flotilla.cluster.protocol.DiskConfirmation.WaitingReplica;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Confirms disks from the node that got the request, so it needs no catalog. */
final class DiskConfirmationClient {
  private static final long REPORT_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long CONFIRMATION_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final Messenger messenger;
  private final FencedCaller caller;
  private final Consumer<AdminResponse> callback;

  DiskConfirmationClient(
      Messenger messenger, FencedCaller caller, Consumer<AdminResponse> callback) {
    this.messenger = messenger;
    this.caller = caller;
    this.callback = callback;
  }

  /** Confirms no disk unless each node of {@code requestedIds} answers and can be confirmed. */
  void confirmDisks(List<Integer> requestedIds, Topology topology) {
    List<Integer> nodeIds = requestedIds.stream().distinct().toList();
    if (nodeIds.isEmpty()) {
      callback.accept(
          new AdminResponse.Failure(
              FailureKind.INVALID_REQUEST, "nodes is empty: name at least one node"));
      return;
    }
    for (int nodeId : nodeIds) {
      if (Topologies.findNode(topology, nodeId) == null) {
        callback.accept(SpecChecks.createUnknownNodeRefusal(nodeId).toFailure());
        return;
      }
    }
    messenger.callAll(
        nodeIds,
        DiskConfirmation.GET_REPORT,
        new Endpoint.Empty(),
        REPORT_TIMEOUT_NANOS,
        reports -> {
          try {
            checkReports(nodeIds, reports);
            caller.runIfSenderWaits(() -> sendConfirmations(reports), callback);
          } catch (RefusalException e) {
            callback.accept(e.toFailure());
          }
        });
  }

  private static void checkReports(List<Integer> nodeIds, Map<Integer, Report> reports)
      throws RefusalException {
    for (int nodeId : nodeIds) {
      Report report = reports.get(nodeId);
      if (report == null) {
        throw new RefusalException(
            FailureKind.REFUSED,
            "Node %d is down, unreachable or runs release 0.3, so no disk was confirmed. Name the running nodes that wait; 'flotilla status --problems' lists them"
                .formatted(nodeId));
      }
      if (!report.replicas().isEmpty()
          && report.replicas().stream().noneMatch(WaitingReplica::isConfirmable)) {
        throw new RefusalException(
            FailureKind.REFUSED,
            "The data directory of node %d lacks writes that the node has made, so no disk was confirmed. It catches up from the other voters; 'flotilla status --problems' shows what it waits for"
                .formatted(nodeId));
      }
    }
  }

  private void sendConfirmations(Map<Integer, Report> reports) {
    Set<Integer> pendingIds = new TreeSet<>(reports.keySet());
    Set<Integer> silentIds = new TreeSet<>();
    reports.forEach(
        (nodeId, report) ->
            messenger.call(
                nodeId,
                DiskConfirmation.CONFIRM,
                new DiskConfirmation.Request(report.processId()),
                CONFIRMATION_TIMEOUT_NANOS,
                response -> {
                  if (response == null) {
                    silentIds.add(nodeId);
                  }
                  pendingIds.remove(nodeId);
                  if (pendingIds.isEmpty()) {
                    callback.accept(createResponse(reports, List.copyOf(silentIds)));
                  }
                }));
  }

  /** A client must not repeat the request by itself, because a silent node can have rebooted. */
  private static AdminResponse createResponse(
      Map<Integer, Report> reports, List<Integer> silentIds) {
    if (!silentIds.isEmpty()) {
      return new AdminResponse.Failure(
          FailureKind.REFUSED,
          "Nodes %s have not acknowledged the confirmation, but can have stored it. Check 'flotilla status --problems', and repeat the command if they still wait"
              .formatted(NameFormatter.formatList(silentIds)));
    }
    return new AdminResponse.DisksConfirmed(
        reports.entrySet().stream()
            .map(
                entry ->
                    new AdminResponse.ConfirmedDisk(
                        entry.getKey(),
                        entry.getValue().replicas().stream()
                            .filter(WaitingReplica::isConfirmable)
                            .map(WaitingReplica::groupId)
                            .sorted()
                            .toList()))
            .toList());
  }
}
