package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.MigratingClient;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.scenario.ScenarioClient.AppendResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients that follow the leader of a partition across a planned change. */
final class MigrationScenarioTest extends ScenarioBase {
  private static final long CLIENT_KEY = 7;

  /** Its partition is in the source, and has no expected log. */
  private ScenarioClient other;

  private SimulatedNode oldLeader;
  private SimulatedNode newLeader;
  private final List<Long> redirectNanos = new ArrayList<>();
  private int nextClientKey = 100;

  @BeforeEach
  void selectNodes() {
    other = selectClients(cluster.createTopic("other", 3), SOURCE).getFirst();
    oldLeader = cluster.waitForLeader(SOURCE);
    newLeader =
        cluster.listVoters(SOURCE).stream().filter(node -> node != oldLeader).toList().getFirst();
  }

  @Test
  void clientWithHintsGetsNoErrorInMove() {
    PartitionService service = connect(oldLeader, CLIENT_KEY, true);
    List<CompletableFuture<AppendResult>> results = new ArrayList<>();
    submitMove(DESTINATION);
    while (results.stream().noneMatch(result -> result.isDone() && result.join().route() != null)) {
      results.add(client.sendAppend(oldLeader, service::append, client.createBatch()));
      cluster.runFor(ofMillis(1));
    }

    assertThat(results.stream().map(cluster::waitForResult))
        .allMatch(result -> result.error() == LogError.NONE)
        .allMatch(result -> result.route() == null || result.route().groupId() == DESTINATION);
  }

  @Test
  void slowActivationRedirectsNoClient() {
    PartitionService service = connect(oldLeader, CLIENT_KEY, true);
    List<CompletableFuture<AppendResult>> results = new ArrayList<>();
    frames.delayFrames(
        frame -> frame.hasEndpoint("commit-command"), ofMillis(600), cluster.getSimulation());
    submitMove(DESTINATION);
    while (results.stream().noneMatch(result -> result.isDone() && result.join().route() != null)) {
      results.add(client.sendAppend(oldLeader, service::append, client.createBatch()));
      cluster.runFor(ofMillis(10));
    }

    assertThat(results.stream().map(cluster::waitForResult))
        .allMatch(result -> result.error() == LogError.NONE);
  }

  @Test
  void loneClientIsRedirectedAfterOneForwardedAppend() {
    PartitionService service = connect(oldLeader, CLIENT_KEY, false);
    cluster.transferLeadership(SOURCE, newLeader);

    assertThat(cluster.waitForResult(send(oldLeader, service, other.createBatch())))
        .isEqualTo(new AppendResult(LogError.NONE, 0, null));
    AppendResult result = cluster.waitForResult(send(oldLeader, service, other.createBatch()));
    assertThat(result.error()).isEqualTo(LogError.NOT_LEADER);
    assertThat(result.route().leaderNodeId()).isEqualTo(newLeader.getNodeId());
  }

  @Test
  void deposedLeaderForwardsNothing() {
    PartitionService service = connect(oldLeader, CLIENT_KEY, false);
    cluster.isolateNode(oldLeader);
    cluster.runFor(ofSeconds(3));
    cluster.getNetwork().heal();
    cluster.runFor(ofSeconds(1));

    assertThat(cluster.waitForResult(send(oldLeader, service, other.createBatch())).error())
        .isEqualTo(LogError.NOT_LEADER);
  }

  @Test
  void clientIsRedirectedIfForwardingFails() {
    PartitionService service = connect(oldLeader, CLIENT_KEY, true);
    frames.dropFrames(frame -> frame.hasEndpoint("forward-open-session"));
    cluster.transferLeadership(SOURCE, newLeader);

    for (Duration limit : List.of(ofSeconds(1), ofMillis(10))) {
      CompletableFuture<AppendResult> result = send(oldLeader, service, other.createBatch());
      cluster.runFor(limit);
      assertThat(result.getNow(null).error()).isEqualTo(LogError.NOT_LEADER);
    }
  }

  @Test
  void redirectsOfAllSourcesShareTheRateOfTheDestination() {
    ScenarioClient third = selectClients(cluster.createTopic("third", 3), 1).getFirst();
    SimulatedNode thirdLeader = cluster.waitForLeader(1);
    SimulatedNode destination = cluster.waitForLeader(DESTINATION);
    List<String> names = new ArrayList<>();
    for (String topic : List.of("other", "third")) {
      IntStream.range(0, 3).forEach(index -> names.add(topic + ":" + index));
    }
    startClients(other, oldLeader, destination, 300);
    startClients(third, thirdLeader, destination, 300);
    cluster.submitOperation(new OperationSpec.Move(names, DESTINATION));

    cluster.waitUntil(() -> redirectNanos.size() == 600);

    assertThat(Duration.ofNanos(redirectNanos.getLast() - redirectNanos.getFirst()))
        .isBetween(ofSeconds(3), ofSeconds(8));
  }

  @Test
  void clientsWithoutPermitsAreRedirectedEvenlyWithinThePeriod() {
    startClients(other, oldLeader, newLeader, 200);
    cluster.transferLeadership(SOURCE, newLeader);

    for (int step = 0; step < 2100; step++) {
      connect(newLeader, 0, false);
      connect(newLeader, 0, false);
      cluster.runFor(ofMillis(10));
      if (step == 1000) {
        assertThat(redirectNanos).hasSizeBetween(70, 140);
      }
    }

    assertThat(redirectNanos).hasSize(200);
  }

  @Test
  void manyClientsOfMoveAreRedirectedOverLongerPeriod() {
    startMoveWithoutPermits(900);

    runWithoutPermits(ofSeconds(20));
    assertThat(redirectNanos).hasSizeBetween(200, 400);

    runWithoutPermits(ofSeconds(42));
    assertThat(redirectNanos).hasSize(900);
  }

  @Test
  void manyClientsOfTransferAreRedirectedWithinTheShortPeriod() {
    startClients(other, oldLeader, newLeader, 900);
    cluster.transferLeadership(SOURCE, newLeader);

    for (int step = 0; step < 2100; step++) {
      connectClients(newLeader, 2);
      cluster.runFor(ofMillis(10));
    }

    assertThat(redirectNanos).hasSize(900);
  }

  @Test
  void shutdownAfterMoveRedirectsTheRemainingClientsEvenly() {
    startMoveWithoutPermits(900);
    runWithoutPermits(ofSeconds(15));
    int previousCount = redirectNanos.size();
    var finalCount = new CompletableFuture<Integer>();

    oldLeader.findNode().shutDown(() -> finalCount.complete(redirectNanos.size()));

    runWithoutPermits(ofSeconds(2));
    assertThat(redirectNanos.size() - previousCount).isBetween(40, 140);
    runWithoutPermits(ofSeconds(17));
    assertThat(finalCount).isCompletedWithValue(900);
  }

  /** Returns at the first redirect. */
  private void startMoveWithoutPermits(int clientCount) {
    startClients(other, oldLeader, cluster.waitForLeader(DESTINATION), clientCount);
    cluster.submitOperation(
        new OperationSpec.Move(List.of("other:0", "other:1", "other:2"), DESTINATION));
    while (redirectNanos.isEmpty()) {
      runWithoutPermits(ofMillis(10));
    }
  }

  /** The connections of other clients use up the permits of the destination. */
  private void runWithoutPermits(Duration duration) {
    for (long step = 0; step < duration.toMillis() / 10; step++) {
      connectClients(cluster.waitForLeader(DESTINATION), 2);
      cluster.runFor(ofMillis(10));
    }
  }

  @Test
  void replacementFinishesWhenTheClientsHaveLeft() {
    SimulatedNode spare = cluster.addNodes(1).getFirst();
    startClients(other, oldLeader, spare, 1000);

    cluster.waitForSuccess(cluster.submitReplacement(oldLeader, spare));

    assertThat(redirectNanos).hasSize(1000);
  }

  @Test
  void shutdownEndsWhenTheClientsHaveLeft() {
    startClients(other, oldLeader, newLeader, 400);
    cluster.runFor(ofMillis(600));
    var redirectCount = new CompletableFuture<Integer>();

    oldLeader.findNode().shutDown(() -> redirectCount.complete(redirectNanos.size()));

    assertThat(cluster.waitForResult(redirectCount)).isEqualTo(400);
  }

  @Test
  void fewClientsLeaveQuicklyWithoutPermits() {
    startClients(other, oldLeader, newLeader, 10);
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);

    Duration duration =
        measureShutdown(() -> voters.forEach(voter -> connectClients(voter, /* count= */ 3)));

    assertThat(redirectNanos).hasSize(10);
    assertThat(duration).isLessThan(ofSeconds(3));
  }

  @Test
  void clientThatIgnoresRedirectsDoesNotDelayShutdown() {
    PartitionService service = connect(oldLeader, CLIENT_KEY, false);

    assertThat(measureShutdown(() -> sendFiller(service))).isLessThan(ofSeconds(3));
  }

  @Test
  void clientWithConnectionPerRequestDoesNotDelayShutdown() {
    assertThat(measureShutdown(() -> sendFiller(connect(oldLeader, CLIENT_KEY, false))))
        .isLessThan(ofSeconds(3));
  }

  /** Such a client uses another partition with each append, so that no hint ends its migration. */
  @Test
  void clientWithHintsIsRedirectedSoonAfterItsFirstHintInShutdown() {
    PartitionService service = connect(oldLeader, CLIENT_KEY, true);
    Iterator<ScenarioClient> partitions =
        selectClients(cluster.createTopic("wide", 1500), SOURCE).iterator();
    List<CompletableFuture<AppendResult>> results = new ArrayList<>();

    Duration duration =
        measureShutdown(
            () -> {
              if (partitions.hasNext()) {
                ScenarioClient partition = partitions.next();
                results.add(
                    partition.sendAppend(oldLeader, service::append, partition.createBatch()));
              }
            });

    assertThat(duration).isLessThan(ofSeconds(3));
    assertThat(results.stream().map(result -> cluster.waitForResult(result).error()))
        .startsWith(LogError.NONE)
        .endsWith(LogError.NOT_LEADER);
    assertThat(results.getLast().join().route()).as("a hint, which cancels the refresh").isNull();
  }

  /** Runs {@code load} every 10 ms, from 600 ms before the shutdown of the leader until its end. */
  private Duration measureShutdown(Runnable load) {
    for (int step = 0; step < 60; step++) {
      load.run();
      cluster.runFor(ofMillis(10));
    }
    long startNanos = cluster.getSimulation().getNanoTime();
    var completion = new CompletableFuture<Boolean>();
    oldLeader.findNode().shutDown(() -> completion.complete(true));
    while (!completion.isDone()) {
      load.run();
      cluster.runFor(ofMillis(10));
    }
    return Duration.ofNanos(cluster.getSimulation().getNanoTime() - startNanos);
  }

  private void sendFiller(PartitionService service) {
    var _ = send(oldLeader, service, other.createFillerBatch());
  }

  private static void connectClients(SimulatedNode node, int count) {
    IntStream.range(0, count).forEach(_ -> connect(node, 0, false));
  }

  @Test
  void idempotentBatchWaitsForItsForwardedPredecessor() {
    assertThat(overtakeBatch(ofMillis(10), other.createBatch(), other.createBatch()))
        .extracting(AppendResult::error)
        .containsExactly(LogError.NONE, LogError.NONE);
  }

  @Test
  void gapThatStaysOpenIsReported() {
    assertThat(overtakeBatch(ofMillis(500), other.createBatch(), other.createBatch()).getLast())
        .extracting(AppendResult::error)
        .isEqualTo(LogError.SEQUENCE_GAP);
  }

  @Test
  void batchWithoutSequencesWaitsForItsForwardedPredecessor() {
    List<AppendResult> results =
        overtakeBatch(ofMillis(10), other.createFillerBatch(), other.createFillerBatch());

    assertThat(results).allMatch(result -> result.error() == LogError.NONE);
    assertThat(results.getFirst().baseOffset()).isLessThan(results.getLast().baseOffset());
  }

  @Test
  void batchWithoutSequencesWaitsForTheFirstForwardedOne() {
    PartitionService oldService = connect(oldLeader, CLIENT_KEY, false);
    frames.delayFrames(
        frame -> frame.hasEndpoint("forward-appends"), ofMillis(15), cluster.getSimulation());
    cluster.transferLeadership(SOURCE, newLeader);

    var first = send(oldLeader, oldService, other.createFillerBatch());
    var second = send(newLeader, connect(newLeader, CLIENT_KEY, false), other.createFillerBatch());

    assertThat(cluster.waitForResult(first)).isEqualTo(new AppendResult(LogError.NONE, 0, null));
    assertThat(cluster.waitForResult(second).error()).isEqualTo(LogError.NONE);
  }

  @Test
  void overtakenBatchWithoutSequencesIsRefused() {
    assertThat(overtakeBatch(ofMillis(70), other.createFillerBatch(), other.createFillerBatch()))
        .extracting(AppendResult::error)
        .containsExactly(LogError.FENCED_LEADER_EPOCH, LogError.NONE);
  }

  /** Sends {@code first} through the old leader with {@code delay}, and {@code second} directly. */
  private List<AppendResult> overtakeBatch(
      Duration delay, ProducedBatch first, ProducedBatch second) {
    PartitionService oldService = connect(oldLeader, CLIENT_KEY, false);
    cluster.transferLeadership(SOURCE, newLeader);
    cluster.runFor(ofMillis(100));
    // The new leader has no permit left.
    IntStream.range(0, 200).forEach(_ -> connect(newLeader, 0, false));
    assertThat(
            cluster
                .waitForResult(
                    send(
                        oldLeader,
                        connect(oldLeader, CLIENT_KEY, false),
                        other.createFillerBatch()))
                .error())
        .isEqualTo(LogError.NONE);
    frames.delayFrames(
        frame -> frame.hasEndpoint("forward-appends"), delay, cluster.getSimulation());
    return List.of(
            send(oldLeader, oldService, first),
            send(newLeader, connect(newLeader, CLIENT_KEY, false), second))
        .stream()
        .map(cluster::waitForResult)
        .toList();
  }

  /** Each client appends twice a second, and connects to {@code destination} at its redirect. */
  private void startClients(
      ScenarioClient partition, SimulatedNode node, SimulatedNode destination, int count) {
    for (int index = 0; index < count; index++) {
      PartitionService service = connect(node, nextClientKey++, false);
      cluster
          .getSimulation()
          .schedule(
              ofMillis(500).toNanos() * index / count,
              () -> appendUntilRedirect(partition, node, service, destination));
    }
  }

  private void appendUntilRedirect(
      ScenarioClient partition,
      SimulatedNode node,
      PartitionService service,
      SimulatedNode destination) {
    ProducedBatch batch =
        ProducedBatch.create(
            partition.getPartitionId(),
            RecordBatches.NO_PRODUCER_ID,
            -1,
            0,
            cluster.getSimulation().getRandom());
    var _ =
        partition
            .sendAppend(node, service::append, batch)
            .thenAccept(
                result -> {
                  if (result.error() == LogError.NOT_LEADER) {
                    redirectNanos.add(cluster.getSimulation().getNanoTime());
                    connect(destination, 0, false);
                  } else {
                    cluster
                        .getSimulation()
                        .schedule(
                            ofMillis(500).toNanos(),
                            () -> appendUntilRedirect(partition, node, service, destination));
                  }
                });
  }

  private CompletableFuture<AppendResult> send(
      SimulatedNode node, PartitionService service, ProducedBatch batch) {
    return other.sendAppend(node, service::append, batch);
  }

  private static PartitionService connect(SimulatedNode node, long key, boolean followsHints) {
    return node.findNode()
        .getLogService()
        .createMigratingService(
            new MigratingClient(
                key,
                followsHints,
                /* refreshesOnlyWithoutHint= */ followsHints,
                () -> 1,
                () -> {}));
  }
}
