package io.flotilla.server.monitoring;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationState;
import java.util.List;
import java.util.Objects;

/** The series that only the catalog's leader exports. They cover nodes that cannot be scraped. */
final class ClusterSeries {
  private ClusterSeries() {}

  static void addStatus(Exposition output, AdminResponse.Status status) {
    output.addFlag(
        "cluster_healthy",
        "Whether every group has a leader and current voters.",
        status.healthy());
    for (AdminResponse.NodeState state : AdminResponse.NodeState.values()) {
      output.addGauge(
          "cluster_nodes",
          "Nodes by state.",
          status.nodes().stream().filter(node -> hasState(node, state)).count(),
          "state",
          state);
    }
    for (AdminResponse.GroupStatus group : status.groups()) {
      output.addFlag(
          "cluster_group_has_leader",
          "Whether a leader of the group reports to the catalog.",
          group.leader() != null,
          "group",
          group.id());
    }
  }

  /** A node that is down in maintenance counts in both states. */
  private static boolean hasState(AdminResponse.NodeStatus node, AdminResponse.NodeState state) {
    return node.state() == state
        || (state == AdminResponse.NodeState.DOWN && Objects.equals(node.running(), false));
  }

  static void addOperations(Exposition output, List<AdminResponse.Operation> operations) {
    for (OperationState state : OperationState.values()) {
      output.addGauge(
          "cluster_operations",
          "Unfinished and recent operations by state.",
          operations.stream().filter(operation -> operation.state() == state).count(),
          "state",
          state);
    }
    List<AdminResponse.Operation> running =
        operations.stream()
            .filter(operation -> operation.state() == OperationState.RUNNING)
            .toList();
    output.addGauge(
        "cluster_blocked_operations",
        "Running operations that wait for a node or a group.",
        running.stream().filter(operation -> operation.blockedReason() != null).count());
    output.addGauge(
        "cluster_operation_remaining_bytes",
        "Bytes that the running operations have yet to copy.",
        running.stream()
            .mapToLong(operation -> operation.bytesTotal() - operation.bytesCopied())
            .sum());
  }
}
