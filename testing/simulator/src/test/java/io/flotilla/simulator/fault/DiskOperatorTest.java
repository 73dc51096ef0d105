package io.flotilla.simulator.fault;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.raft.Role;
import io.flotilla.simulated.Simulation;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.cluster.SimulationLog;
import io.flotilla.simulator.workload.AdminCaller;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The simulated operator confirms a disk exactly if it can lack no synced write. */
final class DiskOperatorTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, new SimulationLog(simulation, null));
  private final LossGate gate = LossGate.install(cluster);
  private SimulatedNode node;

  @BeforeEach
  void initializeCluster() {
    DiskOperator.install(cluster, gate);
    node = cluster.addNodes(3).getFirst();
    new AdminCaller(cluster)
        .executeAndWait(new AdminRequest.Init(1, 3, 3), AdminResponse.Initialized.class);
    simulation.runFor(SECONDS.toNanos(5));
  }

  @Test
  void confirmsNodeThatHasRestartedAndCaughtUpAfterLatentLoss() {
    assertThat(gate.tryBeginLatentLoss(node)).isTrue();
    node.getMachine().crashProcess();
    node.start();

    assertThat(isCatalogLedAfterRebootBesideSilentVoter()).isTrue();
  }

  @Test
  void confirmsNoNodeAtItsFirstStartAfterLatentLoss() {
    assertThat(gate.tryBeginLatentLoss(node)).isTrue();

    assertThat(isCatalogLedAfterRebootBesideSilentVoter()).isFalse();
  }

  @Test
  void confirmsRepairedNodeWhileLossesAreForbidden() {
    gate.forbidLosses();
    gate.markOutdated(node);

    assertThat(isCatalogLedAfterRebootBesideSilentVoter()).isTrue();
  }

  private boolean isCatalogLedAfterRebootBesideSilentVoter() {
    simulation.runFor(SECONDS.toNanos(5));
    assertThat(gate.tryBeginLoss(cluster.getNode(2))).isFalse();
    cluster.getNode(3).getMachine().losePower();
    node.getMachine().losePower();
    node.start();
    simulation.runFor(SECONDS.toNanos(60));
    return cluster.getGroupStatuses().get(CATALOG_GROUP_ID).role() == Role.LEADER;
  }
}
