package io.flotilla.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog is recovered during a raise of the replication factor from 3 to 5. */
class InterruptedFactorChangesTest {
  private final StateBuilder survivor = createCatalog();
  private final StateBuilder lostLeader = createCatalog();
  private final Plan plan = createPlan();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertsIncompleteChange(boolean survivorHasStart) {
    long operationId = submitRaise(survivor);
    if (survivorHasStart) {
      survivor.apply(new CatalogCommand.StartOperation(operationId, plan));
    }
    lostLeader.apply(new CatalogCommand.StartOperation(submitRaise(lostLeader), plan));

    recoverCatalog();

    assertOutcome(OperationState.CANCELLED, 3);
  }

  @Test
  void keepsChangeThatLostEntriesHaveCompleted() {
    survivor.apply(new CatalogCommand.StartOperation(submitRaise(survivor), plan));
    lostLeader.completeVoterChanges(plan);

    recoverCatalog();

    assertOutcome(OperationState.SUCCEEDED, 5);
  }

  private void assertOutcome(OperationState expectedState, int expectedFactor) {
    assertThat(survivor.state.getOperations().findByRequestId("raise").state())
        .isEqualTo(expectedState);
    assertThat(survivor.state.getNodeGroupTable().getGroup(1).getTargetVoterCount())
        .isEqualTo(expectedFactor);
  }

  private void recoverCatalog() {
    long index = Recovery.getNextGenerationIndex(lostLeader.state.getAppliedIndex());
    survivor.state.applyCommand(
        index,
        new CatalogCommand.RecoverCatalog(
            new Configuration(index, List.of(new Member(index, 1, 1)), List.of(), List.of()),
            lostLeader.state.createTopology(),
            /* keepsTopics= */ false,
            /* revertsVoterCounts= */ true));
  }

  private Plan createPlan() {
    List<Integer> voterIds =
        CatalogState.listNodeIds(survivor.state.getNodeGroupTable().getGroup(1).initialVoters());
    List<Integer> addedIds =
        List.of(1, 2, 3, 4, 5).stream().filter(id -> !voterIds.contains(id)).toList();
    var change = new Plan.VoterChange(1, 3, 5, addedIds, List.of(), 0);
    return new Plan(List.of(), List.of(), List.of(), List.of(), List.of(), List.of(change));
  }

  private static StateBuilder createCatalog() {
    return new StateBuilder(StateBuilder.createNodes(5, 1, 1), 1);
  }

  private static long submitRaise(StateBuilder builder) {
    builder.apply(
        new CatalogCommand.SubmitOperation("raise", new OperationSpec.SetReplicationFactor(5), 0));
    return builder.state.getOperations().findByRequestId("raise").operationId();
  }
}
