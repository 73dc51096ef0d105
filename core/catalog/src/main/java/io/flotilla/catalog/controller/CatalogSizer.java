package io.flotilla.catalog.controller;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.NodeGroupTable;

/**
 * Keeps the catalog's target voter count at {@link NodeGroupTable#computeCatalogVoterCount} as the
 * cluster grows and shrinks. {@link VoterCountReconciler} then adds or removes the voters.
 */
record CatalogSizer(ControllerContext context) {
  void reconcile() {
    NodeGroupTable table = context.getNodeGroupTable();
    if (context.steps().getMessenger().getFormatVersion() < 4
        || !table.hasEverBeenLarge()
        || context.getOperations().findVoterChanger(CATALOG_GROUP_ID) != null) {
      return;
    }
    int voterCount = table.computeCatalogVoterCount(table.getReplicationFactor());
    if (voterCount != table.getGroup(CATALOG_GROUP_ID).getTargetVoterCount()) {
      context.steps().propose(new CatalogCommand.SetCatalogVoterCount(voterCount));
    }
  }
}
