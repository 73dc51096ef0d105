package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recreated topic starts above the leader epochs of the deleted one, so its consumers rewind. */
final class RecreatedTopicScenarioTest extends RecoveryScenarioBase {
  private int deletedLeaderEpoch;

  @Test
  void leaderEpochsRiseAcrossRestartOfAllNodes() {
    createAndDeleteTopic();
    assertEpochsRiseAfterRestart();
  }

  @Test
  void leaderEpochsRiseAcrossRecoveryOfCatalogThatLostTheDeletion() {
    cluster.runFor(ofSeconds(1));
    loseMajorityAfter(cluster.listVoters(CATALOG), this::createAndDeleteTopic);
    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofSeconds(4));
    recoverGroups(1);
    resumePartitions();
    waitForVoters(CATALOG);
    assertEpochsRiseAfterRestart();
  }

  private void createAndDeleteTopic() {
    cluster.listVoters(SOURCE).reversed().forEach(node -> cluster.transferLeadership(SOURCE, node));
    client.appendBatches(1);
    deletedLeaderEpoch = getLeaderEpoch(client);
    cluster.executeAdminRequest(
        new AdminRequest.DeleteTopic(TOPIC_NAME, null), AdminResponse.TopicDeleted.class);
  }

  private void assertEpochsRiseAfterRestart() {
    cluster.runFor(CHECKPOINT_DURATION);
    cluster.restartAfterPowerLoss(
        cluster.listNodes().stream().filter(node -> node.findNode() != null).toList());
    cluster.runFor(ofSeconds(5));
    cluster.executeAdminRequest(
        new AdminRequest.CreateTopics("recreation", List.of(TOPIC_NAME), 3),
        AdminResponse.TopicList.class);
    cluster.runFor(ofSeconds(1));
    for (int partitionId :
        cluster
            .waitForLeader(SOURCE)
            .findNode()
            .getClusterView()
            .getTopics()
            .get(TOPIC_NAME)
            .partitionIds()) {
      client = new ScenarioClient(cluster, partitionId);
      client.appendBatches(1);
      assertThat(getLeaderEpoch(client)).isGreaterThan(deletedLeaderEpoch);
    }
  }

  private static int getLeaderEpoch(ScenarioClient target) {
    return target
        .findLeader()
        .findNode()
        .getClusterView()
        .findRoute(target.getPartitionId())
        .leaderEpoch();
  }
}
