package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Route;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts frames and bytes with the default tuning. {@code -Dcost.nodeCount=N} sets the size. */
class DistributionCostTest {
  private static final int NODE_COUNT = Integer.getInteger("cost.nodeCount", 150);
  private static final int GROUP_COUNT = NODE_COUNT / 3;
  private static final List<Integer> RELAYS = List.of(1, 2, 3, 4, 5);

  private final TestCluster test = new TestCluster(1);
  private final Map<String, Long> frameCountsBySender = new HashMap<>();
  private final Set<List<String>> addressPairs = new HashSet<>();
  private long byteCount;
  private long frameCount;

  @Test
  void newTopicBesideTenThousandCostsUnderTenKilobytes() throws IOException {
    startCluster(12, 10_000);
    List<?> unchangedTopics = test.getNode(9).cluster.getTopology().topics();

    publishTopology(20_001, 10_001);

    assertThat(report("bytes per node for a topic", byteCount / 12)).isLessThan(10_000);
    assertThat(EncodedTopology.encodeTopics(test.getNode(9).cluster.getTopology().topics()))
        .isEqualTo(EncodedTopology.encodeTopics(test.getNode(1).cluster.getTopology().topics()));
    assertThat(test.getNode(9).cluster.getTopology().topics().getFirst())
        .isSameAs(unchangedTopics.getFirst());
  }

  @Test
  void outageOfZoneCostsNoBytesOnceItIsKnown() throws IOException {
    startCluster(NODE_COUNT, 1);
    test.runForSeconds(5);
    long idleBytesPerNode = report("idle bytes per node in 5 s", byteCount / NODE_COUNT);
    report("idle frames per node in 5 s", frameCount / NODE_COUNT);
    List<Integer> failedIds =
        IntStream.rangeClosed(6, NODE_COUNT).filter(id -> id % 3 == 0).boxed().toList();

    failedIds.forEach(nodeId -> test.getNode(nodeId).machine.losePower());
    test.runForSeconds(10);
    resetCounters();
    test.runForSeconds(5);

    assertThat(report("bytes per node in an outage", byteCount / (NODE_COUNT - failedIds.size())))
        .isLessThan(idleBytesPerNode * 11 / 10);
    assertThat(test.getNode(7).cluster.getView().getConnectivity().offlineNodeIds())
        .containsExactlyInAnyOrderElementsOf(failedIds);
    test.getNode(6).start();
    test.waitUntil(() -> test.getNode(6).cluster.isJoined());
    test.getNode(6).cluster.monitorHealth(Map::of);
    test.runForSeconds(5);
    for (int nodeId : List.of(6, 7)) {
      assertThat(test.getNode(nodeId).cluster.getView().getConnectivity().offlineNodeIds())
          .containsExactlyInAnyOrderElementsOf(failedIds.subList(1, failedIds.size()));
    }
  }

  @Test
  void lossOfAllRelaysCausesNoMesh() throws IOException {
    startCluster(NODE_COUNT, 1);
    test.runForSeconds(5);
    long idleFrameCount = frameCount;

    RELAYS.forEach(nodeId -> test.getNode(nodeId).machine.losePower());
    resetCounters();
    long failoverMillis = measureDelivery(TestCluster.createRoutes(100, 1, 9));
    test.runForSeconds(5);
    long peerCount = report("peers per node without relays", addressPairs.size() / NODE_COUNT);
    resetCounters();
    test.runForSeconds(5);
    report("frames per node in 5 s without relays", frameCount / NODE_COUNT);
    report("ms to deliver a route at the loss", failoverMillis);
    long outageFrameCount = frameCount;
    long millis = report("ms later", measureDelivery(TestCluster.createRoutes(100, 2, 10)));

    assertThat(outageFrameCount).isLessThan(idleFrameCount);
    assertThat(peerCount).isLessThan(20);
    assertThat(failoverMillis).isLessThan(2_000);
    assertThat(millis).isLessThan(200);
    test.getNode(20).cluster.publish(createTopology(20_001, 2));
    test.runForSeconds(2);
    assertThat(test.nodes.subList(RELAYS.size(), NODE_COUNT))
        .allMatch(node -> node.cluster.getTopology().version() == 20_001);
  }

  @Test
  void constantChangeHasBoundedCostOnRelays() throws IOException {
    startCluster(NODE_COUNT, 1);

    for (int epoch = 1; epoch <= 400; epoch++) {
      test.getNode(9).getRoutes().publishRoutes(TestCluster.createRoutes(1, epoch, 9));
      test.simulation.runFor(MILLISECONDS.toNanos(5));
    }
    long framesPerSecond = frameCountsBySender.get(TestCluster.getAddress(2)) / 2;
    long millis = measureDelivery(TestCluster.createRoutes(1, 401, 9));
    report("ms to deliver a route in constant change", millis);

    assertThat(report("frames/s of a relay", framesPerSecond)).isLessThan(6_000 + 3L * NODE_COUNT);
    assertThat(millis).isLessThan(200);
  }

  @Test
  void standbyRelayDeliversAfterLossOfActiveOnes() throws IOException {
    startCluster(NODE_COUNT, 1);

    RELAYS.subList(0, 4).forEach(nodeId -> test.getNode(nodeId).machine.losePower());

    assertThat(measureDelivery(TestCluster.createRoutes(100, 1, 9))).isLessThan(510);
    test.runForSeconds(2);
    assertThat(measureDelivery(TestCluster.createRoutes(100, 2, 9))).isLessThan(200);
  }

  @Test
  void restartedRelaySendsNoTableToCurrentNodes() throws IOException {
    startCluster(NODE_COUNT, 1);
    List<Route> routes =
        IntStream.range(0, 20_000)
            .mapToObj(id -> new Route(id, 1, 1 + id % GROUP_COUNT, 9))
            .toList();
    report("ms to deliver 20,000 routes", measureDelivery(routes));
    test.runForSeconds(2);
    report("bytes per node for them", byteCount / NODE_COUNT);

    test.getNode(2).machine.crashProcess();
    resetCounters();
    test.getNode(2).start();
    test.runForSeconds(2);

    assertThat(report("bytes per node for a restart", byteCount / NODE_COUNT)).isLessThan(30_000);
    test.waitForRoutes(List.of(routes.getFirst(), routes.getLast()));
  }

  private void startCluster(int nodeCount, int topicCount) throws IOException {
    test.tuning = ClusterTuning.createDefault();
    test.foundCluster(nodeCount);
    publishTopology(20_000, topicCount);
    test.nodes.forEach(node -> node.cluster.monitorHealth(Map::of));
    test.runForSeconds(5);
    test.network.setFrameFilter(
        (senderAddress, recipientAddress, _, frame) -> {
          byteCount += frame.length;
          frameCount++;
          frameCountsBySender.merge(senderAddress, 1L, Long::sum);
          addressPairs.add(List.of(senderAddress, recipientAddress));
          return true;
        });
  }

  private Topology createTopology(long version, int topicCount) {
    return test.createTopology(version, RELAYS, topicCount);
  }

  private void publishTopology(long version, int topicCount) {
    test.getNode(1).cluster.publish(createTopology(version, topicCount));
    for (TestNode node : test.nodes) {
      test.waitUntil(() -> node.cluster.getTopology().version() == version);
    }
  }

  /** Returns the milliseconds from the publication until all running nodes have the routes. */
  private long measureDelivery(List<Route> routes) {
    long startNanos = test.simulation.getNanoTime();
    test.getNode(routes.getFirst().leaderNodeId()).getRoutes().publishRoutes(routes);
    for (TestNode node : test.nodes.stream().filter(TestNode::isRunning).toList()) {
      for (Route route : routes) {
        test.waitUntil(() -> route.equals(node.getRoutes().findRoute(route.partitionId())));
      }
    }
    return NANOSECONDS.toMillis(test.simulation.getNanoTime() - startNanos);
  }

  private void resetCounters() {
    byteCount = 0;
    frameCount = 0;
    frameCountsBySender.clear();
    addressPairs.clear();
  }

  private static long report(String name, long value) {
    System.out.printf("Cost: %s: %d%n", name, value);
    return value;
  }
}
