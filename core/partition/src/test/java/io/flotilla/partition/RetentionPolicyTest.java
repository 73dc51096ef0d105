package io.flotilla.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Retention;
import io.flotilla.storage.segment.SegmentStore;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetentionPolicyTest implements GroupListener {
  private static final int BATCH_BYTES = 1000;
  private final SegmentStore store = GroupStateTest.openStore();
  private final GroupState state = new GroupState(1, store, new byte[0]);
  private long lastStepMillis;

  /** Each segment takes two batches, and each batch is appended at its offset times 1,000 ms. */
  @BeforeEach
  void appendFiveBatches() {
    state.applyCommand(new GroupCommand.CreatePartitions(new int[] {0}).encode(), 1, 1, this);
    for (int offset = 0; offset < 5; offset++) {
      appendBatch(2 * BATCH_BYTES);
      advanceAgesTo(offset * 1000L);
    }
  }

  private void appendBatch(int segmentBytes) {
    ByteBuffer batch = ByteBuffer.allocate(BATCH_BYTES);
    batch.putInt(8, BATCH_BYTES - 12).putLong(43, -1).putInt(57, 1);
    AppendCommand command = new AppendCommand();
    command.addBatch(0, batch.array());
    state.applyCommand(command.encode(0, segmentBytes), 1, 1, this);
  }

  private void advanceAgesTo(long nowMillis) {
    state.applyCommand(
        new GroupCommand.AdvanceAges(nowMillis - lastStepMillis).encode(), 1, 1, this);
    lastStepMillis = nowMillis;
  }

  private long enforceRetention(Retention retention, long nowMillis) {
    advanceAgesTo(nowMillis);
    OwnedPartition partition = state.findPartition(0);
    GroupCommand.Expiry expiry =
        RetentionPolicy.findExpiry(partition, retention, partition.getAges());
    if (expiry != null) {
      state.applyCommand(new GroupCommand.ExpireSegments(List.of(expiry)).encode(), 1, 1, this);
    }
    return state.findPartition(0).getStartOffset();
  }

  @Test
  void keepsEverythingByDefault() {
    assertThat(enforceRetention(Retention.FOREVER, Long.MAX_VALUE)).isZero();
  }

  @Test
  void keepsAtLeastTheSizeLimit() {
    assertThat(enforceRetention(new Retention(Retention.UNLIMITED, 4000), 4000)).isZero();
    assertThat(enforceRetention(new Retention(Retention.UNLIMITED, 3000), 4000)).isEqualTo(2);
  }

  @Test
  void historyBeforeResumeGapIsExemptFromSizeLimitUntilItIsCleaned() {
    var retention = new Retention(Retention.UNLIMITED, 3000);
    OwnedPartition partition = state.findPartition(0);
    assertThat(RetentionPolicy.exemptUncleanedHistory(partition, retention)).isEqualTo(retention);
    partition.skipToOffset(1L << 40, store);
    var raised = new Retention(Retention.UNLIMITED, 3000 + partition.getLocalBytes());
    appendBatch(BATCH_BYTES);
    assertThat(RetentionPolicy.exemptUncleanedHistory(partition, retention)).isEqualTo(raised);

    finishPass(new CleaningStep.Finish(5, 0, /* tombstoneEndOffset= */ 2));
    assertThat(RetentionPolicy.exemptUncleanedHistory(partition, retention)).isEqualTo(raised);

    finishPass(new CleaningStep.Finish(5, /* expiredTombstoneOffset= */ 2, 0));
    assertThat(RetentionPolicy.exemptUncleanedHistory(partition, retention)).isEqualTo(retention);
  }

  private void finishPass(CleaningStep.Finish finish) {
    state.findPartition(0).applyCleaningStep(1, new CleaningStep.Begin(), 1, store);
    state.findPartition(0).applyCleaningStep(1, finish, 1, store);
  }

  @Test
  void deletesASegmentOnlyWhenItsNewestRecordHasExpired() {
    Retention retention = new Retention(3500, Retention.UNLIMITED);
    assertThat(enforceRetention(retention, 4500)).isZero();
    assertThat(enforceRetention(retention, 4501)).isEqualTo(2);
  }

  @Test
  void closesAndThenDeletesAnExpiredOpenSegment() {
    Retention retention = new Retention(500, Retention.UNLIMITED);
    assertThat(enforceRetention(retention, 9000)).isEqualTo(4);
    assertThat(enforceRetention(retention, 9000)).isEqualTo(5);
    assertThat(state.findPartition(0).getEndOffset()).isEqualTo(5);
    assertThat(state.findPartition(0).getLocalBytes()).isZero();
  }

  @Test
  void keepsTwoMarksForTheOpenSegment() {
    for (int offset = 5; offset < 100; offset++) {
      appendBatch(Integer.MAX_VALUE);
      advanceAgesTo(offset * 1000L);
    }

    assertThat(state.findPartition(0).getAges().marks())
        .filteredOn(mark -> mark.endOffset() > 4)
        .containsExactly(new AppendAges.Mark(5, 95_000), new AppendAges.Mark(100, 0));
  }

  @Test
  void firstStepAfterMoveAddsNoAge() {
    OwnedPartition partition = state.findPartition(0);
    AppendAges ages = partition.getAges();
    assertThat(ages.skipNextStep().advanceAges(600_000, partition)).isEqualTo(ages);
  }

  @Override
  public void handleAppend(
      int batchIndex, LogError error, long baseOffset, OwnedPartition partition) {
    assertThat(error).isEqualTo(LogError.NONE);
  }

  @Override
  public void handleOwnershipChange(int partitionId) {}
}
