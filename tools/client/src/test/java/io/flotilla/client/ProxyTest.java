package io.flotilla.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The producer has connections to the leader of partition 0 and to the proxy, but no other. */
final class ProxyTest extends ClientFixture {
  private static final int PROXY_ID = 1;
  private static final int SUCCESSOR_ID = 2;

  @BeforeEach
  void connectToProxy() {
    openClient(options -> options.withRequestTimeout(Duration.ofHours(1)));
    cluster.moveLeader(1, PROXY_ID);
    var _ = appendValue(1, "connects").join();
    cluster.forwardingNodeIds.add(PROXY_ID);
  }

  @Test
  void usesProxyAfterKillUntilItsRedirect() throws IOException {
    killLeader();
    assertAppendedThrough(PROXY_ID, 0);
    assertAppendedThrough(PROXY_ID, 1);

    cluster.forwardingNodeIds.clear();
    assertAppendedThrough(SUCCESSOR_ID, 2);
    cluster.forwardingNodeIds.add(PROXY_ID);
    assertAppendedThrough(SUCCESSOR_ID, 3);
  }

  @Test
  void usesProxyAfterSilence() {
    cluster.nodes.getFirst().frozen = true;
    cluster.moveLeader(0, SUCCESSOR_ID);

    assertAppendedThrough(PROXY_ID, 0);
  }

  @Test
  void staysAtPreviousLeaderAfterRefreshUntilItsRedirect() {
    moveWithForwarding();
    assertAppendedThrough(0, 0);

    cluster.forwardingNodeIds.clear();
    assertAppendedThrough(SUCCESSOR_ID, 1);
  }

  @Test
  void appendsThroughPreviousLeaderWhileItConnectsAfterHint() throws Exception {
    moveWithForwarding();
    var released = new CompletableFuture<Boolean>();
    var accepted = new CompletableFuture<Boolean>();
    cluster.nodes.get(SUCCESSOR_ID).responseListener = delayClusterQuery(accepted, released);
    cluster.hintingInAcknowledgments = true;
    assertAppendedThrough(0, 0);
    accepted.get();
    assertAppendedThrough(0, 1);

    released.complete(true);
    producer.openConnections(partitions).join();
    assertAppendedThrough(SUCCESSOR_ID, 2);
  }

  @Test
  void keepsConnectionToSlowNodeThatLeadsOtherPartitions() {
    moveWithForwarding();
    cluster.nodes.getFirst().responseListener =
        _ -> LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
    client.getStallMonitor().setThreshold(Duration.ZERO);
    long startNanos = System.nanoTime();

    assertAppendedAt(0, "slow");

    // On a starved machine, the node counts as silent.
    assumeThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(1));
    assertAcknowledgedBy(0);
  }

  /** The client learns of the move from a refresh. */
  private void moveWithForwarding() {
    cluster.forwardingNodeIds.add(0);
    cluster.moveLeader(0, SUCCESSOR_ID);
    var _ = client.listPartitions(List.of(MockCluster.TOPIC)).join();
    assertThat(partitions.getFirst().getRoute().leader()).isEqualTo(getBroker(SUCCESSOR_ID));
  }

  /** Keeps a new connection unestablished until {@code released} completes. */
  private static Consumer<ApiMessage> delayClusterQuery(
      CompletableFuture<Boolean> accepted, CompletableFuture<Boolean> released) {
    return request -> {
      if (request instanceof MetadataRequestData query && query.topics().isEmpty()) {
        accepted.complete(true);
        released.join();
      }
    };
  }

  @Test
  void followsRedirectWithoutProxy() {
    cluster.moveLeader(0, SUCCESSOR_ID);

    assertAppendedThrough(SUCCESSOR_ID, 0);
  }

  @Test
  void leavesProxyThatDoesNotLearnOfTheSuccessor() throws IOException {
    cluster.isolatedNodeIds.add(PROXY_ID);
    killLeader();

    assertAppendedThrough(SUCCESSOR_ID, 0);
  }

  @Test
  void leavesSilentProxy() throws IOException {
    killLeader();
    assertAppendedThrough(PROXY_ID, 0);
    cluster.nodes.get(PROXY_ID).frozen = true;

    assertAppendedThrough(SUCCESSOR_ID, 1);
  }

  @Test
  void leavesUnestablishedConnectionToFormerLeaderThatAnswersOthers() throws Exception {
    Producer connected = producer;
    producer = client.createProducer();
    var _ = appendValue(1, "connects").join();
    var released = new CompletableFuture<Boolean>();
    var accepted = new CompletableFuture<Boolean>();
    cluster.nodes.getFirst().responseListener = delayClusterQuery(accepted, released);
    CompletableFuture<AppendResult> result = appendValue(0, "value");
    accepted.get();
    cluster.moveLeader(0, SUCCESSOR_ID);
    var _ = connected.append(partitions.getFirst(), new byte[1]).join();

    while (!result.isDone() && !Thread.currentThread().isInterrupted()) {
      var _ = connected.append(partitions.get(2), new byte[1]).join();
    }
    released.complete(true);

    assertThat(result.join()).isEqualTo(new AppendResult.Acknowledged(1));
  }

  @Test
  void keepsOrderThroughFaultsOfProxy() throws IOException {
    killLeader();
    var random = new Random(1);
    cluster.produceFaults =
        () ->
            random.nextInt(8) == 0
                ? MockCluster.ProduceFault.REFUSE
                : MockCluster.ProduceFault.NONE;
    List<String> values = IntStream.range(0, 2_000).mapToObj(index -> "value-" + index).toList();
    List<CompletableFuture<AppendResult>> results = new ArrayList<>();
    for (String value : values) {
      results.add(appendValue(0, value));
      if (results.size() == 1_000) {
        results.get(500).join();
        cluster.forwardingNodeIds.clear();
      }
      LockSupport.parkNanos(10_000);
    }

    assertThat(results.stream().map(CompletableFuture::join))
        .allMatch(AppendResult.Acknowledged.class::isInstance);
    assertThat(cluster.listValues(0)).isEqualTo(values);
  }

  @Test
  void asksNoOtherNodeOfTheZoneOfASilentLeader() throws IOException {
    while (cluster.nodes.size() < 30) {
      cluster.nodes.add(new MockNode(cluster.nodes.size(), cluster));
    }
    List<MockNode> others = cluster.nodes.subList(3, 30);
    cluster.nodes.getFirst().zone = "lost";
    others.forEach(node -> node.zone = "lost");
    cluster.nodes.get(PROXY_ID).zone = "second";
    cluster.nodes.get(SUCCESSOR_ID).zone = "third";
    var _ = client.listPartitions(List.of(MockCluster.TOPIC)).join();
    int connectionCount = others.stream().mapToInt(MockNode::getConnectionCount).sum();
    cluster.nodes.getFirst().frozen = true;
    cluster.moveLeader(0, SUCCESSOR_ID);

    assertAppendedAt(0, "value");

    // On a starved machine, the nodes of the other zones become suspected too.
    assumeThat(getBroker(PROXY_ID).isSuspected() && getBroker(SUCCESSOR_ID).isSuspected())
        .isFalse();
    assertThat(others.stream().mapToInt(MockNode::getConnectionCount).sum())
        .isEqualTo(connectionCount);
  }

  @Test
  void avoidsSlowProxy() throws IOException {
    cluster.nodes.add(new MockNode(3, cluster));
    cluster.forwardingNodeIds.add(3);
    cluster.moveLeader(2, 3);
    var _ = appendValue(2, "connects").join();
    killLeader();
    assertAppendedAt(0, "first");
    long nowNanos = System.nanoTime();
    // The mean of the real acknowledgments stays far above any other.
    producer.metadata.proxies.recordAcknowledgment(
        getBroker(3), nowNanos - Duration.ofDays(1).toNanos(), nowNanos);

    for (int offset = 1; offset <= 20; offset++) {
      client.getStallMonitor().setThreshold(Duration.ofDays(1));
      long startNanos = System.nanoTime();
      var _ = appendValue(2, "responsive").join();
      var _ = appendValue(1, "responsive").join();
      client.getStallMonitor().setThreshold(Duration.ZERO);
      assertAppendedAt(offset, "value");
      // On a starved machine, the fast proxy counts as silent.
      assumeThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofMillis(80));
      assertAcknowledgedBy(PROXY_ID);
    }
  }

  private Broker getBroker(int nodeId) {
    return producer.metadata.registerBroker(
        nodeId, "127.0.0.1", cluster.nodes.get(nodeId).getPort());
  }

  private void killLeader() throws IOException {
    cluster.nodes.getFirst().close();
    cluster.moveLeader(0, SUCCESSOR_ID);
  }

  private void assertAppendedThrough(int nodeId, long expectedOffset) {
    client.getStallMonitor().setThreshold(Duration.ZERO);
    assertAppendedAt(expectedOffset, "value");
    assertAcknowledgedBy(nodeId);
  }

  private void assertAcknowledgedBy(int nodeId) {
    assertThat(client.getStallMonitor().removeStalls())
        .extracting(StallMonitor.Stalls::node)
        .containsExactly("127.0.0.1:" + cluster.nodes.get(nodeId).getPort());
  }
}
