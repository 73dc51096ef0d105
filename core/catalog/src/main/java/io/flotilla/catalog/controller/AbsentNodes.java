package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.OperationTable;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The nodes that are down during a recovery. A new catalog leader starts without them. */
final class AbsentNodes {

  private final Set<Integer> awaitedIds = new TreeSet<>();

  /**
   * Returns whether the operator has accepted the loss of the node, or has asked for its removal.
   */
  boolean isGivenUp(int nodeId, CatalogState state) {
    OperationTable operations = state.getOperations();
    // An operation stays queued during a recovery, so it has no plan yet.
    return state.getRecovery().listLostNodeIds().contains(nodeId)
        || operations.isRetiring(nodeId)
        || operations.listUnfinished().stream()
            .anyMatch(
                operation ->
                    switch (operation.spec()) {
                      case OperationSpec.RetireNodes(List<Integer> nodeIds) ->
                          nodeIds.contains(nodeId);
                      case OperationSpec.ReplaceNode(int replacedId, _) -> replacedId == nodeId;
                      default -> false;
                    });
  }

  void setAwaitedIds(List<Integer> nodeIds) {
    awaitedIds.clear();
    awaitedIds.addAll(nodeIds);
  }

  /** Returns the nodes that can have the only copy of some history. */
  List<Integer> listAwaitedIds() {
    return List.copyOf(awaitedIds);
  }

  void handleReport(int nodeId) {

    awaitedIds.remove(nodeId);
  }
}
