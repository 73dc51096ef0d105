package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Neither slow responses nor moves keep a learner from its promotion. */
class PromotionScenarioTest extends ScenarioBase {
  @Test
  void learnerIsPromotedAlthoughItsReadinessQueriesAreSlow() {
    SimulatedNode learner = cluster.addNodes(1).getFirst();
    frames.delayFrames(
        frame -> frame.hasEndpoint("learner-readiness") && frame.isAddressedTo(learner),
        ofMillis(700),
        cluster.getSimulation());
    client.startLoad();

    cluster.waitForSuccess(
        cluster.submitReplacement(cluster.listVoters(SOURCE).getLast(), learner));
  }

  @Test
  void learnerThatCopiesNothingDelaysNoAdoptionForLong() {
    SimulatedNode learner = cluster.addNodes(1).getFirst();
    frames.dropFrames(frame -> frame.hasEndpoint("capture-snapshot"));
    cluster.submitReplacement(cluster.listVoters(DESTINATION).getLast(), learner);
    cluster.waitUntil(() -> !cluster.getConfiguration(DESTINATION).learners().isEmpty());

    assertThat(cluster.measureDuration(() -> movePartition(DESTINATION))).isLessThan(ofSeconds(10));
    assertThat(cluster.listVoters(DESTINATION)).doesNotContain(learner);
  }

  @Test
  void largeHistoryIsAdoptedOnlyAfterPromotionOfCopyingLearner() {
    client.appendBytes(400_000);
    selectClients(cluster.createTopic("resident", 3), DESTINATION).getFirst().appendBytes(200_000);

    SimulatedNode learner = cluster.addNodes(1).getFirst();
    frames.delayFrames(
        frame -> frame.isSegmentChunk() && frame.isAddressedTo(learner),
        ofMillis(400),
        cluster.getSimulation());
    cluster.submitReplacement(cluster.listVoters(DESTINATION).getLast(), learner);
    cluster.waitUntil(() -> !cluster.getConfiguration(DESTINATION).learners().isEmpty());

    long moveId = activateMove(DESTINATION);
    cluster.waitUntil(
        () ->
            cluster.listVoters(DESTINATION).contains(learner)
                || findPartition(DESTINATION).getRemoteHistory().isEmpty());

    assertThat(cluster.listVoters(DESTINATION)).contains(learner);
    frames.stopDropping();
    cluster.waitForSuccess(moveId);
  }
}
