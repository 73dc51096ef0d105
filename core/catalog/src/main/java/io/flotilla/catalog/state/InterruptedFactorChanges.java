package io.flotilla.catalog.state;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The changes of the replication factor that are unfinished before a recovery of the catalog. Lost
 * entries can have started or completed them, which only the adopted topology shows.
 */
final class InterruptedFactorChanges {
  private final CatalogState state;
  private final List<CatalogOperation> operations;

  /** By group ID, the target voter count without {@link #operations}. */
  private final Map<Integer, Integer> previousCounts = new TreeMap<>();

  InterruptedFactorChanges(CatalogState state) {
    this.state = state;
    operations = List.copyOf(state.getOperations().listUnfinished());
    for (CatalogGroup group : state.getNodeGroupTable().listGroups()) {
      previousCounts.put(group.groupId(), group.getTargetVoterCount());
    }
    operations.stream()
        .flatMap(operation -> operation.getPlanOrEmpty().voterChanges().stream())
        .forEach(change -> previousCounts.put(change.groupId(), change.previousCount()));
  }

  /**
   * Called after the adoption of the topology. A complete change can have been reported as
   * succeeded, and so stays. Any other is reverted, as by its cancellation.
   */
  void resolveChanges() {
    for (CatalogOperation operation : operations) {
      if (operation.spec() instanceof OperationSpec.SetReplicationFactor(int factor)) {
        resolveChange(operation, factor);
      }
    }
  }

  private void resolveChange(CatalogOperation operation, int factor) {
    NodeGroupTable table = state.getNodeGroupTable();
    List<CatalogGroup> groups = table.listDataGroups();
    if (groups.stream()
        .allMatch(
            group ->
                group.getTargetVoterCount() == factor
                    && group.configuration().voters().size() == factor)) {
      state
          .getOperations()
          .putOperation(
              operation.withOutcome(
                  new CatalogOperation.Outcome(
                      OperationState.SUCCEEDED,
                      operation.submittedAtMillis(),
                      Progress.NONE,
                      /* failureReason= */ null)));
    } else if (groups.stream().anyMatch(group -> group.getTargetVoterCount() == factor)) {
      previousCounts.forEach(table::setTargetVoterCount);
    }
  }
}
