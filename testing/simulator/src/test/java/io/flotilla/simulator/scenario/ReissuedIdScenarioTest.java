package io.flotilla.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A recovered group issues no ID that only its lost members know. */
class ReissuedIdScenarioTest extends RecoveryScenarioBase {
  @Test
  void emptyGroupSkipsProducerIdsThatAreAheadOfTheClock() {
    Replica leader = ScenarioCluster.findReplica(cluster.waitForLeader(SOURCE), SOURCE);
    byte[] command = new GroupCommand.AllocateProducerIds(Long.MAX_VALUE).encode();
    leader.getGroup().applyCommand(leader.getAppliedIndex(), leader.getStatus().term(), command);
    long lostId = getState(SOURCE).getLatestProducerIdBlock();
    crashNodes(cluster.listVoters(SOURCE));

    recoverGroups(SOURCE);
    client.forgetBatchesFrom(0);
    resumePartitions();

    assertThat(getState(SOURCE).getLatestProducerIdBlock()).isGreaterThan(lostId);
  }

  @Test
  void catalogSkipsLostOperationIds() {
    var lostId = new AtomicLong();
    loseMajorityAfter(
        cluster.listVoters(CATALOG),
        () -> lostId.set(cluster.submitOperation(new OperationSpec.Rebalance())));

    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
    recoverGroups(1);

    assertThat(submitMove(DESTINATION)).isGreaterThan(lostId.get());
  }
}
