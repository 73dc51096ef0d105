package io.flotilla.catalog.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.StateBuilder;
import io.flotilla.cluster.protocol.Recovery;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The inventories of groups 1 and 2 both have partition 0. */
final class OwnershipPlannerTest {
  private final CatalogState state = createMergedState();
  private final int fenceEpoch = state.getRecovery().getFenceEpoch();

  @Test
  void earlierOwnerIsRolledBack() {
    assertThat(listRolledBackGroupIds(createInventory(1, fenceEpoch, false), 2)).containsExactly(1);
  }

  @Test
  void olderGroupYieldsAtEqualEpochs() {
    assertThat(listRolledBackGroupIds(createInventory(2, fenceEpoch, false), 2)).containsExactly(1);
    assertThat(listRolledBackGroupIds(createInventory(2, fenceEpoch, true), 2)).isEmpty();
  }

  @Test
  void recoveredGroupIsNotRolledBack() {
    assertThat(listRolledBackGroupIds(createInventory(1, fenceEpoch, true), 2)).isEmpty();
  }

  @Test
  void openMoveIsNoRollback() {
    assertThat(listRolledBackGroupIds(createInventory(1, 0, false), 2)).isEmpty();
  }

  @Test
  void moveAfterFenceIsNoRollback() {
    assertThat(listRolledBackGroupIds(createInventory(1, fenceEpoch, false), fenceEpoch + 1))
        .isEmpty();
  }

  private static CatalogState createMergedState() {
    var builder = new StateBuilder(StateBuilder.createNodes(6, 1, 1), 2);
    builder.createTopic("auth", 1);
    builder.apply(
        new CatalogCommand.MergeTopology(builder.state.createTopology(), List.of(), true, true));
    return builder.state;
  }

  private static Recovery.Inventory createInventory(int epoch, int closedEpoch, boolean suspended) {
    var ownership = new Recovery.Ownership(0, epoch, 0, List.of(), null, 0, null);
    return new Recovery.Inventory(
        1, false, closedEpoch, suspended, List.of(ownership), List.of(), List.of(), 0);
  }

  private List<Integer> listRolledBackGroupIds(Recovery.Inventory first, int secondEpoch) {
    var inventories =
        new TreeMap<>(Map.of(1, first, 2, createInventory(secondEpoch, fenceEpoch, false)));
    return List.copyOf(
        new OwnershipPlanner(state, inventories, null).findSupersededPartitionIds().keySet());
  }
}
