package io.flotilla.catalog.state;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.admin.OperationState;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Topic;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import java.util.Collections;
import java.util.List;

/**
 * Applies {@link CatalogCommand.RecoverCatalog}. The surviving state can be older than the
 * topology, which supplies nodes, groups and topics. Members and owners follow from the groups' own
 * reports.
 */
final class CatalogRecovery {
  /** Exceeds the operations that lost entries can have submitted. */
  static final long OPERATION_ID_MARGIN = 1_000_000;

  private CatalogRecovery() {}

  static void recoverCatalog(CatalogState state, CatalogCommand.RecoverCatalog command) {
    NodeGroupTable nodeGroupTable = state.getNodeGroupTable();
    var factorChanges = new InterruptedFactorChanges(state);
    cancelOperations(state, "The catalog was recovered; submit the operation again");
    state
        .getOperations()
        .skipIds(Recovery.getGeneration(command.configuration().index()) * OPERATION_ID_MARGIN);
    // The index of a generation exceeds all replica IDs of the earlier ones, and is the survivor's.
    nodeGroupTable.skipIds(command.topology().nextGroupId(), command.configuration().index() + 1);
    if (command.topology().version() > state.getTopologyVersion()) {
      adoptTopology(state, command.topology(), command.keepsTopics());
    }
    if (command.revertsVoterCounts()) {
      factorChanges.resolveChanges();
    }
    state
        .getRecovery()
        .beginGeneration(nodeGroupTable.getGroup(CATALOG_GROUP_ID), command.configuration());
    beginReconciliation(state);
  }

  static void beginReconciliation(CatalogState state) {
    NodeGroupTable nodeGroupTable = state.getNodeGroupTable();
    for (CatalogGroup group : nodeGroupTable.listDataGroups()) {
      if (!group.isCreated()) {
        // Lost entries can have moved partitions to it, so RecreateGroup must not delete it.
        var configuration = new Configuration(0, group.initialVoters(), List.of(), List.of());
        nodeGroupTable.putGroup(group.withConfiguration(configuration));
      }
    }
    state.getRecovery().beginReconciliation();
  }

  /** Their plans can name groups and members that no longer exist. */
  static void cancelOperations(CatalogState state, String reason) {
    for (CatalogOperation operation : state.getOperations().listUnfinished()) {
      state
          .getOperations()
          .putOperation(
              operation.withOutcome(
                  new CatalogOperation.Outcome(
                      OperationState.CANCELLED,
                      operation.submittedAtMillis(),
                      Progress.NONE,
                      reason)));
    }
    state
        .getNodeGroupTable()
        .listGroups()
        .forEach(group -> state.getNodeGroupTable().putGroup(group.withoutReplacements(_ -> true)));
  }

  private static void adoptTopology(CatalogState state, Topology topology, boolean keepsTopics) {
    NodeGroupTable nodeGroupTable = state.getNodeGroupTable();
    topology
        .nodes()
        .forEach(
            node ->
                nodeGroupTable.putNode(
                    new CatalogNode(node, topology.retiredNodeIds().contains(node.nodeId()))));
    int replicationFactor = nodeGroupTable.getReplicationFactor();
    List<Integer> groupIds = topology.groups().stream().map(Topology.Group::groupId).toList();
    nodeGroupTable.listGroups().stream()
        .map(CatalogGroup::groupId)
        .filter(id -> !keepsTopics && !groupIds.contains(id))
        .forEach(nodeGroupTable::removeGroup);
    for (Topology.Group group : topology.groups()) {
      CatalogGroup known = nodeGroupTable.findGroup(group.groupId());
      if (known == null) {
        restoreGroup(nodeGroupTable, group, replicationFactor);
      } else {
        known = known.withChangedVoterCount(group.targetVoterCount());
        nodeGroupTable.putGroup(known);
        adoptVoters(nodeGroupTable, known, group.voterNodeIds());
      }
    }
    int firstGroupId = nodeGroupTable.listDataGroups().getFirst().groupId();
    state
        .getPartitions()
        .reassignPartitions(groupId -> nodeGroupTable.findGroup(groupId) == null, firstGroupId);
    List<Topic> topics =
        keepsTopics ? state.getTopics().addOwnTopics(topology.topics()) : topology.topics();
    state.getTopics().replaceTopics(topics, firstGroupId);
    state.getPartitions().skipIds(topology.nextPartitionId());
  }

  /**
   * Records placeholders, until the group's leader reports its members. A change of voters takes at
   * least two entries, so their index is between those of the recorded and the actual members.
   */
  private static void adoptVoters(
      NodeGroupTable nodeGroupTable, CatalogGroup group, List<Integer> voterNodeIds) {
    Configuration recorded = group.configuration();
    if (!CatalogState.listNodeIds(recorded.voters()).equals(voterNodeIds)) {
      List<Member> voters = voterNodeIds.stream().map(nodeGroupTable::createMember).toList();
      nodeGroupTable.putGroup(
          group.withConfiguration(
              new Configuration(recorded.index() + 1, voters, List.of(), List.of())));
    }
  }

  static void restoreGroup(
      NodeGroupTable nodeGroupTable, Topology.Group group, int replicationFactor) {
    // Placeholders, until the group's leader reports its members. No initial voter is among
    // them, so no replica is created.
    List<Member> voters = group.voterNodeIds().stream().map(nodeGroupTable::createMember).toList();
    nodeGroupTable.putGroup(
        new CatalogGroup(
            group.groupId(),
            Collections.nCopies(
                replicationFactor, nodeGroupTable.createMember(voters.getFirst().nodeId())),
            new Configuration(0, voters, List.of(), List.of()),
            List.of(),
            group.targetVoterCount()));
  }
}
