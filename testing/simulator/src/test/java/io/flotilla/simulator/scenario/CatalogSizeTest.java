package io.flotilla.simulator.scenario;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogSizeTest {
  private final ScenarioCluster cluster = new ScenarioCluster(1);

  @BeforeEach
  void createLargeCluster() {
    cluster.initializeNodes(3, 1);
    cluster.addNodes(26);
    for (SimulatedNode node : cluster.listNodes()) {
      node.setZone("zone" + node.getNodeId() % 3);
      node.getMachine().crashProcess();
      cluster.startNode(node);
    }
    cluster.waitForFullReplication();
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.listVoterNodeIds(CATALOG_GROUP_ID)).hasSize(3);
    cluster.transferLeadership(1, cluster.waitForLeader(CATALOG_GROUP_ID));
    SimulatedNode last = cluster.startNewNodes(1).getFirst();
    last.setZone("zone0");
    last.getMachine().crashProcess();
    cluster.startNode(last);
    waitForCatalogVoterCount(5);
  }

  @Test
  void catalogOfLargeClusterSurvivesLossOfZone() {
    List<Integer> voterIds = cluster.listVoterNodeIds(CATALOG_GROUP_ID);
    int zone = voterIds.getLast() % 3;
    List<Integer> failedIds = voterIds.stream().filter(id -> id % 3 == zone).toList();
    assertThat(failedIds).hasSize(2);

    failedIds.forEach(nodeId -> cluster.getNode(nodeId).getMachine().losePower());

    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.RetireNodes(List.of(29))));
  }

  @Test
  void catalogLeaderHandsOverItsDataGroup() {
    cluster.runFor(ofSeconds(20));

    assertThat(cluster.waitForLeader(1)).isNotEqualTo(cluster.waitForLeader(CATALOG_GROUP_ID));
  }

  @Test
  void catalogShrinksOnlyWithSmallCluster() {
    retireNodes(22, 30);
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.listVoterNodeIds(CATALOG_GROUP_ID)).hasSize(5);

    retireNodes(6, 21);
    waitForCatalogVoterCount(3);
    retireNodes(4, 5);

    assertThat(cluster.listVoterNodeIds(CATALOG_GROUP_ID)).containsExactlyInAnyOrder(1, 2, 3);
  }

  private void retireNodes(int firstId, int lastId) {
    List<Integer> nodeIds = IntStream.rangeClosed(firstId, lastId).boxed().toList();
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.RetireNodes(nodeIds)));
  }

  private void waitForCatalogVoterCount(int voterCount) {
    for (int second = 0; second < 60 && !hasCatalogVoterCount(voterCount); second++) {
      cluster.runFor(ofSeconds(1));
    }
    assertThat(cluster.getConfiguration(CATALOG_GROUP_ID).voters()).hasSize(voterCount);
  }

  private boolean hasCatalogVoterCount(int voterCount) {
    var configuration = cluster.getConfiguration(CATALOG_GROUP_ID);
    return configuration.voters().size() == voterCount
        && configuration.listMembers().size() == voterCount;
  }
}
