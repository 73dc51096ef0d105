package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cluster.protocol.NodeInfo;
import java.util.List;

/** Builds the parts of a status that the leader's answer and a stale one have in common. */
public final class StatusRecords {
  private StatusRecords() {}

  /** {@code groups} starts with the catalog. */
  public static AdminResponse.Status createStatus(
      boolean healthy,
      boolean stale,
      List<AdminResponse.NodeStatus> nodes,
      List<AdminResponse.GroupStatus> groups) {
    AdminResponse.GroupStatus catalog = groups.getFirst();
    return new AdminResponse.Status(
        healthy,
        stale,
        /* formatVersion= */ null,
        new AdminResponse.CatalogStatus(
            catalog.leader(), catalog.term(), catalog.voters(), catalog.learners()),
        nodes,
        groups.subList(1, groups.size()));
  }

  public static AdminResponse.NodeStatus createNodeStatus(
      NodeInfo node, AdminResponse.NodeState state, int replicaCount) {
    return new AdminResponse.NodeStatus(
        node.nodeId(),
        state,
        node.host(),
        node.zone(),
        node.peerAddress(),
        node.kafkaHost() + ":" + node.kafkaPort(),
        node.adminAddress(),
        replicaCount,
        /* release= */ null,
        /* running= */ null);
  }
}
