package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.Retention;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * All nodes are restored, except one that has joined after the backups and has a later topology.
 */
final class RestoreBesideLaterNodeTest extends RecoveryScenarioBase {
  @Test
  void keepsTopicThatWasDeletedAfterBackups() {
    restoreAfter(this::deleteTopic);

    assertThat(listTopicNames()).containsExactly(TOPIC_NAME);
  }

  @Test
  void renamesTopicThatWasRecreatedAfterBackups() {
    restoreAfter(
        () -> {
          deleteTopic();
          cluster.createTopic(TOPIC_NAME, 1);
        });

    assertThat(listTopicNames()).containsExactly(TOPIC_NAME, TOPIC_NAME + ".lost-0");
  }

  @Test
  void keepsRetentionThatWasShortenedAfterBackups() {
    restoreAfter(() -> cluster.setRetentionBytes(TOPIC_NAME, 1L << 30));

    assertThat(
            cluster
                .executeAdminRequest(
                    new AdminRequest.DescribeTopic(TOPIC_NAME),
                    AdminResponse.TopicDescription.class)
                .retentionBytes())
        .isEqualTo(Retention.UNLIMITED);
  }

  @Test
  void keepsGroupThatWasDeletedAfterBackups() {
    movePartition(DESTINATION);

    restoreAfter(
        () -> {
          movePartition(SOURCE);
          cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(1, List.of())));
          cluster.runFor(ofSeconds(3));
          assertThat(cluster.findLeader(DESTINATION)).isNull();
        });

    assertThat(findPartition(DESTINATION)).isNotNull();
  }

  @Test
  void keepsDeletedGroupWhoseNodesAreRestoredAfterCatalog() {
    movePartition(DESTINATION);
    cluster.runFor(ofSeconds(1));
    List<SimulatedNode> nodes = cluster.listNodes();
    List<SimulatedNode> delayedNodes = cluster.listVoters(DESTINATION);
    List<SimulatedDisk> backups = copyDataDisks(nodes);
    cluster.addNodes(1);
    cluster.waitForSuccess(
        cluster.submitOperation(
            new OperationSpec.Resize(
                1, delayedNodes.stream().map(SimulatedNode::getNodeId).toList())));
    cluster.runFor(ofSeconds(3));
    restoreDataDisks(nodes, backups);
    nodes.forEach(node -> node.getMachine().getStateDisk().erase());

    cluster.listNodes().stream()
        .filter(node -> !delayedNodes.contains(node))
        .forEach(cluster::startNode);
    cluster.runFor(ofSeconds(20));
    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
    delayedNodes.forEach(cluster::startNode);
    cluster.runFor(ofSeconds(3));
    // The backups of a group without later writes match their volatile markers.
    recoverGroups(
        IntStream.of(1, SOURCE, DESTINATION)
            .filter(groupId -> cluster.findLeader(groupId) == null)
            .toArray());
    resumePartitions();

    assertThat(findPartition(DESTINATION)).isNotNull();
  }

  private static List<SimulatedDisk> copyDataDisks(List<SimulatedNode> nodes) {
    return nodes.stream().map(node -> node.getMachine().getDataDisk().copy()).toList();
  }

  private void restoreDataDisks(List<SimulatedNode> nodes, List<SimulatedDisk> backups) {
    crashNodes(cluster.listNodes());
    for (int i = 0; i < nodes.size(); i++) {
      nodes.get(i).getMachine().getDataDisk().restoreFrom(backups.get(i));
    }
  }

  private void restoreAfter(Runnable laterSteps) {
    cluster.runFor(ofSeconds(1));
    List<SimulatedNode> nodes = cluster.listNodes();
    List<SimulatedDisk> backups = copyDataDisks(nodes);
    cluster.addNodes(1);
    laterSteps.run();
    // The next start moves each state directory ahead of its backup.
    cluster.restartAfterPowerLoss(nodes);
    cluster.runFor(ofSeconds(3));
    restoreDataDisks(nodes, backups);
    cluster.listNodes().forEach(cluster::startNode);
    cluster.runFor(ofSeconds(5));
    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofSeconds(3));
    recoverGroups(1, SOURCE, DESTINATION);
    resumePartitions();
  }

  private void deleteTopic() {
    cluster.executeAdminRequest(
        new AdminRequest.DeleteTopic(TOPIC_NAME, null), AdminResponse.TopicDeleted.class);
  }

  private List<String> listTopicNames() {
    return cluster
        .executeAdminRequest(new AdminRequest.ListTopics(), AdminResponse.TopicList.class)
        .topics()
        .stream()
        .map(AdminResponse.TopicSummary::name)
        .toList();
  }
}
