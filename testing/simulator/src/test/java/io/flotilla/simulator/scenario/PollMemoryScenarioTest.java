package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.PollMemory;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.runtime.SharedBudget;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The polls share a budget that admits one reservation at a time. */
final class PollMemoryScenarioTest extends ScenarioBase {
  private static final String CLIENT_ID = "consumer";
  private static final int MAX_BYTES = 1 << 20;

  enum ReadPath {
    DIRECT,
    FORWARDED_LOCALLY,
    FORWARDED
  }

  private record Result(byte[] batches, SharedBudget.Reservation reservation) {}

  private record Poll(LogReader reader, CompletableFuture<Result> result) {}

  private final SharedBudget budget = new SharedBudget(1);

  @ParameterizedTest
  @EnumSource
  void pollsOfOneAppendTakeTurnsBeyondTheirMaxWait(ReadPath path) {
    long offset = client.getEndOffset();
    List<Poll> polls = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      polls.add(startPoll(path, offset, /* minBytes= */ 1, ofSeconds(1), /* unbudgetedBytes= */ 0));
    }
    cluster.runFor(ofMillis(100));
    assertBudgetIsFree();

    client.appendBatches(1);

    while (!polls.isEmpty()) {
      cluster.runFor(ofMillis(200));
      List<Poll> finished = polls.stream().filter(poll -> poll.result.isDone()).toList();
      assertThat(finished).hasSize(1);
      Result result = finished.getFirst().result.join();
      assertThat(RecordBatches.getBaseOffset(result.batches, 0)).isEqualTo(offset);
      result.reservation.release();
      polls.removeAll(finished);
    }
    assertBudgetIsFree();
  }

  @ParameterizedTest
  @EnumSource
  void smallResultNeedsNoReservation(ReadPath path) {
    long offset = client.getEndOffset();
    var batch = client.createBatch();
    client.appendBatch(batch);
    assertThat(budget.tryReserveBytes(CLIENT_ID, 1)).isNotNull();

    Poll poll = startPoll(path, offset, /* minBytes= */ 1, Duration.ZERO, batch.bytes().length);

    assertThat(cluster.waitForResult(poll.result).batches).hasSameSizeAs(batch.bytes());
  }

  @ParameterizedTest
  @EnumSource
  void closedReaderEndsItsWait(ReadPath path) {
    SharedBudget.Reservation other = budget.tryReserveBytes(CLIENT_ID, 1);
    Poll poll = startPoll(path, 0, /* minBytes= */ 1, Duration.ZERO, /* unbudgetedBytes= */ 0);
    cluster.waitUntil(budget::hasWaiters);

    other.release();
    poll.reader.close();
    cluster.runFor(ofSeconds(1));

    assertThat(poll.result).isNotDone();
    assertBudgetIsFree();
  }

  @ParameterizedTest
  @EnumSource
  void pollHoldsNothingWhileItWaitsForMinBytes(ReadPath path) {
    long offset = client.getEndOffset();
    client.appendBatches(1);

    Poll poll = startPoll(path, offset, MAX_BYTES, ofSeconds(2), /* unbudgetedBytes= */ 0);
    cluster.runFor(ofSeconds(1));

    assertThat(poll.result).isNotDone();
    assertBudgetIsFree();
    assertThat(cluster.waitForResult(poll.result).batches).isNotEmpty();
  }

  @Test
  void pollOfUnreachableHistoryHoldsNothing() {
    appendBeyondLogTail();
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    activateMove(DESTINATION);
    cluster.listVoters(SOURCE).forEach(cluster::isolateNode);
    client.appendBatches(1);

    Poll poll = startPoll(ReadPath.DIRECT, 0, 1, Duration.ZERO, /* unbudgetedBytes= */ 0);
    cluster.runFor(ofMillis(50));

    assertThat(poll.result).isNotDone();
    assertBudgetIsFree();
    cluster.getNetwork().heal();
  }

  private void assertBudgetIsFree() {
    SharedBudget.Reservation reservation = budget.tryReserveBytes(CLIENT_ID, 1);
    assertThat(reservation).isNotNull();
    reservation.release();
  }

  private Poll startPoll(
      ReadPath path, long offset, int minBytes, Duration maxWait, int unbudgetedBytes) {
    SimulatedNode node =
        path == ReadPath.FORWARDED ? cluster.waitForLeader(DESTINATION) : client.findLeader();
    LogReader reader =
        path == ReadPath.DIRECT
            ? node.findNode().getLogService().openReader()
            : node.findNode().getLogService().createForwardingService(_ -> false).openReader();
    reader.setPosition(client.getPartitionId(), offset, MAX_BYTES, LogService.ANY_LEADER_EPOCH);
    var memory =
        new PollMemory(
            budget, CLIENT_ID, unbudgetedBytes, node.getMachine().findProcess()::execute);
    var result = new CompletableFuture<Result>();
    reader.poll(
        minBytes,
        MAX_BYTES,
        maxWait.toNanos(),
        memory,
        partitions ->
            result.complete(
                new Result(partitions.getFirst().batches(), memory.takeReservation(partitions))));
    return new Poll(reader, result);
  }
}
