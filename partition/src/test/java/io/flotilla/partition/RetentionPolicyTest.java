package io.flotilla.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Retention;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetentionPolicyTest implements GroupListener {
  private static final int BATCH_BYTES = 1000;
  private final GroupState state = new GroupState(1, GroupStateTest.openStore(), new byte[0]);

  /** Each segment takes two batches, and each batch has its offset times 1,000 as its timestamp. */
  @BeforeEach
  void appendFiveBatches() {
    state.applyCommand(new GroupCommand.CreatePartitions(new int[] {0}).encode(), 1, 1, this);
    for (int offset = 0; offset < 5; offset++) {
      ByteBuffer batch = ByteBuffer.allocate(BATCH_BYTES);
      batch.putInt(8, BATCH_BYTES - 12).putLong(35, offset * 1000L).putLong(43, -1).putInt(57, 1);
      AppendCommand command = new AppendCommand();
      command.addBatch(0, batch.array());
      state.applyCommand(command.encode(0, 2 * BATCH_BYTES), 1, 1, this);
    }
  }

  private long enforceRetention(Retention retention, long wallClockMillis) {
    GroupCommand.Expiry expiry =
        RetentionPolicy.findExpiry(state.findPartition(0), retention, wallClockMillis);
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
    assertThat(enforceRetention(new Retention(Retention.UNLIMITED, 4000), 0)).isZero();
    assertThat(enforceRetention(new Retention(Retention.UNLIMITED, 3000), 0)).isEqualTo(2);
  }

  @Test
  void deletesASegmentOnlyWhenItsNewestRecordHasExpired() {
    Retention retention = new Retention(500, Retention.UNLIMITED);
    assertThat(enforceRetention(retention, 1500)).isZero();
    assertThat(enforceRetention(retention, 1501)).isEqualTo(2);
  }

  @Test
  void closesAndThenDeletesAnExpiredOpenSegment() {
    Retention retention = new Retention(500, Retention.UNLIMITED);
    assertThat(enforceRetention(retention, 9000)).isEqualTo(4);
    assertThat(enforceRetention(retention, 9000)).isEqualTo(5);
    assertThat(state.findPartition(0).getEndOffset()).isEqualTo(5);
    assertThat(state.findPartition(0).getLocalBytes()).isZero();
  }

  @Override
  public void handleAppend(
      int batchIndex, LogError error, long baseOffset, OwnedPartition partition) {
    assertThat(error).isEqualTo(LogError.NONE);
  }

  @Override
  public void handleOwnershipChange(int partitionId) {}
}
