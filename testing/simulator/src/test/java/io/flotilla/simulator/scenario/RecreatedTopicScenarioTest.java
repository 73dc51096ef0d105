package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recreated topic starts above the leader epochs and the offsets of the deleted one. */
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

  @Test
  void offsetsRiseAcrossRestartsAndRepeatedDeletions() {
    client.appendBatches(3);
    long endOffset = client.getEndOffset();

    for (int partitionCount : List.of(1, 3, 2)) {
      cluster.executeAdminRequest(
          new AdminRequest.DeleteTopic(TOPIC_NAME, describeTopic(TOPIC_NAME).topicId()),
          AdminResponse.TopicDeleted.class);
      cluster.runFor(CHECKPOINT_DURATION);
      cluster.restartAfterPowerLoss(cluster.listNodes());
      cluster.waitForFullReplication();
      createTopic(TOPIC_NAME, partitionCount);

      assertThat(describeTopic(TOPIC_NAME).partitions())
          .hasSize(partitionCount)
          .allSatisfy(
              partition ->
                  assertThat(List.of(partition.startOffset(), partition.endOffset()))
                      .containsExactly(0L, endOffset));
    }
    createTopic("other", 1);
    assertThat(describeTopic("other").partitions().getFirst().endOffset()).isZero();
    Topic topic =
        cluster.waitForLeader(CATALOG).findNode().getClusterView().getTopics().get(TOPIC_NAME);
    client = new ScenarioClient(cluster, topic.partitionIds()[0]);
    client.forgetBatchesFrom(endOffset);
  }

  @Test
  void leadingGapOfCompactedTopicDoesNotExpire() {
    createAndDeleteTopic();
    cluster.executeAdminRequest(
        new AdminRequest.CreateTopics(
            "recreation",
            List.of(TOPIC_NAME),
            /* partitionCount= */ 1,
            /* retentionMs= */ 5_000,
            Retention.UNLIMITED,
            Map.of("cleanup.policy", "compact,delete")),
        AdminResponse.TopicList.class);

    cluster.runFor(ofSeconds(60));

    var description = describeTopic(TOPIC_NAME).partitions().getFirst();
    assertThat(description.endOffset()).isPositive();
    assertThat(description.startOffset()).isZero();
    Topic topic =
        cluster.waitForLeader(CATALOG).findNode().getClusterView().getTopics().get(TOPIC_NAME);
    client = new ScenarioClient(cluster, topic.partitionIds()[0]);
    client.forgetBatchesFrom(description.endOffset());
  }

  /** The deletion reaches the restarted group before the fence. A survivor has a shorter log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offsetsRiseAfterDeletionThatPrecedesReconciliation(boolean hasSurvivor) {
    cluster.setAdminNode(cluster.waitForLeader(CATALOG));
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    loseMajorityAfter(voters, () -> client.appendBatches(5));
    if (!hasSurvivor) {
      crashNodes(List.of(voters.getLast()));
    }
    long endOffset = client.getEndOffset();
    frames.dropFrames(frame -> frame.findGroupRequest() instanceof GroupRequest.Reconcile);
    CompletableFuture<AdminResponse> deletion =
        cluster.sendAdminRequest(new AdminRequest.DeleteTopic(TOPIC_NAME, null));
    cluster.runFor(ofSeconds(1));
    requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class);
    cluster.waitForLeader(SOURCE);
    cluster.runFor(ofSeconds(5));
    frames.stopDropping();
    recoverGroups();
    cluster.waitForResult(deletion);

    createTopic(TOPIC_NAME, 1);

    long firstOffset = describeTopic(TOPIC_NAME).partitions().getFirst().endOffset();
    assertThat(firstOffset).isGreaterThanOrEqualTo(endOffset);
    cluster.runFor(ofSeconds(1));
    Topic topic =
        cluster.waitForLeader(CATALOG).findNode().getClusterView().getTopics().get(TOPIC_NAME);
    client = new ScenarioClient(cluster, topic.partitionIds()[0]);
    client.forgetBatchesFrom(firstOffset);
  }

  /** A recovered catalog can name a former owner, which has not received the fence yet. */
  @Test
  void formerOwnerReportsResumeOffsetOfRequestedFence() {
    int partitionId = client.getPartitionId();
    int fenceEpoch = ResumeOffsets.EPOCHS_PER_RECOVERY;
    movePartition(DESTINATION);

    GroupResponse response =
        cluster.callNode(
            cluster.waitForLeader(SOURCE),
            ControlEndpoints.GROUP,
            new GroupRequest.DeletePartitions(
                SOURCE, new int[] {partitionId}, /* generation= */ 0, fenceEpoch));

    assertThat(((GroupResponse.Deleted) response).endOffsetsById())
        .containsEntry(
            partitionId, ResumeOffsets.getResumeOffset(fenceEpoch, /* knownEndOffset= */ 0));
  }

  private void createTopic(String name, int partitionCount) {
    cluster.executeAdminRequest(
        new AdminRequest.CreateTopics(name + partitionCount, List.of(name), partitionCount),
        AdminResponse.TopicList.class);
  }

  private AdminResponse.TopicDescription describeTopic(String name) {
    return cluster.executeAdminRequest(
        new AdminRequest.DescribeTopic(name), AdminResponse.TopicDescription.class);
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
    long firstOffset = describeTopic(TOPIC_NAME).partitions().getFirst().endOffset();
    for (int partitionId :
        cluster
            .waitForLeader(SOURCE)
            .findNode()
            .getClusterView()
            .getTopics()
            .get(TOPIC_NAME)
            .partitionIds()) {
      client = new ScenarioClient(cluster, partitionId);
      client.forgetBatchesFrom(firstOffset);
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
