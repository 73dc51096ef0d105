package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioBase.CATALOG;
import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** As {@link DivergenceScenarioTest}, for a majority of the catalog. */
final class CatalogDivergenceScenarioTest {
  @ParameterizedTest(name = "seed={0} restarted={1} lostTopicCount={2}")
  @CsvSource({"1, false, 1", "2, true, 1", "3, false, 10", "4, true, 10"})
  void divergedReplicaIsExportedAndItsNodeServesTheCurrentTopics(
      long seed, boolean restarted, int lostTopicCount) {
    ScenarioCluster cluster = ScenarioCluster.createWithTopic(seed, 3, 1);
    cluster.runFor(ofSeconds(3));
    List<SimulatedNode> voters = cluster.listVoters(CATALOG);
    SimulatedNode intactNode = voters.getFirst();
    List<SimulatedNode> restoredNodes = voters.subList(1, 3);
    var snapshots = new MemorySnapshots(restoredNodes);
    List<String> expectedNames = new ArrayList<>(List.of(TOPIC_NAME, "later"));
    for (int index = 0; index < lostTopicCount; index++) {
      expectedNames.add("lost-" + index);
      cluster.createTopic("lost-" + index, 1).getFirst().appendBatches(2);
    }
    cluster.runFor(ofSeconds(1));
    cluster.isolateNode(intactNode);
    snapshots.restoreNodes(cluster);
    cluster.setAdminNode(restoredNodes.getFirst());
    cluster.runFor(ofSeconds(10));
    if (restarted) {
      cluster.restartAfterPowerLoss(List.of(intactNode));
    }
    cluster.getNetwork().heal();
    cluster.runFor(CHECKPOINT_DURATION);
    assertThat(cluster.findLeader(CATALOG)).isNull();
    AdminResponse.RecoveryPlan plan =
        cluster.executeAdminRequest(
            new AdminRequest.RecoverGroup(CATALOG, true, true), AdminResponse.RecoveryPlan.class);
    cluster.executeAdminRequest(
        new AdminRequest.RecoverGroup(CATALOG, true, false, null, null, plan.lostNodes()),
        AdminResponse.RecoveryPlan.class);
    cluster.runFor(CHECKPOINT_DURATION);

    assertThat(
            cluster
                .executeAdminRequest(
                    new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
                .problems())
        .anySatisfy(
            problem -> {
              assertThat(problem.kind()).isEqualTo(AdminResponse.ProblemKind.REPLICA_DIVERGED);
              assertThat(problem.cause()).contains("diverged/group-0-replica-");
            });
    cluster.waitForFullReplication();
    cluster.transferLeadership(CATALOG, intactNode);
    cluster.createTopic("later", 1).getFirst().appendBatches(1);
    cluster.runFor(ofSeconds(3));
    for (SimulatedNode node : voters) {
      assertThat(node.findNode().getClusterView().getTopics())
          .as("nodeId=%d", node.getNodeId())
          .containsOnlyKeys(expectedNames);
    }
  }
}
