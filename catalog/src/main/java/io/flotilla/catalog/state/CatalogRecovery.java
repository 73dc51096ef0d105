package io.flotilla.catalog.state;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.admin.OperationState;
import io.flotilla.cluster.protocol.Topology;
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
  private CatalogRecovery() {}

  static void recoverCatalog(CatalogState state, CatalogCommand.RecoverCatalog command) {
    Fleet fleet = state.getFleet();
    cancelOperations(state);
    // The index of a generation exceeds all replica IDs of the earlier ones, and is the survivor's.
    fleet.skipIds(command.topology().nextGroupId(), command.configuration().index() + 1);
    if (command.topology().version() > state.getTopologyVersion()) {
      adoptTopology(state, command.topology());
    }
    state.getRecovery().beginGeneration(fleet.getGroup(CATALOG_GROUP_ID), command.configuration());
  }

  /** Their plans can name groups and members that no longer exist. */
  private static void cancelOperations(CatalogState state) {
    for (CatalogOperation operation : state.getOperations().listUnfinished()) {
      state
          .getOperations()
          .putOperation(
              operation.withOutcome(
                  new CatalogOperation.Outcome(
                      OperationState.CANCELLED,
                      operation.submittedAtMillis(),
                      Progress.NONE,
                      "The catalog was recovered; submit the operation again")));
    }
    state
        .getFleet()
        .listGroups()
        .forEach(group -> state.getFleet().putGroup(group.withoutReplacements(_ -> true)));
  }

  private static void adoptTopology(CatalogState state, Topology topology) {
    Fleet fleet = state.getFleet();
    topology
        .nodes()
        .forEach(
            node ->
                fleet.putNode(
                    new CatalogNode(node, topology.retiredNodeIds().contains(node.nodeId()))));
    int replicationFactor = fleet.getReplicationFactor();
    List<Integer> groupIds = topology.groups().stream().map(Topology.Group::groupId).toList();
    fleet.listGroups().stream()
        .map(CatalogGroup::groupId)
        .filter(id -> !groupIds.contains(id))
        .forEach(fleet::removeGroup);
    for (Topology.Group group : topology.groups()) {
      if (fleet.findGroup(group.groupId()) == null) {
        // Placeholders, until the group's leader reports its members. No initial voter is among
        // them, so no replica is created.
        List<Member> voters = group.voterNodeIds().stream().map(fleet::createMember).toList();
        fleet.putGroup(
            new CatalogGroup(
                group.groupId(),
                Collections.nCopies(
                    replicationFactor, fleet.createMember(voters.getFirst().nodeId())),
                new Configuration(0, voters, List.of(), List.of()),
                List.of()));
      }
    }
    int firstGroupId = fleet.listDataGroups().getFirst().groupId();
    state
        .getPartitions()
        .reassignPartitions(groupId -> fleet.findGroup(groupId) == null, firstGroupId);
    state.getTopics().replaceTopics(topology.topics(), firstGroupId);
    state.getPartitions().skipIds(topology.nextPartitionId());
  }
}
