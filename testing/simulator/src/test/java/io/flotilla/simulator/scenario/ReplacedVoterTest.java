package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A voter boots from a snapshot whose configuration has a voter that was replaced since. */
final class ReplacedVoterTest {
  @ParameterizedTest(name = "seed={0} emptied={1}")
  @CsvSource({"1,false", "2,false", "3,true", "4,true"})
  void replacedVoterIsAwaited(long seed, boolean emptied) {
    var cluster = ScenarioCluster.createWithTopic(seed, 6, 2);
    int groupId = cluster.findGroupWithoutCatalogMajority();
    ScenarioClient client = cluster.getClient(groupId - 1);
    client.appendBatches(5);
    SimulatedNode spare = cluster.addNodes(1).getFirst();
    List<SimulatedNode> voters = cluster.listVoters(groupId);
    SimulatedNode restored = voters.get(0);
    SimulatedNode replaced = voters.get(1);
    SimulatedNode lagging = voters.get(2);
    var dataSnapshot = restored.getMachine().getDataDisk().copy();
    var stateSnapshot = restored.getMachine().getStateDisk().copy();
    PeerFrames frames = PeerFrames.install(cluster.getNetwork());
    frames.dropFrames(
        frame ->
            frame.isAddressedTo(lagging)
                && cluster.listVoterNodeIds(groupId).contains(spare.getNodeId()));
    cluster.submitReplacement(replaced, spare);
    cluster.waitUntil(() -> ScenarioCluster.findReplica(replaced, groupId) == null);
    lagging.getMachine().crashProcess();
    frames.stopDropping();
    client.appendBatches(3);

    spare.getMachine().crashProcess();
    restored.getMachine().losePower();
    restored.getMachine().getDataDisk().restoreFrom(dataSnapshot);
    restored.getMachine().getStateDisk().restoreFrom(stateSnapshot);
    if (emptied) {
      replaced.getMachine().losePower();
      replaced.getMachine().getDataDisk().erase();
      replaced.getMachine().getStateDisk().erase();
    }
    voters.forEach(cluster::startNode);
    cluster.runFor(ofSeconds(20));

    assertThat(cluster.findLeader(groupId)).isNull();
    cluster.startNode(spare);
    client.appendBatches(1);
    client.assertCompleteLog(client::findLeader);
  }
}
