package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.RedirectPolicy;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.scenario.ScenarioClient.AppendResult;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that keeps sending to the first leader of its partition. */
final class ForwardingScenarioTest extends ScenarioBase {
  private final Map<ProducedBatch, CompletableFuture<AppendResult>> results = new LinkedHashMap<>();
  private SimulatedNode node;
  private boolean redirecting;
  private PartitionService service;

  @BeforeEach
  void createService() {
    node = cluster.waitForLeader(SOURCE);
    service = node.findNode().getLogService().createForwardingService(_ -> redirecting);
  }

  @Test
  void pipelinedAppendsSucceedInOrderAcrossMove() {
    submitMove(DESTINATION);
    appendUntil(() -> findPartition(DESTINATION) != null);
    int countAtActivation = results.size();
    appendUntil(() -> results.size() == countAtActivation + 50);

    assertAppendsSucceed();
  }

  @Test
  void pipelinedAppendsStayInOrderWhenThePartitionReturns() {
    for (int groupId : List.of(DESTINATION, SOURCE, DESTINATION, SOURCE)) {
      long operationId = submitMove(groupId);
      appendUntil(() -> findPartition(groupId) != null);
      int countAtActivation = results.size();
      appendUntil(() -> results.size() == countAtActivation + 50);
      cluster.waitForSuccess(operationId);
    }

    assertAppendsSucceed();
  }

  @Test
  void nodeThatLeadsNothingAcknowledgesEveryStoredBatch() {
    ScenarioClient other = selectClients(cluster.createTopic("other", 3), DESTINATION).getFirst();
    cluster.transferLeadership(SOURCE, cluster.listVoters(SOURCE).getLast());
    long recordCount = 0;

    for (LogError expected : List.of(LogError.NONE, LogError.NONE)) {
      ProducedBatch batch = other.createFillerBatch();
      assertThat(cluster.waitForResult(other.sendAppend(node, service::append, batch)))
          .isEqualTo(new AppendResult(expected, recordCount, null));
      recordCount += batch.recordCount();
    }

    assertThat(other.getOffsets(other.findLeader()).endOffset()).isEqualTo(recordCount);
  }

  @Test
  void appendWaitsForActivationThatTakesLongerThanTheHold() {
    sealMove();
    appendUntil(() -> !results.isEmpty());
    cluster.runFor(ofSeconds(1));
    frames.stopDropping();

    assertAppendsSucceed();
  }

  @Test
  void proposalOfDeposedLeaderIsRepeatedAtItsSuccessor() {
    cluster.isolateNode(node);
    appendUntil(() -> !results.isEmpty());
    cluster.runFor(ofSeconds(2));
    cluster.getNetwork().heal();

    assertAppendsSucceed();
  }

  @Test
  void appendsBeyondTheBudgetOfTheLeaderAreRepeatedInOrder() {
    ScenarioClient other = selectClients(cluster.createTopic("other", 3), DESTINATION).getFirst();
    movePartition(DESTINATION);
    SimulatedNode leader = client.findLeader();
    List<PeerFrames.Frame> requests =
        frames.recordFrames(
            frame -> frame.hasEndpoint("forward-appends") && frame.isAddressedTo(leader));

    // The leader's budget is used up and released while later appends are on their way.
    List<SimulatedNode> voters = cluster.listVoters(DESTINATION);
    for (int burst = 0; burst < 40; burst++) {
      boolean stalled = burst < 20;
      voters.forEach(voter -> voter.getMachine().findProcess().setIoStalled(stalled));
      for (long bytes = 0; bytes < cluster.getTuning().logTailBytes() / 4; ) {
        ProducedBatch batch = client.createBatch();
        results.put(batch, client.sendAppend(node, service::append, batch));
        bytes += batch.bytes().length + 256;
        // The window of one link can be smaller than the budget.
        for (SimulatedNode sender :
            burst == 0 ? cluster.listVoters(SOURCE) : List.<SimulatedNode>of()) {
          var _ =
              other.sendAppend(
                  sender,
                  sender.findNode().getLogService().createForwardingService(_ -> false)::append,
                  other.createFillerBatch());
        }
      }
      cluster.runFor(Duration.ofNanos(100_000));
    }

    assertAppendsSucceed();
    assertThat(results.keySet()).anyMatch(batch -> countFramesWith(requests, batch) > 1);
  }

  @Test
  void repeatedFrameStoresNothingTwice() {
    ScenarioClient other = selectClients(cluster.createTopic("other", 3), DESTINATION).getFirst();
    ProducedBatch batch = other.createFillerBatch();
    List<PeerFrames.Frame> sent =
        frames.recordFrames(frame -> frame.isAddressedTo(other.findLeader()));
    assertThat(cluster.waitForResult(other.sendAppend(node, service::append, batch)).baseOffset())
        .isZero();

    frames.replayFrames(List.copyOf(sent));
    cluster.runFor(ofSeconds(1));

    assertThat(other.getOffsets(other.findLeader()).endOffset()).isEqualTo(batch.recordCount());
  }

  @Test
  void outcomeIsUnknownOnlyForBatchThatWasSentToUnreachableLeader() {
    openSessionWithDestination();
    cluster.isolateNode(node);
    ProducedBatch batch = client.createBatch();

    for (LogError expected : List.of(LogError.OUTCOME_UNKNOWN, LogError.NOT_LEADER)) {
      assertThat(cluster.waitForResult(client.sendAppend(node, service::append, batch)).error())
          .isEqualTo(expected);
    }
    client.appendBatch(batch);
  }

  @ParameterizedTest
  @ValueSource(strings = {"forward-appends", "forward-results"})
  void lostFrameLeavesNoOutcomeUnknown(String endpoint) {
    ScenarioClient other = selectClients(cluster.createTopic("other", 3), DESTINATION).getFirst();
    cluster.waitForResult(other.sendAppend(node, service::append, other.createFillerBatch()));
    List<PeerFrames.Frame> dropped = frames.dropFrames(frame -> frame.hasEndpoint(endpoint));
    ProducedBatch first = other.createFillerBatch();
    ProducedBatch second = other.createFillerBatch();
    long endOffset = other.getOffsets(other.findLeader()).endOffset();

    CompletableFuture<AppendResult> firstResult = other.sendAppend(node, service::append, first);
    cluster.runFor(ofMillis(50));
    frames.stopDropping();
    CompletableFuture<AppendResult> secondResult = other.sendAppend(node, service::append, second);

    assertThat(cluster.waitForResult(firstResult).baseOffset()).isEqualTo(endOffset);
    assertThat(cluster.waitForResult(secondResult).baseOffset())
        .isEqualTo(endOffset + first.recordCount());
    frames.replayFrames(dropped);
    cluster.runFor(ofSeconds(1));
    assertThat(other.getOffsets(other.findLeader()).endOffset())
        .isEqualTo(endOffset + first.recordCount() + second.recordCount());
  }

  @Test
  void appendsOfOneBurstShareFrame() {
    openSessionWithDestination();
    List<PeerFrames.Frame> requests =
        frames.recordFrames(frame -> frame.hasEndpoint("forward-appends"));

    ScenarioClient.sendRequest(
        node,
        logService -> {
          for (int index = 0; index < 5; index++) {
            ProducedBatch batch = client.createBatch();
            results.put(batch, new CompletableFuture<>());
            logService
                .createForwardingService(_ -> false)
                .append(
                    client.getPartitionId(),
                    batch.bytes().clone(),
                    (error, baseOffset, _, route) ->
                        results.get(batch).complete(new AppendResult(error, baseOffset, route)));
          }
        });
    cluster.runFor(ofMillis(50));

    assertAppendsSucceed();
    assertThat(requests.size()).isBetween(1, 3);
  }

  @Test
  void idempotentAppendsSucceedAcrossSilenceOfLeader() {
    openSessionWithDestination();
    cluster.isolateNode(client.findLeader());

    appendUntil(() -> results.size() == 5);

    assertAppendsSucceed();
    cluster.getNetwork().heal();
  }

  @Test
  void redirectFollowsTheOutcomesOfForwardedAppends() {
    openSessionWithDestination();
    frames.dropFrames(frame -> frame.hasEndpoint("forward-appends"));
    appendUntil(() -> results.size() == 3);
    cluster.runFor(ofMillis(10));
    redirecting = true;
    ProducedBatch batch = client.createBatch();

    CompletableFuture<AppendResult> redirect = client.sendAppend(node, service::append, batch);
    cluster.runFor(ofMillis(50));

    assertThat(redirect).isNotDone();
    frames.stopDropping();
    assertThat(cluster.waitForResult(redirect).route().groupId()).isEqualTo(DESTINATION);
    assertThat(results.values()).allMatch(CompletableFuture::isDone);
    assertAppendsSucceed();
    client.appendBatch(batch);
  }

  @Test
  void forwardedAppendIsRefusedAfterItsClientHasSwitched() {
    ScenarioClient other = selectClients(cluster.createTopic("other", 3), SOURCE).getFirst();
    SimulatedNode successor =
        cluster.listVoters(SOURCE).stream()
            .filter(voter -> voter != node)
            .findFirst()
            .orElseThrow();
    cluster.transferLeadership(SOURCE, successor);
    assertThat(cluster.waitForResult(sendAsSwitchingClient(other, node, 1)).baseOffset()).isZero();
    frames.dropFrames(frame -> frame.hasEndpoint("forward-appends"));
    CompletableFuture<AppendResult> overtaken = sendAsSwitchingClient(other, node, 1);
    CompletableFuture<AppendResult> unrelated = sendAsSwitchingClient(other, node, 2);

    assertThat(cluster.waitForResult(sendAsSwitchingClient(other, successor, 1)).error())
        .isEqualTo(LogError.NONE);
    frames.stopDropping();

    assertThat(cluster.waitForResult(overtaken).error()).isEqualTo(LogError.FENCED_LEADER_EPOCH);
    assertThat(cluster.waitForResult(unrelated).error()).isEqualTo(LogError.NONE);
  }

  private static CompletableFuture<AppendResult> sendAsSwitchingClient(
      ScenarioClient partition, SimulatedNode target, long clientKey) {
    var policy =
        new RedirectPolicy() {
          @Override
          public boolean shouldRedirect(int partitionId) {
            return false;
          }

          @Override
          public OptionalLong findSwitchingClientKey() {
            return OptionalLong.of(clientKey);
          }
        };
    return partition.sendAppend(
        target,
        target.findNode().getLogService().createForwardingService(policy)::append,
        partition.createFillerBatch());
  }

  private void openSessionWithDestination() {
    movePartition(DESTINATION);
    appendUntil(() -> !results.isEmpty());
    assertAppendsSucceed();
  }

  private static long countFramesWith(List<PeerFrames.Frame> requests, ProducedBatch batch) {
    String content = new String(batch.bytes(), StandardCharsets.ISO_8859_1);
    return requests.stream()
        .filter(frame -> new String(frame.bytes(), StandardCharsets.ISO_8859_1).contains(content))
        .count();
  }

  private void appendUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      ProducedBatch batch = client.createBatch();
      results.put(batch, client.sendAppend(node, service::append, batch));
      cluster.runFor(ofMillis(1));
    }
  }

  private void assertAppendsSucceed() {
    results.forEach(
        (batch, result) ->
            assertThat(cluster.waitForResult(result))
                .isEqualTo(new AppendResult(LogError.NONE, client.getOffset(batch), null)));
  }
}
