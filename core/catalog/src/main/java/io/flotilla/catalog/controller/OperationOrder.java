package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.planner.SpecChecks;
import io.flotilla.catalog.state.CatalogOperation;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which operations may overlap. A node replacement, or the retirement of nodes that are down, is a
 * repair and overtakes unrelated work. A move overlaps with the copying of history. Everything else
 * runs in submission order.
 */
final class OperationOrder {
  private OperationOrder() {}

  /** Returns the first of {@code earlier} that {@code spec} must wait for, or null. */
  static @Nullable CatalogOperation findPredecessor(
      List<CatalogOperation> earlier, OperationSpec spec, NodeMonitor nodes) {
    boolean isRepair =
        spec instanceof OperationSpec.ReplaceNode
            || (spec instanceof OperationSpec.RetireNodes retire
                && retire.nodes().stream().allMatch(nodes::isDown));
    return earlier.stream()
        .filter(
            operation -> isRepair ? namesSameNode(operation, spec) : mustWaitFor(operation, spec))
        .findFirst()
        .orElse(null);
  }

  static boolean movesPartitions(OperationSpec spec) {
    return !(spec instanceof OperationSpec.ReplaceNode
        || spec instanceof OperationSpec.RetireNodes);
  }

  private static boolean namesSameNode(CatalogOperation earlier, OperationSpec spec) {
    return !Collections.disjoint(
        SpecChecks.listNamedNodes(earlier.spec()), SpecChecks.listNamedNodes(spec));
  }

  private static boolean mustWaitFor(CatalogOperation earlier, OperationSpec spec) {
    if (spec instanceof OperationSpec.Move || earlier.spec() instanceof OperationSpec.Move) {
      return earlier.handoff() == null || earlier.state() == OperationState.PAUSED;
    }
    return true;
  }
}
