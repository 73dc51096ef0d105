package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.simulator.cluster.SimulatedNode;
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
  void viewStaysRecentWithoutAnyCatalogMember() {
    cluster.listVoters(CATALOG).forEach(node -> node.getMachine().crashProcess());

    for (int sampleIndex = 0; sampleIndex < 60; sampleIndex++) {
      cluster.runFor(ofMillis(100));
      assertThat(cluster.listVoters(SOURCE)).allMatch(ViewRecencyScenarioTest::isViewRecent);
    }
  }

  private static boolean isViewRecent(SimulatedNode node) {
    return node.findNode().getClusterView().isRecent();
  }
}
