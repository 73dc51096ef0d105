package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulated.NetworkConditions;
import io.flotilla.simulated.SimulatedNetwork;
import io.flotilla.simulated.Simulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Nodes without a catalog: a test publishes topologies in its stead. */
final class TestCluster {
  static final NetworkConditions LOSSY =
      NetworkConditions.HEALTHY
          .withLoss(0.05)
          .withDuplication(0.05)
          .withReordering(0.1, MILLISECONDS.toNanos(200));

  final Simulation simulation;
  final SimulatedNetwork network;
  final List<TestNode> nodes = new ArrayList<>();
  ClusterTuning tuning;

  TestCluster(long seed) {
    simulation = new Simulation(seed);
    network = simulation.getNetwork();
    tuning = ClusterTuning.createSmall(simulation.getRandom(), FormatVersion.LATEST);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 40);
  }

  static String getAddress(int machineNumber) {
    return "host" + machineNumber + ":9440";
  }

  /** Machine numbers start at 1, and equal the node IDs unless a test chooses others. */
  TestNode getNode(int machineNumber) {
    return nodes.get(machineNumber - 1);
  }

  TestNode addNode(int nodeId, int... seedMachineNumbers) {
    int machineNumber = nodes.size() + 1;
    String address = getAddress(machineNumber);
    String host = "host" + machineNumber;
    List<String> seeds =
        IntStream.of(seedMachineNumbers).mapToObj(TestCluster::getAddress).toList();
    var options =
        new ClusterOptions(nodeId, address, host, 9092, host + ":9640", host, "", seeds, tuning);
    nodes.add(new TestNode(simulation.createMachine(address), options));
    return nodes.getLast();
  }

  TestCluster startNodes(int nodeCount, int... seedMachineNumbers) throws IOException {
    for (int i = 0; i < nodeCount; i++) {
      addNode(nodes.size() + 1, seedMachineNumbers).start();
    }
    return this;
  }

  /** Starts and initializes nodes whose only seed is node 1. Nodes 1 to 3 are the relays. */
  TestCluster foundCluster(int nodeCount) throws IOException {
    startNodes(nodeCount, 1);
    assertThat(waitForResult(getNode(1).startInit(1, nodeCount)))
        .isInstanceOf(InitResult.Founded.class);
    waitForAllNodes(node -> node.cluster.isJoined());
    return this;
  }

  <T> T waitForResult(List<T> results) {
    waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  void waitForAllNodes(Predicate<TestNode> condition) {
    waitUntil(() -> nodes.stream().filter(TestNode::isRunning).allMatch(condition));
  }

  void waitUntil(BooleanSupplier condition) {
    simulation.runUntil(condition, SECONDS.toNanos(90));
  }

  void runForSeconds(int seconds) {
    simulation.runFor(SECONDS.toNanos(seconds));
  }

  /** Returns a topology of all nodes, whose topics version is the number of topics. */
  Topology createTopology(
      long version, List<Integer> relayNodeIds, int topicCount, Topology.Group... dataGroups) {
    return new Topology(
        version,
        nodes.stream().map(node -> node.cluster.getLocalNode()).toList(),
        List.of(),
        Stream.concat(
                Stream.of(new Topology.Group(0, relayNodeIds, List.of())), Stream.of(dataGroups))
            .toList(),
        1 + dataGroups.length,
        0,
        AccessPolicy.EMPTY,
        topicCount,
        IntStream.range(0, topicCount)
            .mapToObj(i -> new Topic("topic-" + i, new UUID(1, i), new int[] {i}))
            .toList());
  }

  static List<Route> createRoutes(int partitionCount, int leaderEpoch, int leaderNodeId) {
    return IntStream.range(0, partitionCount)
        .mapToObj(id -> new Route(id, leaderEpoch, 1, leaderNodeId))
        .toList();
  }

  void waitForRoutes(List<Route> routes) {
    for (Route route : routes) {
      waitForAllNodes(node -> route.equals(node.cluster.getView().findRoute(route.partitionId())));
    }
  }
}
