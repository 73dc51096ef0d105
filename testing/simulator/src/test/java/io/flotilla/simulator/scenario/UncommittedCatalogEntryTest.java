package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.Topic;
import io.flotilla.node.replica.Replica;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The surviving replica of the catalog has entries that the lost members have overwritten. */
final class UncommittedCatalogEntryTest extends RecoveryScenarioBase {
  /** Shares its nodes with the catalog. */
  private static final int COLOCATED_GROUP_ID = 1;

  private List<SimulatedNode> voters;

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void keepsTopicWhosePartitionIdsAnUncommittedEntryHasIssued(int laterTopicCount) {
    failLeaderDuring(new AdminRequest.CreateTopics("draft", List.of("draft"), 3));
    ScenarioClient payments = selectClients(createTopic("payments"), SOURCE).getFirst();
    payments.appendBatches(5);
    for (int i = 0; i < laterTopicCount; i++) {
      createTopic("later-" + i);
    }

    recoverFromFormerLeader();

    assertThat(voters.getFirst().findNode().getClusterView().getTopics())
        .containsKey("payments")
        .doesNotContainKey("draft");
    payments.assertCompleteLog(payments::findLeader);
  }

  @Test
  void ignoresUncommittedRetentionLimit() {
    failLeaderDuring(new AdminRequest.AlterTopic(TOPIC_NAME, null, 1L));
    client.appendBytes(3L * cluster.getTuning().segmentBytes());

    recoverFromFormerLeader();
  }

  private List<ScenarioClient> createTopic(String name) {
    cluster.executeAdminRequest(
        new AdminRequest.CreateTopics(name, List.of(name), 3), AdminResponse.TopicList.class);
    cluster.runFor(ofMillis(500));
    Topic topic = voters.getLast().findNode().getClusterView().getTopics().get(name);
    return Arrays.stream(topic.partitionIds())
        .mapToObj(partitionId -> new ScenarioClient(cluster, partitionId))
        .toList();
  }

  /** The leader stores the entry of {@code request}, and no follower gets it. */
  private void failLeaderDuring(AdminRequest request) {
    cluster.runFor(ofSeconds(1));
    voters = cluster.listVoters(CATALOG);
    SimulatedNode leader = voters.getFirst();
    Replica replica = ScenarioCluster.findReplica(leader, CATALOG);
    long lastIndex = replica.getStatus().lastIndex();
    frames.dropFrames(
        frame ->
            frame.senderAddress().equals(leader.getMachine().getAddress())
                && replica.getStatus().lastIndex() > lastIndex);
    leader
        .getMachine()
        .findProcess()
        .execute(() -> leader.findNode().getAdminClient().execute(request, _ -> {}));
    cluster.waitUntil(() -> replica.getStatus().lastIndex() > lastIndex);
    cluster.runFor(ofMillis(100));
    crashNodes(List.of(leader));
    frames.stopDropping();
    cluster.runFor(ofSeconds(3));
  }

  private void recoverFromFormerLeader() {
    crashNodes(voters.subList(1, 3));
    cluster.startNode(voters.getFirst());
    cluster.runFor(ofSeconds(3));
    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofSeconds(4));
    recoverGroups(COLOCATED_GROUP_ID);
    resumePartitions();
    cluster.runFor(ofSeconds(10));
  }
}
