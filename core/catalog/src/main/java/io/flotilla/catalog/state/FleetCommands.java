package io.flotilla.catalog.state;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;

/** Validates and applies the commands that change nodes and groups. */
final class FleetCommands {
  private final Fleet fleet;
  private final PartitionTable partitions;
  private final OperationTable operations;

  FleetCommands(Fleet fleet, PartitionTable partitions, OperationTable operations) {
    this.fleet = fleet;
    this.partitions = partitions;
    this.operations = operations;
  }

  boolean acceptsReplicas(int nodeId) {
    CatalogNode node = fleet.findNode(nodeId);
    return node != null && !node.retired() && !operations.isRetiring(nodeId);
  }

  void foundCluster(CatalogCommand.Found command) {
    command
        .founding()
        .nodes()
        .forEach(node -> fleet.putNode(new CatalogNode(node, /* retired= */ false)));
    fleet.addCatalogGroup(command.founding().catalogVoters());
    command.groupNodeIds().forEach(fleet::addGroup);
  }

  void registerNode(CatalogCommand.RegisterNode command) {
    NodeInfo info = command.node();
    CatalogNode known = fleet.findNode(info.nodeId());
    boolean retired =
        known != null
            && known.retired()
            && (command.keepsRetirement() || known.info().directoryId() == info.directoryId());
    fleet.putNode(new CatalogNode(info, retired));
  }

  void reinstateNodes(CatalogCommand.ReinstateNodes command) {
    for (int nodeId : command.nodeIds()) {
      fleet.putNode(new CatalogNode(fleet.getNode(nodeId).info(), /* retired= */ false));
    }
  }

  void recordConfiguration(CatalogCommand.RecordConfiguration command) {
    CatalogGroup group = fleet.findGroup(command.groupId());
    Configuration configuration = command.configuration();
    if (group != null
        && !configuration.isJoint()
        && configuration.index() > group.configuration().index()) {
      fleet.putGroup(group.withConfiguration(configuration));
    }
  }

  void beginReplacement(CatalogCommand.BeginReplacement command) {
    CatalogGroup group = fleet.findGroup(command.groupId());
    if (group == null || !group.isCreated() || !acceptsReplicas(command.targetNodeId())) {
      return;
    }
    Member outgoing = group.configuration().findMember(command.outgoingReplicaId());
    String host = fleet.getNode(command.targetNodeId()).info().host();
    if (outgoing != null
        && group.configuration().isVoter(outgoing)
        && group.findReplacement(outgoing.replicaId()) == null
        && !fleet.listOccupiedHosts(group, outgoing).contains(host)
        && (command.operationId() == Replacement.REPAIR
            || operations.isRunning(command.operationId()))) {
      Member incoming = fleet.createMember(command.targetNodeId());
      fleet.putGroup(
          group.withReplacement(new Replacement(outgoing, incoming, command.operationId())));
    }
  }

  void beginAddition(CatalogCommand.BeginAddition command) {
    CatalogGroup group = fleet.findGroup(command.groupId());
    if (group == null || !group.needsAddition() || !acceptsReplicas(command.targetNodeId())) {
      return;
    }
    String host = fleet.getNode(command.targetNodeId()).info().host();
    if (group.listMembers().stream()
        .noneMatch(member -> fleet.getNode(member.nodeId()).info().host().equals(host))) {
      Member incoming = fleet.createMember(command.targetNodeId());
      fleet.putGroup(
          group.withReplacement(new Replacement(incoming, incoming, Replacement.REPAIR)));
    }
  }

  void abandonReplacement(CatalogCommand.AbandonReplacement command) {
    CatalogGroup group = fleet.findGroup(command.groupId());
    if (group != null) {
      fleet.putGroup(
          group.withoutReplacements(r -> r.incoming().replicaId() == command.incomingReplicaId()));
    }
  }

  void recreateGroup(CatalogCommand.RecreateGroup command) {
    CatalogGroup group = fleet.findGroup(command.groupId());
    if (group == null
        || group.isCreated()
        || group.groupId() == CATALOG_GROUP_ID
        || operations.isDraining(group.groupId())
        || !command.nodeIds().stream().allMatch(this::acceptsReplicas)) {
      return;
    }
    fleet.removeGroup(group.groupId());
    Plan.NewGroup substitute =
        new Plan.NewGroup(fleet.addGroup(command.nodeIds()), command.nodeIds());
    fleet.recordSubstitute(group.groupId(), substitute.groupId(), command.persistsSubstitute());
    for (CatalogOperation operation : operations.listUnfinished()) {
      if (operation.plan() != null) {
        operations.putOperation(
            operation.withPlan(operation.plan().withSubstitute(group.groupId(), substitute)));
      }
    }
  }

  void deleteGroup(int groupId) {
    if (operations.isDraining(groupId) && partitions.isUnused(groupId)) {
      fleet.removeGroup(groupId);
      partitions.forgetMovesTo(groupId);
    }
  }
}
