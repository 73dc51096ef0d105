package io.flotilla.simulator.checker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Route;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Shows that each checker rejects a history that breaks its promise. */
final class CheckersTest {
  private static final int PARTITION_ID = 0;

  private final RandomGenerator random = new SplittableRandom(1);
  private final ProducedBatch first = ProducedBatch.create(PARTITION_ID, 1, 0, 0, random);
  private final ProducedBatch second =
      ProducedBatch.create(PARTITION_ID, 1, first.recordCount(), 0, random);

  @Test
  void lostAppendIsDetected() {
    var checker = new AcknowledgedAppendsSurvive();
    acknowledgeBatch(checker, first, 0);
    checker.checkFinalLog(PARTITION_ID, 0, List.of(storeBatch(first, 0, 1)));
    assertThatThrownBy(
            () -> checker.checkFinalLog(PARTITION_ID, 0, List.of(storeBatch(second, 0, 1))))
        .hasMessageStartingWith("Acknowledged append is lost");
  }

  @Test
  void reusedOffsetAndDuplicateAreDetected() {
    Checker checker = createOffsetChecker();
    acknowledgeBatch(checker, first, 0);
    assertThatThrownBy(() -> acknowledgeBatch(checker, first, 9))
        .hasMessageStartingWith("Batch is stored twice");
    var reuseChecker = new OffsetsAreNotReused();
    acknowledgeBatch(reuseChecker, first, 0);
    assertThatThrownBy(() -> acknowledgeBatch(reuseChecker, second, first.recordCount() - 1))
        .hasMessageStartingWith("Offset is reused");
  }

  @Test
  void batchesWithEqualCrcsAreNoDuplicate() {
    Map<Integer, ProducedBatch> batchesByCrc = new HashMap<>();
    ProducedBatch earlier;
    ProducedBatch later;
    do {
      later = ProducedBatch.create(PARTITION_ID, RecordBatches.NO_PRODUCER_ID, -1, 0, random);
      earlier = batchesByCrc.put(RecordBatches.getCrc(later.bytes(), 0), later);
    } while (earlier == null);
    var checker = new ForwardingKeepsOrder();
    checker.recordBatch(this, earlier);
    checker.recordBatch(this, later);
    acknowledgeBatch(checker, earlier, 0);
    acknowledgeBatch(checker, later, 10);

    List<StoredBatch> duplicate = List.of(storeBatch(later, 20, 1));
    assertThatThrownBy(() -> checker.checkFinalLog(PARTITION_ID, 0, duplicate))
        .hasMessageStartingWith("Forwarded append is stored twice");
  }

  @Test
  void gapAndReorderingAreDetected() {
    assertThatThrownBy(
            () ->
                createOffsetChecker()
                    .checkFinalLog(PARTITION_ID, 0, List.of(storeBatch(first, 1, 1))))
        .hasMessageStartingWith("Read is not contiguous");
    assertThatThrownBy(
            () ->
                createOffsetChecker()
                    .checkFinalLog(PARTITION_ID, 0, List.of(storeBatch(second, 0, 1))))
        .hasMessageStartingWith("Producer order is broken");
  }

  @Test
  void readIsStaleOnlyIfItStartedAfterAcknowledgment() {
    var checker = new ReadsSeeAcknowledgedAppends(() -> 100);
    acknowledgeBatch(checker, first, 0);
    checker.handleRead(new ReadResult(PARTITION_ID, 99, 0, 0, List.of()));
    assertThatThrownBy(() -> checker.handleRead(new ReadResult(PARTITION_ID, 101, 0, 0, List.of())))
        .hasMessageStartingWith("Read is stale");
  }

  @Test
  void secondOwnerIsDetected() {
    var checker = new SingleOwner();
    checker.handleRoute(new Route(PARTITION_ID, 5, 1, 1));
    assertThatThrownBy(() -> checker.handleRoute(new Route(PARTITION_ID, 5, 2, 1)))
        .hasMessageStartingWith("Epoch has two owners");
    List<StoredBatch> batches =
        List.of(storeBatch(first, 0, 6), storeBatch(second, first.recordCount(), 5));
    assertThatThrownBy(() -> checker.checkFinalLog(PARTITION_ID, 0, batches))
        .hasMessageStartingWith("Leader epoch decreases");
  }

  @Test
  void earlyExpiryIsDetected() {
    long nowNanos = first.firstSendNanos() + 100_000_000;
    var expired = new ExpiryKeepsLimits(new Retention(99, Retention.UNLIMITED), () -> nowNanos);
    acknowledgeBatch(expired, first, 0);
    expired.handleStartOffset(PARTITION_ID, first.recordCount());
    var retained = new ExpiryKeepsLimits(new Retention(100, Retention.UNLIMITED), () -> nowNanos);
    acknowledgeBatch(retained, first, 0);
    assertThatThrownBy(() -> retained.handleStartOffset(PARTITION_ID, first.recordCount()))
        .hasMessageStartingWith("Batch is deleted early");
  }

  @Test
  void longPauseIsDetected() {
    assertThatThrownBy(() -> acknowledgeBatch(new PauseIsBounded(() -> 2_000_000_001), first, 0))
        .hasMessageStartingWith("Pause is too long");
  }

  private Checker createOffsetChecker() {
    var checker = new OffsetsAreDense();
    checker.handleNewBatch(first);
    checker.handleNewBatch(second);
    return checker;
  }

  private static void acknowledgeBatch(Checker checker, ProducedBatch batch, long baseOffset) {
    checker.handleAttemptEnd(new AppendAttempt(0, batch, null, 0), LogError.NONE, baseOffset);
  }

  private static StoredBatch storeBatch(ProducedBatch batch, long baseOffset, int leaderEpoch) {
    byte[] bytes = batch.bytes().clone();
    RecordBatches.setOffsetAndEpoch(bytes, 0, baseOffset, leaderEpoch);
    return StoredBatch.parseBatches(PARTITION_ID, bytes).getFirst();
  }
}
