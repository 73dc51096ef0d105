package io.flotilla.catalog.state;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;

/** Validates and applies the commands that change nodes and groups. */
final class NodeGroupCommands {
  private final NodeGroupTable nodeGroupTable;
  private final PartitionTable partitions;
  private final OperationTable operations;

  NodeGroupCommands(
      NodeGroupTable nodeGroupTable, PartitionTable partitions, OperationTable operations) {
    this.nodeGroupTable = nodeGroupTable;
    this.partitions = partitions;
    this.operations = operations;
  }

  boolean acceptsReplicas(int nodeId) {
    CatalogNode node = nodeGroupTable.findNode(nodeId);
    return node != null && !node.retired() && !operations.isRetiring(nodeId);
  }

  void foundCluster(CatalogCommand.Found command) {
    command
        .bootstrapRecord()
        .nodes()
        .forEach(node -> nodeGroupTable.putNode(new CatalogNode(node, /* retired= */ false)));
    nodeGroupTable.addCatalogGroup(command.bootstrapRecord().catalogVoters());
    command.groupNodeIds().forEach(nodeGroupTable::addGroup);
  }

  void registerNode(CatalogCommand.RegisterNode command) {
    NodeInfo info = command.node();
    CatalogNode known = nodeGroupTable.findNode(info.nodeId());
    boolean retired =
        known != null
            && known.retired()
            && (command.keepsRetirement() || known.info().directoryId() == info.directoryId());
    nodeGroupTable.putNode(new CatalogNode(info, retired));
  }

  void reinstateNodes(CatalogCommand.ReinstateNodes command) {
    for (int nodeId : command.nodeIds()) {
      nodeGroupTable.putNode(
          new CatalogNode(nodeGroupTable.getNode(nodeId).info(), /* retired= */ false));
    }
  }

  void recordConfiguration(CatalogCommand.RecordConfiguration command) {
    CatalogGroup group = nodeGroupTable.findGroup(command.groupId());
    Configuration configuration = command.configuration();
    if (group != null
        && !configuration.isJoint()
        && configuration.index() > group.configuration().index()) {
      nodeGroupTable.putGroup(group.withConfiguration(configuration));
    }
  }

  void beginReplacement(CatalogCommand.BeginReplacement command) {
    CatalogGroup group = nodeGroupTable.findGroup(command.groupId());
    if (group == null || !group.isCreated() || !acceptsReplicas(command.targetNodeId())) {
      return;
    }
    Member outgoing = group.configuration().findMember(command.outgoingReplicaId());
    String host = nodeGroupTable.getNode(command.targetNodeId()).info().host();
    if (outgoing != null
        && group.configuration().isVoter(outgoing)
        && group.findReplacement(outgoing.replicaId()) == null
        && !nodeGroupTable.listOccupiedHosts(group, outgoing).contains(host)
        && (command.operationId() == Replacement.REPAIR
            || operations.isRunning(command.operationId()))) {
      Member incoming = nodeGroupTable.createMember(command.targetNodeId());
      nodeGroupTable.putGroup(
          group.withReplacement(new Replacement(outgoing, incoming, command.operationId())));
    }
  }

  void setCatalogVoterCount(CatalogCommand.SetCatalogVoterCount command) {
    if (operations.findVoterChanger(CATALOG_GROUP_ID) == null) {
      nodeGroupTable.putGroup(
          nodeGroupTable.getGroup(CATALOG_GROUP_ID).withChangedVoterCount(command.voterCount()));
    }
  }

  void beginAddition(CatalogCommand.BeginAddition command) {
    CatalogGroup group = nodeGroupTable.findGroup(command.groupId());
    if (group == null || !group.needsAddition() || !acceptsReplicas(command.targetNodeId())) {
      return;
    }
    String host = nodeGroupTable.getNode(command.targetNodeId()).info().host();
    if (group.listMembers().stream()
        .noneMatch(member -> nodeGroupTable.getNode(member.nodeId()).info().host().equals(host))) {
      Member incoming = nodeGroupTable.createMember(command.targetNodeId());
      nodeGroupTable.putGroup(
          group.withReplacement(
              new Replacement(incoming, incoming, operations.getAdditionOwnerId(group))));
    }
  }

  void abandonReplacement(CatalogCommand.AbandonReplacement command) {
    CatalogGroup group = nodeGroupTable.findGroup(command.groupId());
    if (group != null) {
      nodeGroupTable.putGroup(
          group.withoutReplacements(r -> r.incoming().replicaId() == command.incomingReplicaId()));
    }
  }

  void recreateGroup(CatalogCommand.RecreateGroup command) {
    CatalogGroup group = nodeGroupTable.findGroup(command.groupId());
    if (group == null
        || group.isCreated()
        || group.groupId() == CATALOG_GROUP_ID
        || operations.isDraining(group.groupId())
        || !command.nodeIds().stream().allMatch(this::acceptsReplicas)) {
      return;
    }
    Plan.NewGroup substitute =
        new Plan.NewGroup(nodeGroupTable.addGroup(command.nodeIds()), command.nodeIds());
    nodeGroupTable.removeGroup(group.groupId());
    nodeGroupTable.recordSubstitute(
        group.groupId(), substitute.groupId(), command.persistsSubstitute());
    for (CatalogOperation operation : operations.listUnfinished()) {
      if (operation.plan() != null) {
        operations.putOperation(
            operation.withPlan(operation.plan().withSubstitute(group.groupId(), substitute)));
      }
    }
  }

  void deleteGroup(int groupId) {
    if (operations.isDraining(groupId) && partitions.isUnused(groupId)) {
      nodeGroupTable.removeGroup(groupId);
      partitions.forgetMovesTo(groupId);
    }
  }
}
