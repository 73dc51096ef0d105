package io.flotilla.cluster;

import static io.flotilla.cluster.TestCluster.createRoutes;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import io.flotilla.common.security.Role;
import io.flotilla.common.security.User;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DistributionTest {
  private static final String SEEDS = "io.flotilla.cluster.TestCluster#listSeeds";
  private static final List<Integer> RELAYS = List.of(1, 2, 3);

  @ParameterizedTest
  @MethodSource(SEEDS)
  void routesAndTopologyConvergeAfterRandomFaults(long seed) throws IOException {
    TestCluster test = new TestCluster(seed).foundCluster(7);
    RandomGenerator random = test.simulation.getRandom();
    test.network.setConditions(TestCluster.LOSSY);
    for (int epoch = 1; epoch <= 20; epoch++) {
      // Node 7 stays up, because its routes would otherwise be published again by its groups.
      TestNode victim = test.getNode(random.nextInt(1, 7));
      switch (random.nextInt(4)) {
        case 0 -> victim.machine.losePower();
        case 1 -> victim.machine.crashProcess();
        case 2 -> test.network.isolate(test.getNode(random.nextInt(1, 8)).machine.getAddress());
        default -> test.network.heal();
      }
      test.getNode(7).getRoutes().publishRoutes(createRoutes(300, epoch, 7));
      test.getNode(7)
          .cluster
          .publish(test.createTopology(100 + epoch, List.of(7, random.nextInt(1, 7)), epoch / 3));
      test.simulation.runFor(random.nextLong(MILLISECONDS.toNanos(500)));
      if (!victim.isRunning()) {
        victim.start();
      }
    }
    test.network.heal();

    test.waitForRoutes(createRoutes(300, 20, 7));
    test.waitForAllNodes(node -> node.cluster.getTopology().version() == 120);
    assertThat(test.nodes)
        .allSatisfy(node -> assertThat(node.cluster.getView().getTopics()).hasSize(6));
    assertThat(test.nodes)
        .allSatisfy(
            node ->
                assertThat(node.cluster.getTopology().groups())
                    .isEqualTo(test.getNode(7).cluster.getTopology().groups()));
  }

  @Test
  void restartedRelaysGetRoutesFromLeaders() throws IOException {
    TestCluster test = new TestCluster(1).foundCluster(5);
    List<Route> routes = createRoutes(100, 1, 4);
    test.getNode(4).getRoutes().publishRoutes(routes);
    test.waitForRoutes(routes);
    List<TestNode> restartedNodes = Stream.of(1, 2, 3, 5).map(test::getNode).toList();
    restartedNodes.forEach(node -> node.machine.crashProcess());
    for (TestNode node : restartedNodes) {
      assertThat(node.start().getRoutes().findRoute(0)).isNull();
    }

    test.waitForRoutes(routes);
  }

  @Test
  void replacementRelayGetsRoutesFromLeaders() throws IOException {
    TestCluster test = new TestCluster(1).foundCluster(5);
    test.network.isolate(TestCluster.getAddress(4));
    List<Route> routes = createRoutes(100, 1, 4);
    test.getNode(4).getRoutes().publishRoutes(routes);
    test.getNode(5).cluster.publish(test.createTopology(5, List.of(5), 0));
    RELAYS.forEach(nodeId -> test.getNode(nodeId).machine.losePower());
    test.runForSeconds(2);
    assertThat(test.getNode(5).getRoutes().findRoute(0)).isNull();

    test.network.heal();

    test.waitForRoutes(routes);
  }

  @Test
  void routesSpreadByPollingWithoutRelays() throws IOException {
    TestCluster test = new TestCluster(1).foundCluster(20);
    RELAYS.forEach(nodeId -> test.getNode(nodeId).machine.losePower());
    for (int leaderNodeId = 4; leaderNodeId <= 6; leaderNodeId++) {
      List<Route> routes = createRoutes(50, /* leaderEpoch= */ leaderNodeId, leaderNodeId);
      test.getNode(leaderNodeId).getRoutes().publishRoutes(routes);
      test.waitForRoutes(routes);
    }
    assertThat(test.getNode(20).getRoutes().findRoute(49).leaderNodeId()).isEqualTo(6);
  }

  @Test
  void memberForwardsRoutesOfLeaderThatReachesNoRelay() throws IOException {
    TestCluster test = new TestCluster(1).foundCluster(6);
    var dataGroup = new Topology.Group(1, List.of(4, 5), List.of());
    test.getNode(1).cluster.publish(test.createTopology(5, RELAYS, 0, dataGroup));
    test.waitForAllNodes(node -> node.cluster.getTopology().version() == 5);
    test.network.partition(
        List.of(TestCluster.getAddress(4)), RELAYS.stream().map(TestCluster::getAddress).toList());
    for (int leaderEpoch = 1; leaderEpoch <= 2; leaderEpoch++) {
      List<Route> routes = createRoutes(100, leaderEpoch, 4);
      test.getNode(4).getRoutes().publishRoutes(routes);
      test.waitForRoutes(routes);
    }
    assertThat(test.getNode(6).getRoutes().findRoute(99).leaderEpoch()).isEqualTo(2);
  }

  @Test
  void nodeCatchesUpAfterAllRelaysAndItsSeedWereReplaced() throws IOException {
    TestCluster test = new TestCluster(1).foundCluster(5);
    TestNode node = test.getNode(4);
    node.machine.losePower();
    test.startNodes(3, 1).waitForAllNodes(member -> member.cluster.isJoined());
    test.getNode(1).cluster.publish(test.createTopology(5, List.of(6, 7, 8), 1));
    test.waitForAllNodes(member -> member.cluster.getTopology().version() == 5);
    RELAYS.forEach(nodeId -> test.getNode(nodeId).machine.losePower());

    List<Boolean> results = new ArrayList<>();
    node.start().cluster.waitForTopology(5, SECONDS.toNanos(30), results::add);
    node.cluster.waitForTopology(6, SECONDS.toNanos(30), results::add);
    test.runForSeconds(40);

    assertThat(results).containsExactly(true, false);
  }

  @Test
  void versionBelowRefusedTopologyIsFetched() throws IOException {
    TestCluster test = new TestCluster(1).foundCluster(5);
    test.network.isolate(TestCluster.getAddress(5));
    test.getNode(5).cluster.publish(test.createTopology(100, RELAYS, 0));
    test.getNode(1).cluster.publish(test.createTopology(5, RELAYS, 1));
    test.runForSeconds(10);
    RELAYS.forEach(nodeId -> test.getNode(nodeId).machine.losePower());
    test.network.heal();
    test.runForSeconds(20);
    assertThat(test.getNode(4).cluster.getTopology().version()).isEqualTo(5);
    test.getNode(5).machine.losePower();

    test.getNode(1).start().cluster.publish(test.createTopology(6, RELAYS, 2));

    test.waitForAllNodes(node -> node.cluster.getTopology().version() == 6);
  }

  @Test
  void unchangedTopicsAreNotSentAgain() throws IOException {
    TestCluster test = new TestCluster(1).foundCluster(5);
    test.getNode(1).cluster.publish(test.createTopology(20_000, RELAYS, 10_000));
    test.runForSeconds(1);
    Map<String, Topic> topics = test.getNode(5).cluster.getView().getTopics();
    long byteCountBefore = test.network.getSentByteCount();

    test.getNode(1).cluster.publish(test.createTopology(20_001, RELAYS, 10_000));
    test.waitForAllNodes(node -> node.cluster.getTopology().version() == 20_001);

    assertThat(test.network.getSentByteCount() - byteCountBefore).isLessThan(10_000);
    assertThat(test.getNode(5).cluster.getView().getTopics()).hasSize(10_000).isSameAs(topics);
    assertThat(test.getNode(5).cluster.getTopology().topics()).hasSize(10_000);
  }

  @Test
  void idleTrafficPerNodeDoesNotGrowWithNodesOrPartitions() throws IOException {
    assertThat(measureIdleBytesPerNode(60, 10_000))
        .isLessThan(measureIdleBytesPerNode(15, 1) * 11 / 10);
  }

  private static long measureIdleBytesPerNode(int nodeCount, int partitionCount)
      throws IOException {
    TestCluster test = new TestCluster(1);
    test.tuning = ClusterTuning.createDefault();
    test.foundCluster(nodeCount)
        .getNode(4)
        .getRoutes()
        .publishRoutes(createRoutes(partitionCount, 1, 4));
    test.runForSeconds(5);
    long byteCountBefore = test.network.getSentByteCount();
    test.runForSeconds(10);
    return (test.network.getSentByteCount() - byteCountBefore) / nodeCount;
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 5000})
  void fetchedTopologiesRetainNoEarlierPolicy(int grantCount) throws IOException {
    TestCluster test = new TestCluster(1).foundCluster(5);
    publishPolicy(test, 1, grantCount, "first");
    var firstPolicy = new WeakReference<>(test.getNode(5).cluster.getTopology().accessPolicy());
    User unchangedUser = firstPolicy.get().findUser("unchanged");
    long byteCountBefore = test.network.getSentByteCount();

    publishPolicy(test, 2, grantCount, "second");
    long sentByteCount = test.network.getSentByteCount() - byteCountBefore;
    // Timers of finished calls still refer to their base.
    test.runForSeconds(60);
    System.gc();

    assertThat(firstPolicy.get() == null).as("the first policy is unreachable").isTrue();
    assertThat(test.getNode(5).cluster.getTopology().accessPolicy().findUser("unchanged"))
        .isSameAs(unchangedUser);
    assertThat(sentByteCount).isLessThan(200_000);
  }

  private static void publishPolicy(
      TestCluster test, long version, int grantCount, String newName) {
    List<Grant> grants =
        IntStream.range(0, grantCount)
            .mapToObj(index -> new Grant(ResourceType.TOPIC, "topic-" + index, Permission.READ))
            .toList();
    Map<String, User> users = new TreeMap<>();
    users.put("unchanged", new User("unchanged", Role.NONE, List.of(), grants));
    users.put(newName, new User(newName, Role.NONE, List.of(), List.of()));
    test.getNode(1)
        .cluster
        .publish(
            Topologies.replaceContents(
                test.createTopology(version, RELAYS, 0), new AccessPolicy(users), List.of()));
    test.waitForAllNodes(node -> node.cluster.getTopology().version() == version);
  }
}
