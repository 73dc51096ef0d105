package io.flotilla.kafka.produce;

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

  private boolean isGapPermanent(
      int partitionId, long producerId, int producerEpoch, long nowNanos) {
    PartitionAppend append = createAppend(partitionId, producerId, LogError.SEQUENCE_GAP);
    append.producerEpoch = (short) producerEpoch;
    return adaptError(append, nowNanos) == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
  }

  private Errors adaptError(PartitionAppend append, long nowNanos) {
    errors.adaptError(append, /* deferringRefusals= */ true, nowNanos, nowNanos);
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
