package io.flotilla.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader.PartitionData;
import io.flotilla.common.log.RecordBatches;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class FetchStateTest {
  private static final int MAX_BYTES = 50 << 20;

  @Test
  void readerIsCaughtUpAtTheEndOfAllItsPartitions() {
    assertThat(FetchState.isCaughtUp(List.of(createResult(3, 3), createResult(0, 9)), MAX_BYTES))
        .isTrue();
  }

  @Test
  void readerWithASmallPartitionLimitIsNotCaughtUpBeforeTheEnd() {
    assertThat(FetchState.isCaughtUp(List.of(createResult(3, 3), createResult(2, 3)), MAX_BYTES))
        .isFalse();
  }

  @Test
  void responseNearItsLimitCanOmitPartitions() {
    assertThat(FetchState.isCaughtUp(List.of(createResult(1, 1)), /* maxBytes= */ 100)).isFalse();
    assertThat(FetchState.isCaughtUp(List.of(createResult(2000, 2000)), MAX_BYTES)).isFalse();
  }

  @Test
  void readerWithAnErrorIsNotCaughtUp() {
    var error = new PartitionData(1, LogError.NOT_LEADER, -1, -1, new byte[0], null);
    assertThat(FetchState.isCaughtUp(List.of(error), MAX_BYTES)).isFalse();
  }

  private static PartitionData createResult(int batchCount, long endOffset) {
    ByteBuffer batches = ByteBuffer.allocate(batchCount * RecordBatches.HEADER_BYTES);
    for (int offset = 0; offset < batchCount; offset++) {
      batches.put(RecordBatches.createEmptyBatch(offset, 1));
    }
    return new PartitionData(1, LogError.NONE, 0, endOffset, batches.array(), null);
  }
}
