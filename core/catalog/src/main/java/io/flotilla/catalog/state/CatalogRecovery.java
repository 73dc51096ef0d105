package io.flotilla.catalog.state;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.admin.OperationState;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Topic;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import java.util.Collections;
import java.util.List;

/**
 * Applies {@link CatalogCommand.RecoverCatalog} and {@link CatalogCommand.MergeTopology}. The
 * surviving state can be older than the topology, which supplies nodes, groups and topics. Members
 * and owners follow from the groups' own reports.
 */
final class CatalogRecovery {
  /** Exceeds the replica IDs that lost entries can have issued. */
  private static final long REPLICA_ID_MARGIN = 1 << 20;

  /** Exceeds the operations that lost entries can have submitted. */
  private static final long OPERATION_ID_MARGIN = 1_000_000;

  private CatalogRecovery() {}

  static void recoverCatalog(CatalogState state, CatalogCommand.RecoverCatalog command) {
    Fleet fleet = state.getFleet();
    cancelOperations(state, "The catalog was recovered; submit the operation again");
    state
        .getOperations()
        .skipIds(Recovery.getGeneration(command.configuration().index()) * OPERATION_ID_MARGIN);
    // The index of a generation exceeds all replica IDs of the earlier ones, and is the survivor's.
    fleet.skipIds(command.topology().nextGroupId(), command.configuration().index() + 1);
    if (command.topology().version() > state.getTopologyVersion()) {
      adoptTopology(state, command.topology(), command.keepsTopics());
    }
    state.getRecovery().beginGeneration(fleet.getGroup(CATALOG_GROUP_ID), command.configuration());
    beginReconciliation(state);
  }

  /** The state and the topology can both have changes of their own, so no topic is deleted. */
  static void mergeTopology(CatalogState state, CatalogCommand.MergeTopology command) {
    Fleet fleet = state.getFleet();
    Topology topology = command.topology();
    cancelOperations(state, "The catalog has lost committed entries; submit the operation again");
    if (command.skipsOperationIds()) {
      state.getOperations().skipIds(OPERATION_ID_MARGIN);
    }
    for (NodeInfo node : topology.nodes()) {
      if (fleet.findNode(node.nodeId()) == null) {
        fleet.putNode(new CatalogNode(node, topology.retiredNodeIds().contains(node.nodeId())));
      }
    }
    mergeGroups(fleet, command);
    int firstGroupId = fleet.listDataGroups().getFirst().groupId();
    state.getPartitions().reassignPartitions(id -> fleet.findGroup(id) == null, firstGroupId);
    state.getTopics().mergeTopics(topology.topics(), firstGroupId);
    state.getPartitions().skipIds(topology.nextPartitionId());
    beginReconciliation(state);
  }

  private static void mergeGroups(Fleet fleet, CatalogCommand.MergeTopology command) {
    int firstLostId = fleet.getNextGroupId();
    fleet.skipIds(command.topology().nextGroupId(), fleet.getNextReplicaId() + REPLICA_ID_MARGIN);
    for (Topology.Group group : command.topology().groups()) {
      if (group.groupId() >= firstLostId) {
        restoreGroup(fleet, group, fleet.getReplicationFactor());
      }
    }
    for (CatalogGroup group : fleet.listDataGroups()) {
      if (command.deletedGroupIds().contains(group.groupId())
          && fleet.listDataGroups().size() > 1) {
        fleet.removeGroup(group.groupId());
      }
    }
  }

  private static void beginReconciliation(CatalogState state) {
    Fleet fleet = state.getFleet();
    for (CatalogGroup group : fleet.listDataGroups()) {
      if (!group.isCreated()) {
        // Lost entries can have moved partitions to it, so RecreateGroup must not delete it.
        var configuration = new Configuration(0, group.initialVoters(), List.of(), List.of());
        fleet.putGroup(group.withConfiguration(configuration));
      }
    }
    state.getRecovery().beginReconciliation();
  }

  /** Their plans can name groups and members that no longer exist. */
  private static void cancelOperations(CatalogState state, String reason) {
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
        .getFleet()
        .listGroups()
        .forEach(group -> state.getFleet().putGroup(group.withoutReplacements(_ -> true)));
  }

  private static void adoptTopology(CatalogState state, Topology topology, boolean keepsTopics) {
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
        .filter(id -> !keepsTopics && !groupIds.contains(id))
        .forEach(fleet::removeGroup);
    for (Topology.Group group : topology.groups()) {
      CatalogGroup known = fleet.findGroup(group.groupId());
      if (known == null) {
        restoreGroup(fleet, group, replicationFactor);
      } else {
        adoptVoters(fleet, known, group.voterNodeIds());
      }
    }
    int firstGroupId = fleet.listDataGroups().getFirst().groupId();
    state
        .getPartitions()
        .reassignPartitions(groupId -> fleet.findGroup(groupId) == null, firstGroupId);
    List<Topic> topics =
        keepsTopics ? state.getTopics().addOwnTopics(topology.topics()) : topology.topics();
    state.getTopics().replaceTopics(topics, firstGroupId);
    state.getPartitions().skipIds(topology.nextPartitionId());
  }

  /**
   * Records placeholders, until the group's leader reports its members. A change of voters takes at
   * least two entries, so their index is between those of the recorded and the actual members.
   */
  private static void adoptVoters(Fleet fleet, CatalogGroup group, List<Integer> voterNodeIds) {
    Configuration recorded = group.configuration();
    if (!CatalogState.listNodeIds(recorded.voters()).equals(voterNodeIds)) {
      List<Member> voters = voterNodeIds.stream().map(fleet::createMember).toList();
      fleet.putGroup(
          group.withConfiguration(
              new Configuration(recorded.index() + 1, voters, List.of(), List.of())));
    }
  }

  private static void restoreGroup(Fleet fleet, Topology.Group group, int replicationFactor) {
    // Placeholders, until the group's leader reports its members. No initial voter is among
    // them, so no replica is created.
    List<Member> voters = group.voterNodeIds().stream().map(fleet::createMember).toList();
    fleet.putGroup(
        new CatalogGroup(
            group.groupId(),
            Collections.nCopies(replicationFactor, fleet.createMember(voters.getFirst().nodeId())),
            new Configuration(0, voters, List.of(), List.of()),
            List.of()));
  }
}
