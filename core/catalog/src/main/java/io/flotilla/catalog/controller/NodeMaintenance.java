package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.planner.SpecChecks;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.MaintenanceTable;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.raft.Member;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Starts and ends the maintenance of nodes. */
final class NodeMaintenance {
  private final ControllerContext context;
  private final NodeMonitor nodes;

  NodeMaintenance(ControllerContext context) {
    this.context = context;
    this.nodes = context.nodes();
  }

  void setMaintenance(
      AdminRequest.SetMaintenance request, Messenger.Callback<AdminResponse> callback)
      throws RefusalException {
    List<Integer> nodeIds = resolveNodes(request);
    boolean enabled = request.enabled();
    boolean repeated = hasState(nodeIds, enabled);
    if (enabled) {
      checkGroups(nodeIds, repeated);
    }
    if (enabled && !repeated && findGroupWithoutCurrentQuorum(nodeIds) != null) {
      callback.handleResponse(null);
      return;
    }
    // A request that changes nothing is committed too, so that no abandoned one can overtake it.
    // A concurrent start can void the command. The repeated request is then refused with the
    // reason.
    context
        .steps()
        .commitCommand(
            new CatalogCommand.SetMaintenance(nodeIds, enabled),
            applied ->
                callback.handleResponse(
                    applied && hasState(nodeIds, enabled)
                        ? describeProgress(nodeIds, enabled)
                        : null));
  }

  AdminResponse getProgress(List<Integer> nodeIds, boolean enabled) throws RefusalException {
    SpecChecks.checkNodes(context.state(), nodeIds);
    if (!hasState(nodeIds, enabled)) {
      throw new RefusalException(
          AdminResponse.FailureKind.REFUSED,
          "Another request has %s the maintenance of one of nodes %s"
              .formatted(enabled ? "ended" : "started", NameFormatter.formatList(nodeIds)));
    }
    if (enabled) {
      checkGroups(nodeIds, /* repeated= */ true);
    }
    return describeProgress(nodeIds, enabled);
  }

  private void checkGroups(List<Integer> nodeIds, boolean repeated) throws RefusalException {
    // A repetition polls during its own leadership transfers, so a lag keeps it pending.
    for (CatalogGroup group : context.getNodeGroupTable().listGroups()) {
      checkQuorum(
          group,
          nodeIds,
          voter ->
              nodes.isIntact(group.groupId(), voter) && (repeated || mayBeCurrent(group, voter)));
      checkDiskSpace(group, nodeIds);
    }
  }

  private boolean hasState(List<Integer> nodeIds, boolean enabled) {
    return nodeIds.stream()
        .allMatch(nodeId -> context.getMaintenance().isInMaintenance(nodeId) == enabled);
  }

  private List<Integer> resolveNodes(AdminRequest.SetMaintenance request) throws RefusalException {
    if (request.nodes().isEmpty() == request.zone().isEmpty()) {
      throw new RefusalException(
          AdminResponse.FailureKind.INVALID_REQUEST,
          "Give either nodes or a zone: nodes=%s zone='%s'"
              .formatted(request.nodes(), request.zone()));
    }
    SpecChecks.checkNodes(context.state(), request.nodes());
    List<Integer> nodeIds =
        context.getNodeGroupTable().listNodes().stream()
            .filter(
                node ->
                    request.zone().isEmpty()
                        ? request.nodes().contains(node.getNodeId())
                        : node.info().zone().equals(request.zone())
                            && !context.isOutOfService(node))
            .map(CatalogNode::getNodeId)
            .toList();
    if (nodeIds.isEmpty()) {
      throw new RefusalException(
          AdminResponse.FailureKind.NOT_FOUND,
          "No node is in zone '%s'; 'flotilla status' lists the zones".formatted(request.zone()));
    }
    return nodeIds;
  }

  private void checkQuorum(CatalogGroup group, List<Integer> nodeIds, Predicate<Member> available)
      throws RefusalException {
    MaintenanceTable maintenance = context.getMaintenance();
    if (maintenance.keepsQuorum(group, nodeIds, available)) {
      return;
    }
    List<Integer> otherIds =
        CatalogState.listNodeIds(group.listMembers()).stream()
            .filter(nodeId -> !nodeIds.contains(nodeId))
            .toList();
    List<Integer> maintainedIds = otherIds.stream().filter(maintenance::isInMaintenance).toList();
    String remedy;
    if (maintenance.keepsQuorum(group, nodeIds, _ -> true)) {
      remedy =
          "another member is down or behind, or is repairing segments; start it, and wait until 'flotilla status --check' passes";
    } else if (!maintainedIds.isEmpty()) {
      remedy =
          "another member is in maintenance; first run 'flotilla node maintenance stop %s --wait'"
              .formatted(NameFormatter.formatList(maintainedIds));
    } else {
      remedy =
          "too few members remain; name fewer nodes, or move the replicas with 'flotilla node replace'";
    }
    throw new RefusalException(
        AdminResponse.FailureKind.REFUSED,
        "Maintenance of nodes %s would leave %s, on nodes %s, without a quorum: %s"
            .formatted(
                NameFormatter.formatList(nodeIds),
                NameFormatter.formatGroup(group.groupId()),
                NameFormatter.formatList(CatalogState.listNodeIds(group.listMembers())),
                remedy));
  }

  /** A group that already refuses appends is exempt, so that its full nodes can get more space. */
  private void checkDiskSpace(CatalogGroup group, List<Integer> nodeIds) throws RefusalException {
    Predicate<Member> hasSpace =
        voter ->
            nodes.isServingReplica(group.groupId(), voter) && !nodes.isFullFor(voter.nodeId(), 0);
    if (group.configuration().hasQuorum(hasSpace)
        && !context.getMaintenance().keepsQuorum(group, nodeIds, hasSpace)) {
      throw new RefusalException(
          AdminResponse.FailureKind.REFUSED,
          "Maintenance of nodes %s would leave %s without a quorum that has disk space: first add space to the member that 'flotilla status --problems' lists as full"
              .formatted(
                  NameFormatter.formatList(nodeIds), NameFormatter.formatGroup(group.groupId())));
    }
  }

  private boolean isCurrent(CatalogGroup group, Member voter) {
    NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
    return leader != null && leader.isCurrent(voter) && nodes.isIntact(group.groupId(), voter);
  }

  /** Is true also while a new leader has yet to measure the lag of {@code voter}. */
  private boolean mayBeCurrent(CatalogGroup group, Member voter) {
    NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
    NodeReport.MemberStatus status = leader == null ? null : leader.findStatus(voter);
    return isCurrent(group, voter)
        || (status != null && status.lagMillis() == NodeReport.MemberStatus.UNKNOWN_LAG);
  }

  private @Nullable CatalogGroup findGroupWithoutCurrentQuorum(List<Integer> nodeIds) {
    return context.getNodeGroupTable().listGroups().stream()
        .filter(
            group ->
                !context
                    .getMaintenance()
                    .keepsQuorum(group, nodeIds, voter -> isCurrent(group, voter)))
        .findFirst()
        .orElse(null);
  }

  private AdminResponse describeProgress(List<Integer> nodeIds, boolean enabled) {
    return new AdminResponse.Maintenance(nodeIds, enabled, findPendingReason(nodeIds, enabled));
  }

  private @Nullable String findPendingReason(List<Integer> nodeIds, boolean enabled) {
    for (int nodeId : nodeIds) {
      if (!enabled && !nodes.isServing(nodeId)) {
        return "node %d is down".formatted(nodeId);
      }
      if (enabled && nodes.mayHaveMigratingClients(nodeId)) {
        return "clients are leaving node %d".formatted(nodeId);
      }
    }
    for (CatalogGroup group : context.getNodeGroupTable().listGroups()) {
      NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
      for (Member voter : group.configuration().voters()) {
        boolean settled =
            enabled ? leader != null && leader.nodeId() != voter.nodeId() : isCurrent(group, voter);
        if (!settled && nodeIds.contains(voter.nodeId())) {
          return (enabled
                  ? "%s has no leader other than node %d"
                  : "the replica of %s on node %d is catching up")
              .formatted(NameFormatter.formatGroup(group.groupId()), voter.nodeId());
        }
      }
    }
    CatalogGroup group = enabled ? findGroupWithoutCurrentQuorum(nodeIds) : null;
    return group == null
        ? null
        : "another member of %s is catching up"
            .formatted(NameFormatter.formatGroup(group.groupId()));
  }
}
