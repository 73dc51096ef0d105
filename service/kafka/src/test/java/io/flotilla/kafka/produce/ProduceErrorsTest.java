package io.flotilla.kafka.produce;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.kafka.api.ClientProfile;
import io.flotilla.kafka.api.ErrorMapping;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ProduceErrorsTest {
  private final ClientProfile profile = new ClientProfile();
  private final ProduceErrors errors =
      new ProduceErrors(profile, /* gapTimeoutNanos= */ 100, () -> null, /* localNodeId= */ 1);

  @Test
  void gapIsPermanentAfterTheTimeout() {
    assertThat(isGapPermanent(1, 7, 0, 0)).isFalse();
    assertThat(isGapPermanent(1, 7, 0, 99)).isFalse();
    assertThat(isGapPermanent(1, 7, 0, 100)).isTrue();
    assertThat(isGapPermanent(2, 7, 0, 100)).isFalse();
    assertThat(isGapPermanent(1, 8, 0, 100)).isFalse();
  }

  @Test
  void otherOutcomeOrNewEpochRestartsTheTimeout() {
    isGapPermanent(1, 7, 0, 0);
    adaptError(createAppend(1, 7, LogError.NONE), 0);
    assertThat(isGapPermanent(1, 7, 0, 150)).isFalse();
    assertThat(isGapPermanent(1, 7, 1, 300)).isFalse();
    assertThat(isGapPermanent(1, 7, 1, 400)).isTrue();
  }

  @Test
  void retryOfEachPipelinedBatchGetsItsDeferredRefusal() {
    for (Errors expectedError : List.of(Errors.NOT_ENOUGH_REPLICAS, Errors.MESSAGE_TOO_LARGE)) {
      for (int baseSequence = 1; baseSequence <= 5; baseSequence++) {
        PartitionAppend append = createAppend(1, 7, LogError.NONE);
        append.submitted = false;
        append.baseSequence = baseSequence;
        append.error = Errors.MESSAGE_TOO_LARGE;
        assertThat(adaptError(append, 0)).isEqualTo(expectedError);
      }
    }
  }

  @Test
  void delayedSuccessorOfFailedBatchIsAcknowledgedOnlyAtItsRetry() {
    profile.recordApiVersionsRequest((short) 3, "other");
    long delayNanos = MINUTES.toNanos(1);

    adaptError(createBatch(0, LogError.OUTCOME_UNKNOWN), 0);

    assertThat(adaptError(createBatch(10, LogError.NONE), delayNanos))
        .isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(adaptError(createBatch(20, LogError.NONE), 2 * delayNanos))
        .isEqualTo(Errors.REQUEST_TIMED_OUT);
    for (int baseSequence = 0; baseSequence <= 30; baseSequence += 10) {
      assertThat(adaptError(createBatch(baseSequence, LogError.NONE), 2 * delayNanos))
          .isEqualTo(Errors.NONE);
    }
  }

  @Test
  void refusalBeforeSubmissionWithholdsTheNextAcknowledgment() {
    profile.recordApiVersionsRequest((short) 3, "other");
    PartitionAppend refused = createBatch(Integer.MAX_VALUE - 4, LogError.NOT_LEADER);
    refused.submitted = false;

    adaptError(refused, 0);

    assertThat(adaptError(createBatch(5, LogError.NONE), 0)).isEqualTo(Errors.REQUEST_TIMED_OUT);
  }

  @Test
  void producerThatHasContinuedAtAnotherNodeIsAcknowledged() {
    profile.recordApiVersionsRequest((short) 3, "other");

    adaptError(createBatch(0, LogError.NOT_LEADER), 0);

    assertThat(adaptError(createBatch(20, LogError.NONE), 0)).isEqualTo(Errors.NONE);
  }

  /** Returns a batch of 10 records. */
  private static PartitionAppend createBatch(int baseSequence, LogError outcome) {
    PartitionAppend append = createAppend(1, 7, outcome);
    append.baseSequence = baseSequence;
    append.recordCount = 10;
    return append;
  }

  private boolean isGapPermanent(
      int partitionId, long producerId, int producerEpoch, long nowNanos) {
    PartitionAppend append = createAppend(partitionId, producerId, LogError.SEQUENCE_GAP);
    append.producerEpoch = (short) producerEpoch;
    return adaptError(append, nowNanos) == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
  }

  private Errors adaptError(PartitionAppend append, long nowNanos) {
    errors.adaptError(append, /* deferringRefusals= */ true, nowNanos);
    return append.error;
  }

  private static PartitionAppend createAppend(int partitionId, long producerId, LogError outcome) {
    var append = new PartitionAppend(null, "auth", partitionId, new byte[0]);
    append.partitionId = partitionId;
    append.producerId = producerId;
    append.submitted = true;
    append.outcome = outcome;
    append.error = ErrorMapping.mapAppendError(outcome, null);
    return append;
  }
}
