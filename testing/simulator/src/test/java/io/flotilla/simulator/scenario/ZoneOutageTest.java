package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.raft.Member;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Node N is in zone N modulo 3. Zone 0 fails. */
@ParameterizedClass
@ValueSource(longs = {1, 2})
final class ZoneOutageTest {
  private static final int ZONE_COUNT = 3;

  /** Exceeds the longest time for which an operation waits for a single node. */
  private static final Duration OUTAGE_DURATION = ofSeconds(70);

  /** The longest time for which nodes must have run before the zone spread is repaired. */
  private static final Duration MIN_UPTIME = ofSeconds(60);

  @Parameter long seed;
  private ScenarioCluster cluster;
  private List<ScenarioClient> clients;

  @BeforeEach
  void createCluster() {
    cluster = new ScenarioCluster(seed);
    addNodes(3);
    cluster.executeAdminRequest(new AdminRequest.Init(1, 3, 3), AdminResponse.Initialized.class);
    clients = cluster.createTopic("events", 2);
    clients.forEach(client -> client.appendBytes(300_000));
    setSetting(ClusterSetting.DEAD_NODE_DELAY, 900_000L);
  }

  @AfterEach
  void assertCompleteLogs() {
    clients.forEach(client -> client.assertCompleteLog(client::findLeader));
  }

  @Test
  void outageDuringGrowthReplacesNoVoter() {
    long operationId = startSlowGrowth();
    List<Member> voters = cluster.listVoterMembers(2);

    stopZone();
    assertThat(cluster.getOperation(operationId).blockedReason()).contains("are down");
    startZone();

    cluster.waitForSuccess(operationId);
    assertThat(cluster.listVoterMembers(2)).isEqualTo(voters);
  }

  @Test
  void queuedGrowthOutlastsOutage() {
    long firstId = startSlowGrowth();
    long secondId = cluster.submitOperation(new OperationSpec.Resize(3, List.of()));

    stopZone();
    cluster.cancelOperation(firstId);
    cluster.runFor(OUTAGE_DURATION);
    startZone();

    cluster.waitForSuccess(secondId);
    assertThat(hasZoneSpread(3)).isTrue();
  }

  /** Only node 3 has voters in the zone, so the controller sees no outage. */
  @Test
  void replacementWaitsForZoneOfItsSuccessor() {
    addNodes(3);
    setSetting(ClusterSetting.MAX_TRANSFER_RATE, 1024L);
    long operationId = cluster.submitOperation(new OperationSpec.ReplaceNode(3, 6));
    cluster.runFor(ofSeconds(2));

    stopZone();
    assertThat(cluster.listVoterNodeIds(1)).containsExactlyInAnyOrder(1, 2, 3);
    startZone();

    cluster.waitForSuccess(operationId);
    assertThat(cluster.listVoterNodeIds(1)).containsExactlyInAnyOrder(1, 2, 6);
  }

  @Test
  void retirementOfLostZoneUnblocksGrowthAndNewZoneRestoresSpread() {
    long operationId = startSlowGrowth();
    stopZone();
    setSetting(ClusterSetting.MAX_TRANSFER_RATE, null);

    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.RetireNodes(List.of(3, 6))));
    cluster.waitForSuccess(operationId);
    assertThat(hasZoneSpread(2)).isFalse();

    addNodes(3);
    cluster.runFor(MIN_UPTIME);
    cluster.waitUntil(() -> cluster.isFullyReplicated() && hasZoneSpread(2));
  }

  @Test
  void deadNodeIsReplacedInAnotherZoneUntilItReturns() {
    addNodes(1);
    setSetting(ClusterSetting.DEAD_NODE_DELAY, 30_000L);

    stopZone();
    assertThat(cluster.listVoterNodeIds(1)).containsExactlyInAnyOrder(1, 2, 4);
    startZone();

    cluster.runFor(MIN_UPTIME);
    cluster.waitUntil(() -> cluster.isFullyReplicated() && hasZoneSpread(1));
    List<Member> voters = cluster.listVoterMembers(1);
    cluster.runFor(OUTAGE_DURATION);
    assertThat(cluster.listVoterMembers(1)).isEqualTo(voters);
  }

  private long startSlowGrowth() {
    addNodes(3);
    setSetting(ClusterSetting.MAX_TRANSFER_RATE, 1024L);
    long operationId = cluster.submitOperation(new OperationSpec.Resize(2, List.of()));
    cluster.waitForLeader(2);
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.getOperation(operationId).state()).isEqualTo(OperationState.RUNNING);
    return operationId;
  }

  private void addNodes(int count) {
    for (SimulatedNode node : cluster.addNodes(count)) {
      node.setZone("z" + node.getNodeId() % ZONE_COUNT);
      node.getMachine().crashProcess();
      cluster.startNode(node);
    }
    cluster.runFor(ofSeconds(5));
  }

  private void stopZone() {
    listZoneNodes().forEach(node -> node.getMachine().losePower());
    cluster.runFor(OUTAGE_DURATION);
    clients.forEach(client -> client.appendBatches(3));
  }

  private void startZone() {
    for (SimulatedNode node : listZoneNodes()) {
      cluster.startNode(node);
      cluster.runFor(ofSeconds(1));
    }
    setSetting(ClusterSetting.MAX_TRANSFER_RATE, null);
  }

  private List<SimulatedNode> listZoneNodes() {
    return cluster.listNodes().stream().filter(node -> node.getNodeId() % ZONE_COUNT == 0).toList();
  }

  private boolean hasZoneSpread(int lastGroupId) {
    return IntStream.rangeClosed(0, lastGroupId)
        .mapToObj(cluster::listVoterNodeIds)
        .map(nodeIds -> nodeIds.stream().map(nodeId -> nodeId % ZONE_COUNT).sorted().toList())
        .allMatch(List.of(0, 1, 2)::equals);
  }

  private void setSetting(ClusterSetting key, Long value) {
    cluster.executeAdminRequest(
        new AdminRequest.SetSetting(key, value), AdminResponse.SettingList.class);
  }
}
