package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioBase.CATALOG;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.Lifecycle;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is restored from a backup in which only some of its replicas were verified. */
final class RepeatedRestoreTest {
  private static final int GROUP_ID = 1;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void regressionOfUnverifiedReplicaSuspendsVerifiedReplica(long seed) {
    ScenarioCluster cluster = ScenarioCluster.createWithTopic(seed, 3, 1);
    PeerFrames frames = PeerFrames.install(cluster.getNetwork());
    SimulatedNode node = cluster.listVoters(GROUP_ID).getLast();
    SimulatedMachine machine = node.getMachine();
    machine.crashProcess();
    machine.getStateDisk().erase();
    machine.getVolatileFiles().erase();
    cluster.getClient(0).appendBytes(2 * cluster.getTuning().logTailBytes());
    cluster.runFor(ofSeconds(1));
    // Only the catalog's replica catches up before the backup.
    frames.dropFrames(frame -> frame.hasEndpoint("capture-snapshot"));
    cluster.startNode(node);
    cluster.runFor(ofSeconds(3));
    var snapshots = new MemorySnapshots(List.of(node));
    frames.stopDropping();
    cluster.waitForFullReplication();

    snapshots.restoreNodes(cluster);
    cluster.waitUntil(
        () -> node.getReplicaStatuses().get(GROUP_ID).lifecycle() == Lifecycle.REGRESSED);
    cluster.isolateNode(node);
    cluster.runFor(ofSeconds(1));
    machine.crashProcess();
    cluster.startNode(node);
    cluster.runFor(ofSeconds(3));

    assertThat(node.getReplicaStatuses().get(CATALOG).lifecycle()).isEqualTo(Lifecycle.STARTING);
  }
}
