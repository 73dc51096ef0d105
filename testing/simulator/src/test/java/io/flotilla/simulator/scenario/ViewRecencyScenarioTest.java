package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node answers Metadata from its own view only while that view is recent. */
class ViewRecencyScenarioTest extends ScenarioBase {
  @Test
  void viewOfRestartedNodeIsRecentOnlyWithTheTopicsThatItMissed() {
    SimulatedNode node = cluster.listVoters(DESTINATION).getLast();
    node.getMachine().crashProcess();
    cluster.createTopic("missed", 1);

    cluster.startNode(node);
    cluster.waitUntil(() -> node.findNode() != null && isViewRecent(node));

    assertThat(node.findNode().getClusterView().getTopics()).containsKey("missed");
  }

  @Test
  void viewOfNodeThatIsCutOffIsNotRecent() {
    SimulatedNode node = cluster.listVoters(DESTINATION).getLast();

    cluster.isolateNode(node);
    cluster.runFor(ofSeconds(2));
    assertThat(isViewRecent(node)).isFalse();

    cluster.getNetwork().heal();
    cluster.runFor(ofSeconds(2));
    assertThat(isViewRecent(node)).isTrue();
  }

  @Test
  void extensionIsAnsweredOnlyWhenNodeThatMissedItHasNoRecentView() {
    SimulatedNode node = cluster.listVoters(DESTINATION).getLast();
    cluster.isolateNode(node);

    cluster.executeAdminRequest(
        new AdminRequest.ExtendTopic(ScenarioCluster.TOPIC_NAME, 4), AdminResponse.TopicList.class);

    assertThat(isViewRecent(node)).isFalse();
  }

  @Test
  void extensionIsAnsweredAsSoonAsAllNodesHaveIt() {
    CompletableFuture<AdminResponse> response = startExtension();

    cluster.runFor(ofMillis(1500));

    assertThat(response).isCompletedWithValueMatching(AdminResponse.TopicList.class::isInstance);
    assertThat(cluster.listNodes()).allMatch(node -> getPartitionCount(node) == 4);
  }

  @Test
  void extensionDoesNotWaitForNodesThatWereCutOffLongBefore() {
    List<SimulatedNode> nodes =
        List.of(cluster.waitForLeader(SOURCE), cluster.waitForLeader(DESTINATION));
    cutOffNodes(nodes);
    cluster.runFor(ofSeconds(6));
    CompletableFuture<AdminResponse> response = startExtension();

    cluster.runFor(ofMillis(1500));

    assertThat(response).isCompletedWithValueMatching(AdminResponse.TopicList.class::isInstance);
    assertThat(nodes)
        .allMatch(node -> node.findNode().getClusterView().getConnectivity().isolated());
    cluster.getNetwork().heal();
  }

  @Test
  void extensionWaitsForNodeThatWasCutOffJustBefore() {
    SimulatedNode node = cluster.listVoters(DESTINATION).getLast();
    cluster.runFor(ofSeconds(6));
    cluster.isolateNode(node);

    assertThat(cluster.waitForResult(startExtension())).isInstanceOf(AdminResponse.TopicList.class);

    assertThat(isViewRecent(node)).isFalse();
  }

  @Test
  void extensionIsNotAppliedWhileMajorityOfAnyGroupIsCutOff() {
    cutOffNodes(cluster.listVoters(DESTINATION).subList(0, 2));

    assertThat(cluster.waitForResult(startExtension())).isInstanceOf(AdminResponse.Failure.class);
    assertThat(cluster.listNodes()).allMatch(node -> getPartitionCount(node) == 3);

    cluster.getNetwork().heal();
    assertThat(cluster.waitForResult(startExtension())).isInstanceOf(AdminResponse.TopicList.class);
    assertThat(cluster.listNodes()).allMatch(node -> getPartitionCount(node) == 4);
  }

  @Test
  void extensionAndItsRetryAreNotAcknowledgedIfMajorityOfAnyGroupMissedIt() {
    SimulatedNode leader = cluster.waitForLeader(CATALOG);
    List<SimulatedNode> nodes = cluster.listVoters(DESTINATION).subList(0, 2);
    CompletableFuture<AdminResponse> response = startExtension();
    cluster.waitUntil(() -> getPartitionCount(leader) == 4);
    cutOffNodes(nodes);

    assertThat(cluster.waitForResult(response)).isInstanceOf(AdminResponse.Failure.class);
    assertThat(cluster.waitForResult(startExtension())).isInstanceOf(AdminResponse.Failure.class);
    assertThat(nodes).allMatch(node -> getPartitionCount(node) == 3);

    cluster.getNetwork().heal();
    assertThat(cluster.waitForResult(startExtension())).isInstanceOf(AdminResponse.TopicList.class);
  }

  @Test
  void extensionIsAnsweredOnlyWhenPairThatMissedItIsIsolated() {
    List<SimulatedNode> nodes =
        List.of(cluster.waitForLeader(SOURCE), cluster.waitForLeader(DESTINATION));
    cutOffNodes(nodes);

    assertThat(cluster.waitForResult(startExtension())).isInstanceOf(AdminResponse.TopicList.class);

    assertThat(nodes)
        .allMatch(node -> node.findNode().getClusterView().getConnectivity().isolated());
    cluster.getNetwork().heal();
  }

  @Test
  void viewStaysRecentWithoutAnyCatalogMember() {
    cluster.listVoters(CATALOG).forEach(node -> node.getMachine().crashProcess());

    for (int sampleIndex = 0; sampleIndex < 60; sampleIndex++) {
      cluster.runFor(ofMillis(100));
      assertThat(cluster.listVoters(SOURCE)).allMatch(ViewRecencyScenarioTest::isViewRecent);
    }
  }

  private void cutOffNodes(List<SimulatedNode> nodes) {
    Map<Boolean, List<String>> addressesBySide =
        cluster.listNodes().stream()
            .collect(
                partitioningBy(
                    nodes::contains, mapping(node -> node.getMachine().getAddress(), toList())));
    cluster.getNetwork().partition(addressesBySide.get(true), addressesBySide.get(false));
  }

  private CompletableFuture<AdminResponse> startExtension() {
    CompletableFuture<AdminResponse> response = new CompletableFuture<>();
    var request = new AdminRequest.ExtendTopic(ScenarioCluster.TOPIC_NAME, 4);
    cluster.getNode(1).findNode().getAdminClient().execute(request, response::complete);
    return response;
  }

  private static int getPartitionCount(SimulatedNode node) {
    var topics = node.findNode().getClusterView().getTopics();
    return topics.get(ScenarioCluster.TOPIC_NAME).partitionIds().length;
  }

  private static boolean isViewRecent(SimulatedNode node) {
    return node.findNode().getClusterView().isRecent();
  }
}
