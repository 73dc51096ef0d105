package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Route;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ProducerScenarioTest extends ScenarioBase {
  private static final int MAX_IN_FLIGHT_BATCHES = 5;
  private static final int PRODUCERS_PER_EXPIRY_PASS = 1024;

  @Test
  void retriesAfterMoveGetTheirOriginalOffsets() {
    List<ProducedBatch> window =
        Stream.generate(client::createBatch).limit(MAX_IN_FLIGHT_BATCHES).toList();
    window.subList(0, 2).forEach(client::appendBatch);
    // The rest of the window is stored after Prepare has copied the producer state.
    List<PeerFrames.Frame> prepareResponses = dropResponsesOfDestinationLeader();
    long operationId = submitMove(DESTINATION);
    cluster.waitUntil(() -> !prepareResponses.isEmpty());
    window.subList(2, MAX_IN_FLIGHT_BATCHES).forEach(client::appendBatch);
    frames.stopDropping();
    frames.replayFrames(prepareResponses);
    cluster.waitForSuccess(operationId);

    window.forEach(client::appendBatch);
  }

  @Test
  void retriesBehindManyLaterBatchesGetTheirOriginalOffsets() {
    List<ProducedBatch> stored = Stream.generate(client::createBatch).limit(30).toList();
    stored.subList(0, 10).forEach(client::appendBatch);
    activateMove(DESTINATION);
    stored.subList(10, 30).forEach(client::appendBatch);

    stored.forEach(client::appendBatch);
  }

  @Test
  void lateRetryIsFoundAmongBatchesOfOtherProducers() {
    ScenarioClient shared = cluster.createTopic("shared", 1).getFirst();
    List<ProducedBatch> stored = Stream.generate(shared::createBatch).limit(12).toList();
    SimulatedNode leader = shared.findLeader();
    List<ScenarioClient.AppendResult> results = new ArrayList<>();
    for (ProducedBatch batch : stored) {
      results.add(shared.tryAppend(leader, batch));
      shared.appendFillerBatches(100);
    }

    assertThat(results).allMatch(result -> result.error() == LogError.NONE);
    assertThat(stored.stream().map(batch -> shared.tryAppend(leader, batch))).isEqualTo(results);
  }

  @Test
  void lateBatchWithOtherRecordsIsRefused() {
    ProducedBatch stored = client.createBatch();
    client.appendBatch(stored);
    client.appendBatches(2 * MAX_IN_FLIGHT_BATCHES);

    for (int recordCount : List.of(stored.recordCount(), stored.recordCount() + 1)) {
      ProducedBatch rebuilt =
          ProducedBatch.create(
              client.getPartitionId(),
              stored.producerId(),
              stored.baseSequence(),
              recordCount,
              0,
              cluster.getSimulation().getRandom());
      assertThat(client.tryAppend(client.findLeader(), rebuilt).error())
          .isEqualTo(LogError.SEQUENCE_CONFLICT);
    }
  }

  @Test
  void lateRetryOfBatchThatRetentionDeletedHasUnknownOutcome() {
    ScenarioClient expiring = cluster.createTopic("expiring", 1).getFirst();
    ProducedBatch stored = expiring.createBatch();
    expiring.appendBatch(stored);
    expiring.appendBytes(1_000_000);
    cluster.setRetentionBytes("expiring", 100_000);
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    SimulatedNode leader = expiring.findLeader();
    assertThat(expiring.getOffsets(leader).startOffset()).isPositive();

    assertThat(expiring.tryAppend(leader, stored).error()).isEqualTo(LogError.OUTCOME_UNKNOWN);
  }

  @Test
  void storedBatchesThatAreRenumberedForNewEpochAreRefused() {
    List<ProducedBatch> stored = Stream.generate(client::createBatch).limit(3).toList();
    stored.forEach(client::appendBatch);
    activateMove(DESTINATION);
    int epoch = 0;

    for (ProducedBatch batch : stored) {
      assertThat(client.tryAppend(client.findLeader(), batch.withEpoch(++epoch, 0)).error())
          .isEqualTo(LogError.POSSIBLE_DUPLICATE);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, OUTCOME_UNKNOWN", "1, POSSIBLE_DUPLICATE"})
  void overlapIsPermanentErrorIfStoredBatchHasBegunEpoch(int storedEpoch, LogError expected) {
    ScenarioClient other = cluster.createTopic("other", 1).getFirst();
    SimulatedNode leader = other.findLeader();
    ProducedBatch stored = other.createBatch().withEpoch(storedEpoch, 0);
    byte[] overlapping = other.createBatch().withEpoch(storedEpoch + 1, 0).bytes();
    assertThat(other.tryAppend(leader, stored).error()).isEqualTo(LogError.NONE);
    var result = new CompletableFuture<LogError>();
    var callback =
        new LogService.AppendCallback() {
          @Override
          public void completeAppend(
              LogError error, long baseOffset, long startOffset, Route route) {
            result.complete(error);
          }

          @Override
          public void detectOverlap(byte[] batch, byte[] storedBatch, Consumer<Boolean> handler) {
            handler.accept(true);
          }
        };

    ScenarioClient.sendRequest(
        leader, log -> log.append(other.getPartitionId(), overlapping, callback));

    assertThat(cluster.waitForResult(result)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void renumberedBatchIsRefusedIfItsOriginalIsUncommitted(int earlierBatchCount) {
    client.changeProducerId();
    client.appendBatches(earlierBatchCount);
    SimulatedNode leader = client.findLeader();
    ProducedBatch batch = client.createBatch();

    var original = client.sendAppend(leader, batch);
    ProducedBatch renumbered = batch.withEpoch(1, 0);

    assertThat(client.tryAppend(leader, renumbered).error()).isEqualTo(LogError.UNAVAILABLE);
    assertThat(cluster.waitForResult(original).error()).isEqualTo(LogError.NONE);
    assertThat(client.tryAppend(leader, renumbered).error()).isEqualTo(LogError.POSSIBLE_DUPLICATE);
  }

  @Test
  void newEpochIsAcceptedByLeaderWhoseEarlierProposalHasExpired() {
    ScenarioClient other = cluster.createTopic("other", 1).getFirst();
    other.appendBatches(1);
    SimulatedNode leader = other.findLeader();
    int groupId = leader.findNode().getClusterView().findRoute(other.getPartitionId()).groupId();
    cluster.isolateNode(leader);
    // The last index of these entries exceeds that of the log which replaces them.
    for (int i = 0; i < 10; i++) {
      var _ = other.sendAppend(leader, other.createBatch());
      cluster.runFor(ofMillis(2));
    }
    assertThat(other.tryAppend(leader, other.createBatch()).error())
        .isEqualTo(LogError.OUTCOME_UNKNOWN);

    cluster.getNetwork().heal();
    cluster.waitForFullReplication();
    cluster.transferLeadership(groupId, leader);

    assertThat(other.tryAppend(leader, other.createBatch().withEpoch(1, 0)).error())
        .isEqualTo(LogError.NONE);
  }

  @Test
  void newEpochIsNotRefusedForAppendsOfOtherProducers() {
    ScenarioClient other = cluster.createTopic("other", 1).getFirst();
    other.appendBatches(1);
    SimulatedNode leader = other.findLeader();

    var _ = other.sendAppend(leader, other.createFillerBatch());

    assertThat(other.tryAppend(leader, other.createBatch().withEpoch(1, 0)).error())
        .isEqualTo(LogError.NONE);
  }

  @Test
  void newEpochTakesOtherRecordsAtOnceAndEqualOnesNever() {
    ScenarioClient other = cluster.createTopic("other", 1).getFirst();
    other.appendBatches(MAX_IN_FLIGHT_BATCHES);
    ProducedBatch batch = other.createBatch();

    SimulatedNode leader = other.findLeader();

    assertThat(other.tryAppend(leader, batch.withEpoch(1, 0)).error()).isEqualTo(LogError.NONE);
    for (int epoch : List.of(34, 30_000)) {
      assertThat(other.tryAppend(leader, batch.withEpoch(epoch, 0)).error())
          .isEqualTo(LogError.POSSIBLE_DUPLICATE);
    }
    assertThat(other.tryAppend(leader, other.createBatch().withEpoch(30_001, 0)).error())
        .isEqualTo(LogError.NONE);
  }

  @Test
  void appendThatNextLeaderCommitsIsReportedAsUnknownAndStoredOnce() {
    SimulatedNode leader = cluster.waitForLeader(SOURCE);
    frames.dropFrames(frame -> frame.isAddressedTo(leader));
    ProducedBatch batch = client.createBatch();

    assertThat(client.tryAppend(leader, batch).error()).isEqualTo(LogError.OUTCOME_UNKNOWN);
    assertThat(client.getOffsets(cluster.waitForLeader(SOURCE)).endOffset())
        .isEqualTo(client.getEndOffset());
    client.appendBatch(batch);
  }

  @Test
  void refusedAppendIsNotStored() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    ProducedBatch batch = client.createBatch();

    assertThat(client.tryAppend(voters.getLast(), batch).error()).isEqualTo(LogError.NOT_LEADER);
    cluster.runFor(ofSeconds(1));
    assertThat(client.getOffsets(voters.getFirst()).endOffset()).isEqualTo(client.getOffset(batch));
    client.appendBatch(batch);
  }

  @Test
  void retryOfOverwrittenAppendIsStoredAndNotTakenForDuplicate() {
    SimulatedNode leader = cluster.waitForLeader(SOURCE);
    cluster.isolateNode(leader);
    ProducedBatch batch = client.createBatch();
    var original = client.sendAppend(leader, batch);
    cluster.runFor(ofMillis(20));
    assertThat(client.tryAppend(leader, batch).error()).isEqualTo(LogError.OUTCOME_UNKNOWN);
    assertThat(cluster.waitForResult(original).error()).isEqualTo(LogError.OUTCOME_UNKNOWN);

    cluster.waitForLeader(SOURCE);
    cluster.getNetwork().heal();
    cluster.transferLeadership(SOURCE, leader);
    assertThat(client.getOffsets(leader).endOffset()).isEqualTo(client.getOffset(batch));
    client.appendBatch(batch);
  }

  @Test
  void appendIsNotAcknowledgedByEntryOfAnotherTermAtItsIndex() {
    SimulatedNode leader = cluster.waitForLeader(SOURCE);
    cluster.isolateNode(leader);
    ProducedBatch first = client.createBatch();
    ProducedBatch second = client.createBatch();
    var firstResult = client.sendAppend(leader, first);
    cluster.runFor(ofMillis(1));
    var secondResult = client.sendAppend(leader, second);
    cluster.runFor(ofMillis(1));
    leader.getMachine().findProcess().pause();
    // The next leader's no-op takes the index of the first append, and the retry that of the
    // second.
    cluster.waitUntil(() -> !leader.equals(cluster.findLeader(SOURCE)));
    assertThat(client.tryAppend(cluster.waitForLeader(SOURCE), first).error())
        .isEqualTo(LogError.NONE);
    cluster.getNetwork().heal();
    leader.getMachine().findProcess().resume();

    assertThat(cluster.waitForResult(firstResult).error()).isEqualTo(LogError.OUTCOME_UNKNOWN);
    assertThat(cluster.waitForResult(secondResult).error()).isEqualTo(LogError.OUTCOME_UNKNOWN);
    client.appendBatch(second);
  }

  @Test
  void replicasWithDifferentClocksAgreeThatRetryIsDuplicate() {
    ProducedBatch batch = client.createBatch();
    client.appendBatch(batch);
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    voters.get(1).getMachine().findProcess().shiftWallClock(Duration.ofDays(365).toMillis());
    voters.get(2).getMachine().findProcess().shiftWallClock(-Duration.ofDays(365).toMillis());

    for (SimulatedNode voter : voters.reversed()) {
      cluster.transferLeadership(SOURCE, voter);
      for (int i = 0; i < PRODUCERS_PER_EXPIRY_PASS; i++) {
        client.changeProducerId();
        client.appendBatches(1);
      }
      client.appendBatch(batch);
    }
  }

  @Test
  void retryOfBatchThatRetentionDeletedHasUnknownOutcome() {
    ScenarioClient expiring = cluster.createTopic("expiring", 1).getFirst();
    ProducedBatch stored = expiring.createBatch();
    expiring.appendBatch(stored);
    expiring.changeProducerId();
    expiring.appendFillerBatches(1000);
    cluster.setRetentionBytes("expiring", 10_000);
    cluster.runFor(ScenarioCluster.CHECKPOINT_DURATION);
    SimulatedNode leader = expiring.findLeader();
    assertThat(expiring.getOffsets(leader).startOffset()).isPositive();
    long endOffset = expiring.getOffsets(leader).endOffset();
    ProducedBatch rebuilt =
        ProducedBatch.create(
            expiring.getPartitionId(),
            stored.producerId(),
            stored.baseSequence(),
            stored.recordCount(),
            0,
            cluster.getSimulation().getRandom());

    for (ProducedBatch retry : List.of(rebuilt, stored)) {
      assertThat(expiring.tryAppend(leader, retry))
          .isEqualTo(new ScenarioClient.AppendResult(LogError.OUTCOME_UNKNOWN, -1, null));
    }
    assertThat(expiring.getOffsets(leader).endOffset()).isEqualTo(endOffset);
  }

  @ParameterizedTest
  @CsvSource({"0, 10", "2, 2", "0, 1", "1, 2", "0, 3"})
  void otherRecordsUnderStoredSequencesAreRefused(int baseSequence, int recordCount) {
    client.changeProducerId();
    ProducedBatch stored = client.createBatch();
    for (; stored.recordCount() != 3; stored = client.createBatch()) {
      client.appendBatch(stored);
    }
    client.appendBatch(stored);
    ProducedBatch rebuilt =
        ProducedBatch.create(
            client.getPartitionId(),
            stored.producerId(),
            stored.baseSequence() + baseSequence,
            recordCount,
            0,
            cluster.getSimulation().getRandom());

    assertThat(client.tryAppend(cluster.waitForLeader(SOURCE), rebuilt))
        .isEqualTo(new ScenarioClient.AppendResult(LogError.SEQUENCE_CONFLICT, -1, null));
    client.appendBatch(stored);
  }
}
