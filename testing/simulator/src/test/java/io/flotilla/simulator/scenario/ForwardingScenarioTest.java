package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.scenario.ScenarioClient.AppendResult;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client that keeps sending to the first leader of its partition. */
final class ForwardingScenarioTest extends ScenarioBase {
  private final Map<ProducedBatch, CompletableFuture<AppendResult>> results = new LinkedHashMap<>();
  private SimulatedNode node;
  private LogService.Appender appender;

  @BeforeEach
  void createAppender() {
    node = cluster.waitForLeader(SOURCE);
    appender = node.findNode().getLogService().createForwardingAppender();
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
  void nodeThatLeadsNothingReportsOneStoredBatchAsUnknown() {
    ScenarioClient other = selectClients(cluster.createTopic("other", 3), DESTINATION).getFirst();
    cluster.transferLeadership(SOURCE, cluster.listVoters(SOURCE).getLast());
    long recordCount = 0;

    for (LogError expected : List.of(LogError.OUTCOME_UNKNOWN, LogError.NONE)) {
      ProducedBatch batch = other.createFillerBatch();
      assertThat(cluster.waitForResult(other.sendAppend(node, appender, batch)))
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
    movePartition(DESTINATION);
    SimulatedNode leader = client.findLeader();
    List<PeerFrames.Frame> requests =
        frames.recordFrames(
            frame -> frame.hasEndpoint("forward-append") && frame.isAddressedTo(leader));

    // The leader's budget is used up and released while later appends are on their way.
    for (int burst = 0; burst < 40; burst++) {
      for (long bytes = 0; bytes < cluster.getTuning().logTailBytes() / 4; ) {
        ProducedBatch batch = client.createBatch();
        results.put(batch, client.sendAppend(node, appender, batch));
        bytes += batch.bytes().length + 256;
      }
      cluster.runFor(Duration.ofNanos(100_000));
    }

    assertAppendsSucceed();
    assertThat(requests.size()).isGreaterThan(results.size());
  }

  @Test
  void repeatedFrameStoresNothingTwice() {
    ScenarioClient other = selectClients(cluster.createTopic("other", 3), DESTINATION).getFirst();
    ProducedBatch batch = other.createFillerBatch();
    List<PeerFrames.Frame> sent =
        frames.recordFrames(frame -> frame.isAddressedTo(other.findLeader()));
    assertThat(cluster.waitForResult(other.sendAppend(node, appender, batch)).baseOffset())
        .isZero();

    frames.replayFrames(List.copyOf(sent));
    cluster.runFor(ofSeconds(1));

    assertThat(other.getOffsets(other.findLeader()).endOffset()).isEqualTo(batch.recordCount());
  }

  @Test
  void clientIsRedirectedAfterLeaderWasUnreachable() {
    movePartition(DESTINATION);
    cluster.isolateNode(node);
    ProducedBatch batch = client.createBatch();

    for (LogError expected : List.of(LogError.OUTCOME_UNKNOWN, LogError.NOT_LEADER)) {
      assertThat(cluster.waitForResult(client.sendAppend(node, appender, batch)).error())
          .isEqualTo(expected);
    }
    client.appendBatch(batch);
  }

  private void appendUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      ProducedBatch batch = client.createBatch();
      results.put(batch, client.sendAppend(node, appender, batch));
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
