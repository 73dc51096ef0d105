package io.flotilla.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader.PartitionData;
import io.flotilla.common.log.PollMemory;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class PollResponseTest {
  private static final int PARTITION_COUNT = 100;

  @Test
  void batchesThatCannotBeSentAreDroppedAsTheyArrive() {
    var response =
        new PollResponse(
            /* context= */ null, /* maxBytes= */ 128 << 10, PollMemory.createUnlimited());
    for (int partitionId = 0; partitionId < PARTITION_COUNT; partitionId++) {
      response.addError(new Cursor(/* reader= */ null, partitionId), LogError.NONE, null);
    }
    byte[] batch = new byte[1 << 20];
    Arrays.fill(batch, (byte) 1); // A record count of 0 would mark it as the end of a gap.

    for (int index = PARTITION_COUNT - 1; index >= 0; index--) {
      response.setResult(index, new PartitionData(index, LogError.NONE, 0, 1, batch, null));
      assertThat(response.getDeferredCursors()).hasSize(PARTITION_COUNT - 1 - index);
    }

    assertThat(response.collectPartitions())
        .filteredOn(data -> data.batches().length > 0)
        .extracting(PartitionData::partitionId)
        .containsExactly(0);
  }
}
