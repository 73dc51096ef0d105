package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.planner.PartitionNames;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.planner.SpecChecks;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.ClusterSetting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Serves one maintenance request. A null response makes the requester repeat its request. */
final class MaintenanceRequests {
  private static final int MAX_PARTITION_LIMIT = 10_000;

  private final ControllerContext context;
  private final RecoveryRequests recovery;
  private final ProblemReporter problems;

  MaintenanceRequests(
      ControllerContext context, RecoveryRequests recovery, ProblemReporter problems) {
    this.recovery = recovery;
    this.context = context;
    this.problems = problems;
  }

  void handleRequest(
      AdminRequest.MaintenanceRequest request, Messenger.Callback<AdminResponse> callback)
      throws RefusalException {
    switch (request) {
      case AdminRequest.SetMaintenance change -> {
        if (context.hasNodeStates()) {
          new NodeMaintenance(context).setMaintenance(change, callback);
        } else {
          callback.handleResponse(null);
        }
      }
      case AdminRequest.GetMaintenanceProgress query ->
          callback.handleResponse(
              context.hasNodeStates()
                  ? new NodeMaintenance(context).getProgress(query.nodes(), query.enabled())
                  : null);
      case AdminRequest.ReinstateNodes(List<Integer> nodeIds) -> reinstateNodes(nodeIds, callback);
      case AdminRequest.ListProblems _ -> problems.listProblems(callback);
      case AdminRequest.ListBusiestPartitions(int limit) -> listBusiestPartitions(limit, callback);
      case AdminRequest.RecoverGroup recover -> recovery.recoverGroup(recover, callback);
      case AdminRequest.GetRecovery _ -> recovery.describeRecovery(callback);
      case AdminRequest.ResumePartitions resume -> {
        // The groups resume their partitions before the catalog records it.
        if (context.steps().tryAdmitCommand(new CatalogCommand.ResumePartitions(List.of()))) {
          recovery.resumePartitions(resume, callback);
        } else {
          callback.handleResponse(null);
        }
      }
      case AdminRequest.PromoteTopics(List<String> names) ->
          new ImportRequests(context).promoteTopics(names, /* drained= */ false, callback);
      case AdminRequest.PromoteDrainedTopics(List<String> names) ->
          new ImportRequests(context).promoteTopics(names, /* drained= */ true, callback);
      case AdminRequest.ListSettings _ -> callback.handleResponse(listSettings());
      case AdminRequest.SetSetting change -> setSetting(change, callback);
    }
  }

  private void reinstateNodes(List<Integer> nodeIds, Messenger.Callback<AdminResponse> callback)
      throws RefusalException {
    if (nodeIds.isEmpty()) {
      throw new RefusalException(
          AdminResponse.FailureKind.INVALID_REQUEST, "nodes is empty: name at least one node");
    }
    SpecChecks.checkNodes(context.state(), nodeIds);
    for (int nodeId : nodeIds) {
      if (context.getOperations().isRetiring(nodeId)) {
        throw new RefusalException(
            AdminResponse.FailureKind.REFUSED,
            "Node %d is being retired; cancel that operation, or wait for it".formatted(nodeId));
      }
    }
    context
        .steps()
        .commitCommand(
            new CatalogCommand.ReinstateNodes(nodeIds),
            applied ->
                callback.handleResponse(
                    applied ? new StatusReporter(context).createStatus() : null));
  }

  private AdminResponse listSettings() {
    Map<ClusterSetting, Long> values = context.getMaintenance().getSettings();
    return new AdminResponse.SettingList(
        Arrays.stream(ClusterSetting.values())
            .filter(key -> key.isAvailableAt(context.steps().getMessenger().getFormatVersion()))
            .map(
                key ->
                    new AdminResponse.Setting(
                        key,
                        values.getOrDefault(key, key.getDefaultValue()),
                        key.getDefaultValue(),
                        key.getUnit(),
                        key.getDescription()))
            .toList());
  }

  private void setSetting(
      AdminRequest.SetSetting request, Messenger.Callback<AdminResponse> callback)
      throws RefusalException {
    ClusterSetting key = request.key();
    Long value = request.value();
    if (value != null && key.getUnit() == ClusterSetting.Unit.BOOLEAN && value != 0 && value != 1) {
      throw new RefusalException(
          AdminResponse.FailureKind.INVALID_REQUEST,
          "%s must be 0 or 1: value=%d".formatted(key.getKey(), value));
    }
    if (value != null && value != ClusterSetting.UNLIMITED && value < key.getMinValue()) {
      throw new RefusalException(
          AdminResponse.FailureKind.INVALID_REQUEST,
          "%s must be at least %d %s, or unlimited: value=%d"
              .formatted(
                  key.getKey(),
                  key.getMinValue(),
                  key.getUnit().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                  value));
    }
    context
        .steps()
        .commitCommand(
            new CatalogCommand.SetSetting(key, value),
            applied -> callback.handleResponse(applied ? listSettings() : null));
  }

  private void listBusiestPartitions(int limit, Messenger.Callback<AdminResponse> callback)
      throws RefusalException {
    if (limit < 1 || limit > MAX_PARTITION_LIMIT) {
      throw new RefusalException(
          AdminResponse.FailureKind.INVALID_REQUEST,
          "limit must be between 1 and %d: limit=%d".formatted(MAX_PARTITION_LIMIT, limit));
    }
    List<Integer> groupIds =
        context.getNodeGroupTable().listDataGroups().stream()
            .map(CatalogGroup::groupId)
            .filter(groupId -> context.nodes().findLeader(groupId) != null)
            .toList();
    context
        .descriptions()
        .describeGroups(
            groupIds, descriptions -> callback.handleResponse(rankPartitions(descriptions, limit)));
  }

  private AdminResponse rankPartitions(
      Map<Integer, PartitionMonitor.Description> descriptions, int limit) {
    Map<Integer, String> names = PartitionNames.findNames(context.state().listTopics(), _ -> true);
    List<AdminResponse.PartitionLoad> loads = new ArrayList<>();
    descriptions.forEach(
        (groupId, description) -> {
          NodeMonitor.Leader leader = context.nodes().findLeader(groupId);
          for (GroupResponse.PartitionStatus status : description.response().partitions()) {
            String name = names.remove(status.partitionId());
            if (name != null) {
              loads.add(
                  new AdminResponse.PartitionLoad(
                      name,
                      groupId,
                      leader == null ? null : leader.nodeId(),
                      status.appendsPerSecond(),
                      status.bytesPerSecond(),
                      status.sizeBytes()));
            }
          }
        });
    return new AdminResponse.PartitionLoadList(
        loads.stream()
            .sorted(
                Comparator.comparingDouble(AdminResponse.PartitionLoad::appendsPerSecond)
                    .thenComparingLong(AdminResponse.PartitionLoad::sizeBytes)
                    .reversed())
            .limit(limit)
            .toList());
  }
}
