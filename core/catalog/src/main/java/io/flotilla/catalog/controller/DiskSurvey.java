package io.flotilla.catalog.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cluster.protocol.DiskConfirmation;
import io.flotilla.cluster.protocol.DiskConfirmation.WaitCause;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Which voters are closed or have an unverified disk. Needs no catalog. */
public record DiskSurvey(Map<Integer, DiskConfirmation.Report> reportsByNode) {
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

  /** Runs {@code callback} at once if every group of {@code status} has a leader. */
  public static void surveyVoters(
      Messenger messenger, AdminResponse.Status status, Consumer<DiskSurvey> callback) {
    surveyVoters(messenger, status, /* laggingNodeIds= */ List.of(), callback);
  }

  /** Asks the voters of the groups without a leader, and {@code laggingNodeIds}. */
  static void surveyVoters(
      Messenger messenger,
      AdminResponse.Status status,
      List<Integer> laggingNodeIds,
      Consumer<DiskSurvey> callback) {
    Set<Integer> nodeIds = new TreeSet<>(status.stale() ? status.catalog().voters() : List.of());
    nodeIds.addAll(laggingNodeIds);
    status.groups().stream()
        .filter(group -> group.leader() == null)
        .forEach(group -> nodeIds.addAll(group.voters()));
    status.nodes().stream()
        .filter(node -> node.state() == AdminResponse.NodeState.DOWN)
        .forEach(node -> nodeIds.remove(node.id()));
    messenger.callAll(
        List.copyOf(nodeIds),
        DiskConfirmation.GET_REPORT,
        new Endpoint.Empty(),
        TIMEOUT_NANOS,
        reports -> callback.accept(new DiskSurvey(reports)));
  }

  /** Returns the nodes whose replica of {@code groupId} waits for one of {@code causes}. */
  List<Integer> listWaitingNodeIds(int groupId, Set<WaitCause> causes) {
    return listNodeIds(
        report ->
            report.replicas().stream()
                .anyMatch(
                    replica -> replica.groupId() == groupId && causes.contains(replica.cause())));
  }

  /** Returns the nodes of the voters that the replicas of {@code groupId} wait for. */
  List<Integer> listAwaitedNodeIds(int groupId) {
    return reportsByNode.values().stream()
        .flatMap(report -> report.replicas().stream())
        .filter(replica -> replica.groupId() == groupId)
        .flatMap(replica -> replica.awaitedNodeIds().stream())
        .distinct()
        .sorted()
        .toList();
  }

  List<Integer> listClosedNodeIds(int groupId) {
    return listNodeIds(report -> report.closedGroupIds().contains(groupId));
  }

  private List<Integer> listNodeIds(Predicate<DiskConfirmation.Report> condition) {
    return reportsByNode.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
