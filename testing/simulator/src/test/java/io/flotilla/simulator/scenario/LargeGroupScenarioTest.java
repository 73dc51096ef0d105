package io.flotilla.simulator.scenario;

import static io.flotilla.common.runtime.SlicedWork.ITERATIONS_PER_TASK;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A group with more partitions and segments than one task of the node thread visits. */
class LargeGroupScenarioTest extends ScenarioBase {
  @Test
  void copiesClosesAndDeletesAllSegments() {
    List<ScenarioClient> clients =
        selectClients(cluster.createTopic("large", 3 * (ITERATIONS_PER_TASK + 20)), SOURCE);
    assertThat(clients).hasSizeGreaterThan(ITERATIONS_PER_TASK);
    clients.forEach(large -> large.appendBatches(1));
    SimulatedNode learner = cluster.addNodes(1).getFirst();
    client.startLoad();
    cluster.waitForSuccess(
        cluster.submitReplacement(cluster.listVoters(SOURCE).getLast(), learner));
    client.stopLoad();
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    cluster.restartAfterPowerLoss(List.of(learner));
    cluster.waitUntil(() -> cluster.isCaughtUp(learner, SOURCE));
    assertLocalCopyIsComplete(learner, SOURCE);
    frames.dropFrames(frame -> frame.isSegmentChunk() && frame.isAddressedTo(learner));
    clients.forEach(large -> large.assertCompleteLog(() -> learner));
    frames.stopDropping();

    cluster.setTopicSettings("large", Map.of("segment.bytes", "14"));
    cluster.runFor(ofSeconds(2));
    assertThat(clients)
        .allMatch(
            large ->
                getState(SOURCE).findPartition(large.getPartitionId()).getActiveSegment() == null);

    cluster.deleteTopic("large");
    cluster.waitUntil(
        () ->
            learner.findNode().getSegmentStore().listSegments().stream()
                .allMatch(id -> id.partitionId() == client.getPartitionId()));
  }
}
