package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.MigratingClient;
import io.flotilla.common.log.PartitionService;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.scenario.ScenarioClient.AppendResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Producers that reach the successor of a failed leader through the leader of another group. */
final class FailoverScenarioTest extends ScenarioBase {
  private static final int CONNECTION_COUNT = 5000;

  /** Its partition is in the source, and has no expected log. */
  private ScenarioClient other;

  private SimulatedNode oldLeader;
  private SimulatedNode proxy;

  @BeforeEach
  void selectNodes() {
    other = selectClients(cluster.createTopic("other", 3), SOURCE).getFirst();
    oldLeader = cluster.waitForLeader(SOURCE);
    proxy = cluster.waitForLeader(DESTINATION);
  }

  @Test
  void retryThroughProxyGetsItsOriginalOffset() {
    ProducedBatch stored = client.createBatch();
    client.appendBatch(stored);
    replaceLeader(oldLeader);
    PartitionService service = connect(proxy);

    for (ProducedBatch batch : List.of(stored, client.createBatch())) {
      assertThat(cluster.waitForResult(client.sendAppend(proxy, service::append, batch)))
          .isEqualTo(new AppendResult(LogError.NONE, client.getOffset(batch), null));
    }
  }

  @Test
  void batchWithoutSequencesIsRedirected() {
    SimulatedNode successor = replaceLeader(oldLeader);

    assertRedirect(send(proxy, connect(proxy), other.createFillerBatch()), successor);
  }

  @Test
  void deposedLeaderForwards() {
    PartitionService service = connect(oldLeader);
    replaceLeader(oldLeader);
    cluster.getNetwork().heal();
    cluster.runFor(ofSeconds(1));

    assertThat(cluster.waitForResult(send(oldLeader, service, other.createBatch())).error())
        .isEqualTo(LogError.NONE);
  }

  @Test
  void transferKeepsThePermitsOfThePreviousLeader() {
    PartitionService service = connect(oldLeader);
    SimulatedNode successor = listFollowers().getFirst();
    cluster.transferLeadership(SOURCE, successor);

    assertThat(cluster.waitForResult(send(oldLeader, service, other.createBatch())).error())
        .isEqualTo(LogError.NONE);
    assertRedirect(send(oldLeader, service, other.createBatch()), successor);
  }

  @Test
  void allProxiesRedirectProducersEvenlyAfterTheFirstQuarterOfThePeriod() {
    replaceLeader(oldLeader);
    List<Integer> forwardedCounts = new ArrayList<>();
    List<ProducedBatch> batches =
        LongStream.range(0, 120)
            .mapToObj(
                producerId ->
                    ProducedBatch.create(
                        other.getPartitionId(),
                        producerId,
                        0,
                        0,
                        cluster.getSimulation().getRandom()))
            .toList();

    for (Duration delay : List.of(ofMillis(4000), ofMillis(8500), ofMillis(7500))) {
      cluster.runFor(delay);
      var first = sendFromNewConnections(proxy, batches);
      var second = sendFromNewConnections(cluster.waitForLeader(1), batches);
      List<LogError> errors = waitForErrors(first);
      assertThat(waitForErrors(second)).isEqualTo(errors);
      forwardedCounts.add((int) errors.stream().filter(LogError.NONE::equals).count());
    }

    assertThat(forwardedCounts).startsWith(120).endsWith(0);
    assertThat(forwardedCounts.get(1)).isBetween(45, 75);
  }

  @Test
  void forwardingContinuesThroughTheSilenceOfTheSuccessor() {
    SimulatedNode successor = replaceLeader(oldLeader);
    cluster.getNetwork().heal();
    cluster.waitUntil(() -> cluster.isCaughtUp(oldLeader, SOURCE));
    PartitionService service = connect(proxy);
    cluster.waitForResult(client.sendAppend(proxy, service::append, client.createBatch()));
    frames.dropFrames(frame -> frame.hasEndpoint("forward-results"));
    List<ProducedBatch> batches = Stream.generate(client::createBatch).limit(5).toList();
    List<CompletableFuture<AppendResult>> results = new ArrayList<>();

    for (ProducedBatch batch : batches) {
      results.add(client.sendAppend(proxy, service::append, batch));
      if (results.size() == 2) {
        cluster.runFor(ofMillis(20));
        cluster.isolateNode(successor);
        frames.stopDropping();
      }
    }
    waitForRoute(successor);
    Duration delay = cluster.measureDuration(() -> results.forEach(cluster::waitForResult));

    assertThat(results.stream().map(result -> result.join().baseOffset()))
        .containsExactlyElementsOf(batches.stream().map(client::getOffset).toList());
    assertThat(delay).isLessThan(ofMillis(150));
  }

  @Test
  void producerIsRedirectedIfTheProxyCannotReachTheSuccessor() {
    SimulatedNode successor = replaceLeader(oldLeader);
    frames.dropFrames(frame -> frame.hasEndpoint("forward-open-session"));
    PartitionService service = connect(proxy);

    for (Duration limit : List.of(ofMillis(1500), ofMillis(10))) {
      CompletableFuture<AppendResult> result = send(proxy, service, other.createBatch());
      cluster.runFor(limit);
      assertThat(result).isDone();
      assertRedirect(result, successor);
    }
  }

  @Test
  void producerThatFollowsHintsHasTimeToConnect() {
    SimulatedNode successor = replaceLeader(oldLeader);
    PartitionService service = connect(proxy, /* followsHints= */ true);
    List<AppendResult> results = new ArrayList<>();

    while (results.isEmpty() || results.getLast().error() == LogError.NONE) {
      results.add(cluster.waitForResult(send(proxy, service, other.createBatch())));
      cluster.runFor(ofMillis(100));
    }

    assertThat(results.getFirst().route()).isNull();
    assertThat(results.stream().filter(result -> result.route() != null))
        .hasSizeBetween(20, 32)
        .allMatch(result -> result.route().leaderNodeId() == successor.getNodeId());
  }

  @Test
  void stoppingNodeIsNoProxy() {
    SimulatedNode successor = replaceLeader(oldLeader);
    proxy.findNode().shutDown(() -> {});

    assertRedirect(send(proxy, connect(proxy), other.createBatch()), successor);
  }

  private List<SimulatedNode> listFollowers() {
    return cluster.listVoters(SOURCE).stream().filter(node -> node != oldLeader).toList();
  }

  /** Isolates {@code leader}, and returns its successor once the proxy knows that. */
  private SimulatedNode replaceLeader(SimulatedNode leader) {
    cluster.isolateNode(leader);
    waitForRoute(leader);
    return cluster.getNode(findLeaderId());
  }

  private void waitForRoute(SimulatedNode previousLeader) {
    cluster.waitUntil(() -> findLeaderId() != previousLeader.getNodeId());
  }

  private int findLeaderId() {
    return proxy.findNode().getClusterView().findRoute(client.getPartitionId()).leaderNodeId();
  }

  private void assertRedirect(CompletableFuture<AppendResult> result, SimulatedNode leader) {
    assertThat(cluster.waitForResult(result).error()).isEqualTo(LogError.NOT_LEADER);
    assertThat(result.join().route().leaderNodeId()).isEqualTo(leader.getNodeId());
  }

  private List<CompletableFuture<AppendResult>> sendFromNewConnections(
      SimulatedNode node, List<ProducedBatch> batches) {
    return batches.stream().map(batch -> send(node, connect(node), batch)).toList();
  }

  private List<LogError> waitForErrors(List<CompletableFuture<AppendResult>> results) {
    return results.stream().map(result -> cluster.waitForResult(result).error()).toList();
  }

  private CompletableFuture<AppendResult> send(
      SimulatedNode node, PartitionService service, ProducedBatch batch) {
    return other.sendAppend(node, service::append, batch);
  }

  private static PartitionService connect(SimulatedNode node) {
    return connect(node, /* followsHints= */ false);
  }

  private static PartitionService connect(SimulatedNode node, boolean followsHints) {
    return node.findNode()
        .getLogService()
        .createMigratingService(
            new MigratingClient(
                7,
                followsHints,
                /* refreshesOnlyWithoutHint= */ false,
                () -> CONNECTION_COUNT,
                () -> {}));
  }
}
