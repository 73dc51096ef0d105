package io.flotilla.simulator.scenario;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node whose disk hangs keeps reporting, and blocks no operation for longer than a dead one. */
final class HungDiskOperationTest {
  private ScenarioCluster cluster;

  @Test
  void moveNamesHungVoterAndFinishesOnceItCanBeReplaced() {
    cluster = ScenarioCluster.createWithTopic(1, 3, 2);
    cluster.getClient(1).appendFillerBatches(20);
    int nodeId = cluster.waitForLeader(1).getNodeId() % 3 + 1;
    stallDisk(nodeId);
    cluster.runFor(ofSeconds(5));
    cluster.getClient(1).appendFillerBatches(20);

    long operationId =
        cluster.submitOperation(new OperationSpec.Move(List.of(TOPIC_NAME + ":1"), 1));
    cluster.runFor(ofSeconds(30));
    assertThat(cluster.getOperation(operationId).blockedReason())
        .contains("the disk of node %d hangs".formatted(nodeId));

    cluster.addNodes(1);
    cluster.waitForSuccess(operationId);
    assertThat(cluster.listVoterNodeIds(1)).doesNotContain(nodeId);
  }

  /** The voter's WAL works and it answers its leader, so only its reported stall shows the hang. */
  @Test
  void moveNamesVoterWhoseSegmentWritesHang() {
    cluster = ScenarioCluster.createWithTopic(1, 3, 2);
    int nodeId = cluster.waitForLeader(1).getNodeId() % 3 + 1;
    cluster.getNode(nodeId).getMachine().findProcess().getIoExecutors().stream()
        .filter(executor -> executor.getName().equals("segment-write"))
        .forEach(executor -> executor.setStalled(true));
    cluster.getClient(1).appendFillerBatches(4000);

    long operationId =
        cluster.submitOperation(new OperationSpec.Move(List.of(TOPIC_NAME + ":1"), 1));
    cluster.runFor(ofSeconds(40));

    assertThat(cluster.getOperation(operationId).blockedReason())
        .contains("the disk of node %d hangs".formatted(nodeId));
  }

  @Test
  void retirementSkipsHungSpare() {
    createClusterWithHungSpare(2);
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.RetireNodes(List.of(3))));
    assertThat(cluster.listVoterNodeIds(1)).containsExactlyInAnyOrder(1, 2, 5);
  }

  @Test
  void repairOfCatalogVoterSkipsHungSpare() {
    createClusterWithHungSpare(2);
    cluster.getNode(3).getMachine().crashProcess();
    waitForRepair(CATALOG_GROUP_ID, 3);
    assertThat(cluster.listVoterNodeIds(CATALOG_GROUP_ID)).containsExactlyInAnyOrder(1, 2, 5);
    cluster.waitUntil(() -> isVoterReplaced(1, 3));
  }

  /** A named learner is never abandoned, and each new controller restarts the dead timeout. */
  @Test
  void hungLearnerOfCatalogDoesNotBlockRepairOfOtherGroup() {
    cluster = ScenarioCluster.createWithTopic(1, 6, 2);
    cluster.addNodes(2);
    cluster.runFor(ofSeconds(3));
    stallDisk(7);
    List<Integer> catalogNodeIds = cluster.listVoterNodeIds(CATALOG_GROUP_ID);
    cluster.submitOperation(new OperationSpec.ReplaceNode(catalogNodeIds.getFirst(), 7));
    int groupId = cluster.findGroupWithoutCatalogMajority();
    int deadNodeId = cluster.listVoterNodeIds(groupId).getLast();
    assertThat(catalogNodeIds).doesNotContain(deadNodeId);

    cluster.getNode(deadNodeId).getMachine().crashProcess();
    waitForRepair(groupId, deadNodeId);
  }

  @Test
  void newGroupReplacesHungInitialVoter() {
    createClusterWithHungSpare(4);
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(2, List.of())));
    assertThat(cluster.getNode(7).getReplicaStatuses()).hasSize(1);
  }

  private void createClusterWithHungSpare(int spareCount) {
    cluster = ScenarioCluster.createWithTopic(1, 3, 1);
    cluster.addNodes(spareCount);
    cluster.runFor(ofSeconds(3));
    stallDisk(4);
  }

  private void waitForRepair(int groupId, int deadNodeId) {
    cluster.runFor(ofNanos(cluster.getTuning().catalog().deadTimeoutNanos()));
    cluster.waitUntil(() -> isVoterReplaced(groupId, deadNodeId));
  }

  private boolean isVoterReplaced(int groupId, int nodeId) {
    return cluster.findLeader(groupId) != null
        && !cluster.listVoterNodeIds(groupId).contains(nodeId);
  }

  private void stallDisk(int nodeId) {
    cluster.getNode(nodeId).getMachine().findProcess().setIoStalled(true);
  }
}
