package io.flotilla.simulator.scenario;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.runtime.ClusterSetting;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node without a link to the catalog's leader reports through another member, and stays up. */
final class CatalogLinkTest {
  @Test
  void growthCreatesReplicaOnNodeThatCatalogLeaderCannotReach() {
    ScenarioCluster cluster = ScenarioCluster.createWithTopic(1, 3, 1);
    cluster.addNodes(3);
    cluster.runFor(ofSeconds(3));
    cluster.setAdminNode(cluster.getNode(5));
    cutCatalogLink(cluster, 4);

    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(2, List.of())));

    cluster.waitUntil(() -> cluster.getNode(4).getReplicaStatuses().containsKey(2));
    assertThat(cluster.listVoterNodeIds(2)).containsExactlyInAnyOrder(4, 5, 6);
  }

  @Test
  void catalogLeaderTransfersLeadershipForUnreachableLearner() {
    ScenarioCluster cluster = ScenarioCluster.createWithTopic(1, 3, 1);
    cluster.addNodes(1);
    cluster.runFor(ofSeconds(3));
    var follower = cluster.listVoters(CATALOG_GROUP_ID).getLast();
    cluster.setAdminNode(follower);
    cutCatalogLink(cluster, 4);

    cluster.waitForSuccess(cluster.submitReplacement(follower, cluster.getNode(4)));
  }

  @Test
  void stoppedNodeInMaintenanceDoesNotDelayTransferForUnreachableLearner() {
    ScenarioCluster cluster = ScenarioCluster.createWithTopic(1, 6, 2);
    cluster.addNodes(1);
    cluster.runFor(ofSeconds(3));
    cluster.executeAdminRequest(
        new AdminRequest.SetSetting(ClusterSetting.DEAD_NODE_DELAY, 900_000L),
        AdminResponse.SettingList.class);
    cluster.executeAdminRequest(
        new AdminRequest.SetMaintenance(List.of(6), "", true), AdminResponse.Maintenance.class);
    cluster.getNode(6).getMachine().crashProcess();
    var follower = cluster.listVoters(CATALOG_GROUP_ID).getLast();
    cluster.setAdminNode(follower);
    cutCatalogLink(cluster, 7);

    cluster.waitForSuccess(cluster.submitReplacement(follower, cluster.getNode(7)));
  }

  private static void cutCatalogLink(ScenarioCluster cluster, int nodeId) {
    cluster
        .getNetwork()
        .partition(
            List.of(cluster.waitForLeader(CATALOG_GROUP_ID).getMachine().getAddress()),
            List.of(cluster.getNode(nodeId).getMachine().getAddress()));
    cluster.runFor(ofSeconds(6));
  }
}
