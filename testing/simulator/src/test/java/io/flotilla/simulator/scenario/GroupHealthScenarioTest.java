package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.Connectivity;
import io.flotilla.common.log.GroupHealth;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The group health from which each node answers Metadata. */
class GroupHealthScenarioTest extends ScenarioBase {
  private static final Duration MAX_DELAY = ofSeconds(8);
  private static final GroupHealth LEADERLESS = new GroupHealth(true, List.of(), List.of());

  @Test
  void stoppedFollowerIsOutOfSyncAlsoWithoutCatalogQuorum() {
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    List<Integer> nodeIds = List.of(follower.getNodeId());
    stopNodes(cluster.listVoters(CATALOG).subList(0, 2));

    stopNodes(List.of(follower));
    assertAllNodesReach(new GroupHealth(false, nodeIds, nodeIds));

    cluster.startNode(follower);
    assertAllNodesReach(GroupHealth.HEALTHY);
  }

  /** Index 0 is the leader. */
  @ParameterizedTest
  @CsvSource({"0, 2", "1, 3", "0, 3"})
  void groupWithoutQuorumIsLeaderlessUntilItsElection(int fromIndex, int toIndex) {
    List<SimulatedNode> stoppedNodes = cluster.listVoters(SOURCE).subList(fromIndex, toIndex);

    stopNodes(stoppedNodes);
    assertAllNodesReach(LEADERLESS);

    stoppedNodes.forEach(cluster::startNode);
    cluster.waitForLeader(SOURCE);
    cluster.runFor(ofMillis(100));
    assertThat(listHealthOfAllNodes()).noneMatch(GroupHealth::leaderless);
  }

  @Test
  void nodeThatIsCutOffKeepsLeadersOfOtherGroups() {
    cluster.isolateNode(cluster.listVoters(CATALOG).getLast());
    cluster.isolateNode(cluster.listVoters(DESTINATION).getLast());

    assertGroupStaysHealthy();
  }

  @Test
  void restartOfAllRelaysHidesNoLeader() {
    List<SimulatedNode> relays = cluster.listVoters(CATALOG);

    stopNodes(relays);
    assertGroupStaysHealthy();
    relays.forEach(cluster::startNode);
    assertGroupStaysHealthy();
  }

  @Test
  void formerLeaderThatIsCutOffIsIsolatedAndOffline() {
    SimulatedNode leader = cluster.listVoters(SOURCE).getFirst();
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    cluster.isolateNode(leader);
    cluster.runFor(MAX_DELAY);

    assertThat(getConnectivity(leader)).isEqualTo(new Connectivity(true, Set.of()));
    assertThat(getConnectivity(follower))
        .isEqualTo(new Connectivity(false, Set.of(leader.getNodeId())));
  }

  @Test
  void restartedNodeIsOnlineAndCatalogOutageIsolatesNoServingNode() {
    SimulatedNode leader = cluster.listVoters(SOURCE).getFirst();
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    stopNodes(List.of(follower));
    cluster.runFor(MAX_DELAY);
    cluster.startNode(follower);
    cluster.runFor(MAX_DELAY);
    assertThat(getConnectivity(leader)).isEqualTo(Connectivity.COMPLETE);

    stopNodes(cluster.listVoters(CATALOG));
    cluster.runFor(MAX_DELAY);
    assertThat(getConnectivity(follower)).isEqualTo(Connectivity.COMPLETE);
  }

  @Test
  void accessPolicyExpiresOnlyWhileNodeHearsNoOtherNode() {
    SimulatedNode cutOffNode = cluster.listVoters(SOURCE).getLast();
    // The remaining voter of the destination has no leader, but hears the voters of the source.
    stopNodes(cluster.listVoters(DESTINATION).subList(0, 2));
    stopNodes(cluster.listVoters(CATALOG));
    cluster.runFor(MAX_DELAY);
    cluster.isolateNode(cutOffNode);

    cluster.runFor(ofSeconds(25));
    assertThat(listNodesWithExpiredPolicy()).isEmpty();
    cluster.runFor(ofSeconds(15));
    assertThat(listNodesWithExpiredPolicy()).containsExactly(cutOffNode);
    cluster.getNetwork().heal();
    cluster.runFor(MAX_DELAY);
    assertThat(listNodesWithExpiredPolicy()).isEmpty();
  }

  private List<SimulatedNode> listNodesWithExpiredPolicy() {
    return cluster.listNodes().stream()
        .filter(node -> node.findNode() != null && getConnectivity(node).accessPolicyExpired())
        .toList();
  }

  private static Connectivity getConnectivity(SimulatedNode node) {
    return node.findNode().getClusterView().getConnectivity();
  }

  private static void stopNodes(List<SimulatedNode> nodes) {
    nodes.forEach(node -> node.getMachine().crashProcess());
  }

  private void assertGroupStaysHealthy() {
    for (int sampleIndex = 0; sampleIndex < 60; sampleIndex++) {
      cluster.runFor(ofMillis(250));
      assertThat(listHealthOfAllNodes()).containsOnly(GroupHealth.HEALTHY);
    }
  }

  private void assertAllNodesReach(GroupHealth expected) {
    cluster.runFor(MAX_DELAY);
    assertThat(listHealthOfAllNodes()).containsOnly(expected);
  }

  private List<GroupHealth> listHealthOfAllNodes() {
    return cluster.listNodes().stream()
        .flatMap(node -> Stream.ofNullable(node.findNode()))
        .map(node -> node.getClusterView().getGroupHealth(SOURCE))
        .toList();
  }
}
