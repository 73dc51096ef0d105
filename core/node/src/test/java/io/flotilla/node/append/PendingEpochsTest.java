package io.flotilla.node.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.partition.AppendCommand;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

final class PendingEpochsTest {
  private static final int PRODUCER_ID_POSITION = 43;

  private final PendingEpochs epochs = new PendingEpochs();
  private final AppendCommand command = new AppendCommand();
  private final PendingEpochs.Registration registration = epochs.addCommand(command);

  @Test
  void findsOnlyEarlierEpochsOfTheProducerAndPartitionUntilTheirRemoval() {
    command.addBatch(1, createBatch(7, 3));
    assertThat(epochs.hasFormerEpoch(1, createBatch(7, 3))).isFalse();
    command.addBatch(1, createBatch(7, 2));

    assertThat(epochs.hasFormerEpoch(1, createBatch(7, 3))).isTrue();
    assertThat(epochs.hasFormerEpoch(1, createBatch(8, 3))).isFalse();
    assertThat(epochs.hasFormerEpoch(2, createBatch(7, 3))).isFalse();
    epochs.removeCommand(registration);
    assertThat(epochs.hasFormerEpoch(1, createBatch(7, 4))).isFalse();
  }

  @Test
  void readsEachQueuedBatchOnce() {
    byte[] queued = createBatch(7, 0);
    command.addBatch(1, queued);
    assertThat(epochs.hasFormerEpoch(1, createBatch(7, 1))).isTrue();

    ByteBuffer.wrap(queued).putLong(PRODUCER_ID_POSITION, 8);

    assertThat(epochs.hasFormerEpoch(1, createBatch(8, 1))).isFalse();
  }

  private static byte[] createBatch(long producerId, int epoch) {
    byte[] batch = new byte[RecordBatches.HEADER_BYTES];
    ByteBuffer.wrap(batch)
        .position(PRODUCER_ID_POSITION)
        .putLong(producerId)
        .putShort((short) epoch);
    return batch;
  }
}
