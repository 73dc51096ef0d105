package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.simulated.Latency;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each change of a leader migrates all clients, so a degraded node causes only useful ones. */
class DegradedLeaderScenarioTest {
  private static final Latency FAST_DISK = new Latency(20_000, 500_000);
  private static final Latency SLOW_DISK = new Latency(30_000_000, 40_000_000);
  private static final int GROUP_ID = 1;

  private ScenarioCluster cluster;
  private ScenarioClient client;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void degradedLeaderStaysUntilItIsSlowAgain(long seed) {
    startCluster(seed, 1);
    SimulatedNode degraded = listFollowers().getFirst();
    degradeNode(degraded);
    setDiskLatency(degraded, FAST_DISK);
    cluster.runFor(ofSeconds(2));
    long electionCount = cluster.getEventCount("Leading");

    cluster.transferLeadership(GROUP_ID, degraded);
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.getEventCount("Leading")).isEqualTo(electionCount + 1);

    setDiskLatency(degraded, SLOW_DISK);
    cluster.runFor(ofSeconds(2));
    assertThat(cluster.waitForLeader(GROUP_ID)).isNotEqualTo(degraded);
  }

  @ParameterizedTest(name = "slowIndex={0}")
  @ValueSource(ints = {0, 1})
  void successorThatIsSlowWithoutMarkGetsNoLeadership(int slowIndex) {
    startCluster(1, 1);
    SimulatedNode leader = cluster.waitForLeader(GROUP_ID);
    List<SimulatedNode> followers = listFollowers();
    setDiskLatency(leader, SLOW_DISK);
    cluster.runFor(ofSeconds(2));
    setDiskLatency(followers.get(slowIndex), SLOW_DISK);

    cluster.waitUntil(() -> !leader.equals(cluster.findLeader(GROUP_ID)));

    assertThat(cluster.waitForLeader(GROUP_ID)).isEqualTo(followers.get(1 - slowIndex));
  }

  @ParameterizedTest(name = "degradedIndex={0}")
  @ValueSource(ints = {0, 1})
  void degradedVoterLosesElection(int degradedIndex) {
    startCluster(1, 1);
    SimulatedNode leader = cluster.waitForLeader(GROUP_ID);
    List<SimulatedNode> followers = listFollowers();
    degradeNode(followers.get(degradedIndex));
    client.stopLoad();
    cluster.runFor(ofSeconds(1));

    leader.getMachine().crashProcess();

    assertThat(cluster.waitForLeader(GROUP_ID)).isEqualTo(followers.get(1 - degradedIndex));
  }

  @ParameterizedTest(name = "repaired={0}")
  @ValueSource(booleans = {false, true})
  void balancerReturnsLeadershipLateOrAfterMaintenance(boolean repaired) {
    startCluster(1, 3);
    cluster.runFor(ofSeconds(15));
    SimulatedNode node = cluster.waitForLeader(GROUP_ID);
    degradeNode(node);
    setDiskLatency(node, FAST_DISK);
    client.stopLoad();
    cluster.runFor(ofSeconds(33));
    assertThat(isDegraded(node)).isFalse();

    cluster.runFor(ofSeconds(30));
    assertThat(leadsDataGroup(node)).isFalse();

    if (repaired) {
      for (boolean enabled : List.of(true, false)) {
        cluster.executeAdminRequest(
            new AdminRequest.SetMaintenance(List.of(node.getNodeId()), "", enabled),
            AdminResponse.Maintenance.class);
        cluster.runFor(ofSeconds(1));
      }
    } else {
      cluster.runFor(ofMinutes(4));
    }
    cluster.waitUntil(() -> leadsDataGroup(node));
  }

  private void startCluster(long seed, int groupCount) {
    cluster = ScenarioCluster.createWithTopic(seed, 3, groupCount);
    client = cluster.getClient(0);
    client.startLoad();
  }

  private List<SimulatedNode> listFollowers() {
    SimulatedNode leader = cluster.waitForLeader(GROUP_ID);
    return cluster.listVoters(GROUP_ID).stream().filter(node -> !node.equals(leader)).toList();
  }

  private boolean leadsDataGroup(SimulatedNode node) {
    return IntStream.rangeClosed(1, 3).mapToObj(cluster::findLeader).anyMatch(node::equals);
  }

  private void degradeNode(SimulatedNode node) {
    setDiskLatency(node, SLOW_DISK);
    cluster.runFor(ofSeconds(7));
    assertThat(isDegraded(node)).isTrue();
  }

  private boolean isDegraded(SimulatedNode node) {
    return cluster
            .executeAdminRequest(new AdminRequest.GetStatus(), AdminResponse.Status.class)
            .nodes()
            .get(node.getNodeId() - 1)
            .state()
        == AdminResponse.NodeState.DEGRADED;
  }

  private static void setDiskLatency(SimulatedNode node, Latency latency) {
    node.getMachine().findProcess().getIoExecutors().stream()
        .filter(executor -> executor.getName().equals("wal"))
        .forEach(executor -> executor.setLatency(latency));
  }
}
