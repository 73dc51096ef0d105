package io.flotilla.catalog;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.AdminResponse.NodeState;
import io.flotilla.catalog.admin.AdminResponse.NodeStatus;
import io.flotilla.catalog.controller.ReplicaSurvey;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.FormatUpgrade;
import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.schema.FormatVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Shows and finishes an upgrade. It runs on the node that the operator asks, because the catalog's
 * leader can still have the older release.
 */
final class UpgradeClient {
  private static final long SURVEY_TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();

  private final Cluster cluster;
  private final Messenger messenger;

  UpgradeClient(Cluster cluster, Messenger messenger) {
    this.cluster = cluster;
    this.messenger = messenger;
  }

  /**
   * Refuses if one of {@code lostNodeIds} answers, or if the local topology can lack a node,
   * because such a node could run the older release.
   */
  void finishUpgrade(
      List<Integer> lostNodeIds, FencedCaller caller, Consumer<AdminResponse> callback) {
    Topology topology = cluster.getTopology();
    ReplicaSurvey.surveyNodes(
        messenger,
        Topologies.listUnretiredNodes(topology),
        Topology.CATALOG_GROUP_ID,
        survey -> {
          try {
            checkLostNodes(lostNodeIds, survey);
            survey.checkTopology(topology);
            raiseVersion(
                Topologies.listUnretiredNodeIds(topology).stream()
                    .filter(id -> !lostNodeIds.contains(id))
                    .toList(),
                caller,
                callback);
          } catch (RefusalException e) {
            callback.accept(e.toFailure());
          }
        });
  }

  private static void checkLostNodes(List<Integer> lostNodeIds, ReplicaSurvey survey)
      throws RefusalException {
    List<Integer> runningIds = lostNodeIds.stream().filter(survey::hasAnswered).toList();
    if (!runningIds.isEmpty()) {
      throw new RefusalException(
          AdminResponse.FailureKind.REFUSED,
          "Nodes %s are running, so without_nodes must not name them"
              .formatted(NameFormatter.formatList(runningIds)));
    }
  }

  private void raiseVersion(
      List<Integer> nodeIds, FencedCaller caller, Consumer<AdminResponse> callback) {
    cluster
        .getFormatUpgrade()
        .raiseVersion(
            nodeIds,
            action -> caller.runIfSenderWaits(action, callback),
            failedIds ->
                callback.accept(
                    messenger.getFormatVersion() == FormatVersion.LATEST
                        ? new AdminResponse.UpgradeFinished(FormatVersion.LATEST)
                        : new AdminResponse.Failure(
                            AdminResponse.FailureKind.REFUSED,
                            "Nodes %s are down or do not support format version %d. Start them with the new release, retire them, or name lost ones with --without-nodes"
                                .formatted(
                                    NameFormatter.formatList(failedIds), FormatVersion.LATEST))));
  }

  /** Adds the versions to a status, and an unfinished upgrade to a list of problems. */
  void addVersions(AdminResponse response, Consumer<AdminResponse> callback) {
    switch (response) {
      case AdminResponse.Status status -> addReleases(status, callback);
      case AdminResponse.ProblemList list
          when messenger.getFormatVersion() < FormatVersion.LATEST ->
          callback.accept(addPendingUpgrade(list));
      default -> callback.accept(response);
    }
  }

  /** Asks the nodes whose release the catalog has not supplied. */
  private void addReleases(AdminResponse.Status status, Consumer<AdminResponse> callback) {
    messenger.callAll(
        status.nodes().stream()
            .filter(
                node ->
                    node.release() == null
                        && node.state() != NodeState.DOWN
                        && node.state() != NodeState.RETIRED)
            .map(NodeStatus::id)
            .toList(),
        FormatUpgrade.GET_RELEASE,
        new Endpoint.Empty(),
        SURVEY_TIMEOUT_NANOS,
        releases ->
            callback.accept(
                status.withVersions(
                    messenger.getFormatVersion(),
                    status.nodes().stream()
                        .map(
                            node ->
                                node.release() == null
                                    ? node.withRelease(releases.get(node.id()))
                                    : node)
                        .toList())));
  }

  private AdminResponse addPendingUpgrade(AdminResponse.ProblemList list) {
    List<AdminResponse.Problem> problems = new ArrayList<>(list.problems());
    problems.add(
        new AdminResponse.Problem(
            AdminResponse.ProblemKind.UPGRADE_PENDING,
            "The cluster has format version %d, so what needs version %d is inactive. Finish the upgrade once every node runs the new release"
                .formatted(messenger.getFormatVersion(), FormatVersion.LATEST),
            0,
            List.of(),
            "flotilla upgrade finish"));
    return new AdminResponse.ProblemList(list.healthy(), list.stale(), problems);
  }
}
