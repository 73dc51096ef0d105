package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A pause that no majority of clocks has confirmed does not stop the ages of later records. */
class PausedNodeAgeScenarioTest extends ScenarioBase {
  @Test
  void expiresRecordsOnLeaderThatAppliedAgeStepDirectlyAfterPause() {
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    // The controller must not replace the paused voter.
    frames.dropFrames(frame -> frame.hasEndpoint("learner-readiness"));
    follower.getMachine().findProcess().pause();
    cluster.executeAdminRequest(
        new AdminRequest.AlterTopic(TOPIC_NAME, 500L, null), AdminResponse.TopicDescription.class);
    cluster.runFor(ofSeconds(30));

    frames.dropFrames(frame -> frame.hasEndpoint("read-clock") && frame.isAddressedTo(follower));
    follower.getMachine().findProcess().resume();
    cluster.runFor(ofSeconds(1));
    frames.stopDropping();
    frames.dropFrames(frame -> frame.hasEndpoint("learner-readiness"));
    cluster.transferLeadership(SOURCE, follower);
    client.appendBatches(3);
    cluster.runFor(ofSeconds(5));

    assertThat(findPartition(SOURCE).getStartOffset()).isEqualTo(client.getEndOffset());
    client = cluster.createTopic("later", 1).getFirst();
  }
}
