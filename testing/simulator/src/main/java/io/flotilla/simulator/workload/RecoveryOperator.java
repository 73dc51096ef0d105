package io.flotilla.simulator.workload;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.DiskConfirmation.WaitCause;
import io.flotilla.node.replica.Replica;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the manual's steps for a lost majority. Its methods run the simulation. */
public final class RecoveryOperator {
  private static final long REQUEST_TIMEOUT_MILLIS = 20_000;

  private final SimulatedCluster cluster;
  private final AdminCaller admin;
  private final Set<Integer> recoveredGroupIds = new HashSet<>();

  /** From the first dry run of each data group, so that a repeated request takes effect once. */
  private final Map<Integer, Long> generationsByGroup = new HashMap<>();

  private @Nullable OperationRun retirement;

  public RecoveryOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.admin = new AdminCaller(cluster);
  }

  /**
   * Requests the recoveries that are due, and passes each group's ID to {@code requestListener}
   * first. Describes what is still awaited, or returns null.
   */
  public @Nullable String advanceRecovery(IntConsumer requestListener) {
    if (lacksMajority(CATALOG_GROUP_ID) && !hasLeader(CATALOG_GROUP_ID)) {
      recoverGroup(CATALOG_GROUP_ID, requestListener);
      return "Recovery: the catalog has no leader";
    }
    if (!(attemptRequest(new AdminRequest.GetStatus())
            instanceof AdminResponse.Status clusterStatus)
        || clusterStatus.stale()) {
      return "Recovery: the catalog does not answer";
    }
    String pendingWork = null;
    for (AdminResponse.GroupStatus group : clusterStatus.groups()) {
      if (!hasLeader(group.id())) {
        pendingWork = "Recovery: no leader in group=" + group;
        if (lacksMajority(group.id())
            || 2 * group.voters().stream().filter(nodeId -> isPresent(group.id(), nodeId)).count()
                <= group.voters().size()) {
          recoverGroup(group.id(), requestListener);
        }
      }
    }
    AdminResponse response = attemptRequest(new AdminRequest.GetRecovery());
    return response instanceof AdminResponse.RecoveryStatus status && !status.running()
        ? pendingWork
        : "Recovery: response=" + response;
  }

  public AdminResponse.RecoveryStatus getRecoveryStatus() {
    return admin.executeAndWait(new AdminRequest.GetRecovery(), AdminResponse.RecoveryStatus.class);
  }

  public void resumePartitions() {
    admin.executeAndWait(
        new AdminRequest.ResumePartitions(List.of(), /* all= */ true),
        AdminResponse.RecoveryStatus.class);
  }

  /**
   * Retires the nodes that have not returned, because the controller replaces none while many are
   * down. Describes what is still awaited, or returns null.
   */
  public @Nullable String retireLostNodes() {
    List<Integer> nodeIds =
        admin
            .executeAndWait(new AdminRequest.GetStatus(), AdminResponse.Status.class)
            .nodes()
            .stream()
            .filter(
                node -> cluster.getNode(node.id()).isDecommissioned() && node.replicaCount() > 0)
            .map(AdminResponse.NodeStatus::id)
            .toList();
    if (!nodeIds.isEmpty() && (retirement == null || retirement.isFinished())) {
      retirement = new OperationRun(cluster, new OperationSpec.RetireNodes(nodeIds));
      retirement.start();
    }
    return retirement == null || retirement.isFinished() ? null : retirement.toString();
  }

  private void recoverGroup(int groupId, IntConsumer requestListener) {
    if (!recoveredGroupIds.contains(groupId)
        && attemptRequest(new AdminRequest.RecoverGroup(groupId, true, /* dryRun= */ true))
            instanceof AdminResponse.RecoveryPlan plan) {
      requestListener.accept(groupId);
      if (attemptRequest(
              new AdminRequest.RecoverGroup(
                  groupId,
                  true,
                  /* dryRun= */ false,
                  groupId == CATALOG_GROUP_ID
                      ? plan.generation()
                      : generationsByGroup.computeIfAbsent(groupId, _ -> plan.generation()),
                  plan.planId(),
                  plan.lostNodes()))
          instanceof AdminResponse.RecoveryPlan accepted) {
        cluster
            .getLog()
            .recordEvent(
                (groupId == CATALOG_GROUP_ID
                        ? "Recovery of the catalog"
                        : "Recovery of a data group")
                    + ": {}",
                accepted);
        recoveredGroupIds.add(groupId);
      }
    }
  }

  /** A group can regain its leader, so a refused request is not simply repeated. */
  private @Nullable AdminResponse attemptRequest(AdminRequest request) {
    List<Optional<AdminResponse>> outcomes = new ArrayList<>();
    new ClientConnection(cluster, cluster.pickNode())
        .<AdminResponse>call(
            REQUEST_TIMEOUT_MILLIS,
            (node, responder) -> node.getAdminClient().execute(request, responder),
            response -> outcomes.add(Optional.of(response)),
            () -> outcomes.add(Optional.empty()));
    return cluster
            .getSimulation()
            .tryRunUntil(() -> !outcomes.isEmpty(), MILLISECONDS.toNanos(REQUEST_TIMEOUT_MILLIS))
        ? outcomes.getFirst().orElse(null)
        : null;
  }

  private boolean hasLeader(int groupId) {
    return streamReplicas(groupId).anyMatch(replica -> replica.isLeading() && hasMajority(replica));
  }

  private boolean lacksMajority(int groupId) {
    return streamReplicas(groupId)
        .anyMatch(replica -> replica.getAppliedIndex() > 0 && !hasMajority(replica));
  }

  private boolean hasMajority(Replica replica) {
    return replica
        .getStatus()
        .configuration()
        .hasQuorum(voter -> isPresent(replica.getGroupId(), voter.nodeId()));
  }

  private boolean isPresent(int groupId, int nodeId) {
    return !cluster.getNode(nodeId).isDecommissioned()
        && cluster.getNode(nodeId).listWaitingReplicas().stream()
            .noneMatch(
                replica -> replica.groupId() == groupId && replica.cause() != WaitCause.REBOOT);
  }

  private Stream<Replica> streamReplicas(int groupId) {
    return cluster.listNodes().stream()
        .flatMap(node -> node.listReplicas().stream())
        .filter(replica -> replica.getGroupId() == groupId);
  }
}
