package io.flotilla.server.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.AdminResponse.NodeStatus;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.RequestSender;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import java.util.function.Consumer;

/**
 * Refuses a recovery while a voter that is silent to its peers answers on its admin port as a node
 * of this cluster. It would acknowledge appends that the recovered group never gets. The probe has
 * no credentials, so it takes any other answer for that of another program.
 */
public final class LostVoterProbe {
  private static final int TIMEOUT_MILLIS = 1000;

  private LostVoterProbe() {}

  /** Calls one of the callbacks, on any thread. */
  static void checkRequest(
      AdminServer.Backend backend,
      AdminRequest.RecoverGroup request,
      Runnable onSilent,
      Consumer<AdminResponse> onRefused) {
    if (!request.lostNodes().isEmpty()) {
      probeNodes(backend, request.lostNodes(), onSilent, onRefused);
      return;
    }
    backend.executeRequest(
        new AdminRequest.RecoverGroup(
            request.group(), request.acceptDataLoss(), /* dryRun= */ true),
        RequestSender.LOCAL,
        response -> {
          switch (response) {
            case AdminResponse.RecoveryPlan plan ->
                probeNodes(backend, plan.lostNodes(), onSilent, onRefused);
            case AdminResponse.Failure failure
                when failure.kind() == AdminResponse.FailureKind.UNAVAILABLE ->
                onRefused.accept(failure);
            // The request repeats a recovery that has begun, or gets the same refusal.
            default -> onSilent.run();
          }
        });
  }

  private static void probeNodes(
      AdminServer.Backend backend,
      List<Integer> lostIds,
      Runnable onSilent,
      Consumer<AdminResponse> onRefused) {
    ClusterView view = backend.findClusterView();
    if (view == null || lostIds.isEmpty()) {
      onSilent.run();
      return;
    }
    String clusterId = Long.toHexString(view.getClusterId());
    backend.executeRequest(
        new AdminRequest.GetStatus(),
        RequestSender.LOCAL,
        response -> {
          if (!(response instanceof AdminResponse.Status status)) {
            onRefused.accept(response);
            return;
          }
          Thread.startVirtualThread(
              () -> {
                List<Integer> runningIds = listRunningIds(status, lostIds, clusterId);
                if (runningIds.isEmpty()) {
                  onSilent.run();
                } else {
                  onRefused.accept(createRefusal(runningIds));
                }
              });
        });
  }

  private static AdminResponse createRefusal(List<Integer> runningIds) {
    return new AdminResponse.Failure(
        AdminResponse.FailureKind.REFUSED,
        "Nodes %s are not lost: their admin ports answer, but they do not reach the other nodes. Repair their peer connections, or stop them"
            .formatted(runningIds));
  }

  private static List<Integer> listRunningIds(
      AdminResponse.Status status, List<Integer> lostIds, String clusterId) {
    // Another node of the cluster can have taken over the address.
    List<String> reachableAddresses =
        status.nodes().stream()
            .filter(
                node -> !isSilentToPeers(node) && node.state() != AdminResponse.NodeState.RETIRED)
            .map(NodeStatus::adminAddress)
            .toList();
    return status.nodes().stream()
        .filter(node -> lostIds.contains(node.id()) && isSilentToPeers(node))
        .filter(node -> !reachableAddresses.contains(node.adminAddress()))
        .filter(node -> answersForCluster(node.adminAddress(), clusterId))
        .map(NodeStatus::id)
        .toList();
  }

  /** The state of a node in maintenance does not show that it is down. */
  public static boolean isSilentToPeers(NodeStatus node) {
    return node.state() == AdminResponse.NodeState.DOWN || Boolean.FALSE.equals(node.running());
  }

  private static boolean answersForCluster(String address, String clusterId) {
    try {
      var connection =
          (HttpURLConnection)
              URI.create("http://" + address + AdminCall.LIVENESS_PATH)
                  .toURL()
                  .openConnection(Proxy.NO_PROXY);
      try {
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        connection.setInstanceFollowRedirects(false);
        return clusterId.equals(connection.getHeaderField(AdminCall.CLUSTER_ID_HEADER));
      } finally {
        connection.disconnect();
      }
    } catch (IOException | IllegalArgumentException _) {
      return false;
    }
  }
}
