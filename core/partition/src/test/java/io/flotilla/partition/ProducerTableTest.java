package io.flotilla.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ProducerTableTest {
  private static final short EPOCH = 3;
  private final ProducerTable table = new ProducerTable(ProducerRows.EMPTY);
  private long endOffset;

  private void appendBatch(long producerId, int sequence, int recordCount, long nowMillis) {
    int row = table.findRow(producerId);
    if (row == ProducerTable.NO_ROW) {
      row = table.addProducer(producerId, nowMillis);
    }
    table.recordBatch(row, EPOCH, sequence, recordCount, endOffset, nowMillis);
    endOffset += recordCount;
  }

  private LogError checkSequence(long producerId, int epoch, int sequence) {
    return table.checkSequence(table.findRow(producerId), producerId, (short) epoch, sequence);
  }

  @Test
  void retainsTheOffsetsOfFiveBatches() {
    endOffset = (1L << 40) - 7;
    for (int batch = 0; batch < 6; batch++) {
      appendBatch(7, 3 * batch, 3, 0);
    }
    int row = table.findRow(7);
    for (int batch = 1; batch < 6; batch++) {
      assertThat(table.findBaseOffset(row, 3 * batch, 3, endOffset))
          .isEqualTo((1L << 40) - 7 + 3L * batch);
    }
    assertThat(table.findBaseOffset(row, 0, 3, endOffset)).isEqualTo(-1);
    assertThat(table.findBaseOffset(row, 15, 2, endOffset)).isEqualTo(-1);
  }

  @Test
  void checksEpochAndSequence() {
    appendBatch(7, 0, 2, 0);
    assertThat(checkSequence(7, EPOCH, 2)).isEqualTo(LogError.NONE);
    assertThat(checkSequence(7, EPOCH, 3)).isEqualTo(LogError.SEQUENCE_GAP);
    assertThat(checkSequence(7, EPOCH, 0)).isEqualTo(LogError.SEQUENCE_CONFLICT);
    assertThat(checkSequence(7, EPOCH - 1, 2)).isEqualTo(LogError.INVALID_PRODUCER_EPOCH);
    assertThat(checkSequence(7, EPOCH + 1, 2)).isEqualTo(LogError.SEQUENCE_GAP);
    assertThat(checkSequence(7, EPOCH + 1, 0)).isEqualTo(LogError.NONE);
    assertThat(checkSequence(8, EPOCH, 1)).isEqualTo(LogError.SEQUENCE_GAP);
  }

  @Test
  void wrapsSequencesInsideABatch() {
    appendBatch(7, Integer.MAX_VALUE - 1, 5, 0);
    assertThat(checkSequence(7, EPOCH, 3)).isEqualTo(LogError.NONE);
    assertThat(table.findBaseOffset(table.findRow(7), Integer.MAX_VALUE - 1, 5, endOffset))
        .isZero();
  }

  @Test
  void reportsAnExpiredProducerAsUnknown() {
    appendBatch(0, 0, 1, 0);
    for (int producerId = 1; producerId <= ProducerTable.EXPIRY_STEP_ROWS; producerId++) {
      appendBatch(producerId, 0, 1, ProducerTable.EXPIRY_MILLIS + 1);
    }
    assertThat(checkSequence(0, EPOCH, 1)).isEqualTo(LogError.UNKNOWN_PRODUCER);
    assertThat(checkSequence(1, EPOCH, 1)).isEqualTo(LogError.NONE);
  }

  @Test
  void refusesNewProducersRatherThanEvictingRecentOnes() {
    for (int producerId = 0; producerId < ProducerTable.MAX_ROWS; producerId++) {
      appendBatch(producerId, 0, 1, 0);
    }
    assertThat(table.addProducer(1 << 20, ProducerTable.EARLY_EXPIRY_MILLIS))
        .isEqualTo(ProducerTable.NO_ROW);
    assertThat(table.addProducer(1 << 20, ProducerTable.EARLY_EXPIRY_MILLIS + 1)).isZero();
  }

  /** The loop takes milliseconds, or 650 billion reads of a row if each refusal scans the table. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void refusesNewProducersWithoutScanning() {
    for (int producerId = 0; producerId < ProducerTable.MAX_ROWS; producerId++) {
      appendBatch(producerId, 0, 1, 0);
    }
    assertThat(
            LongStream.range(0, 10_000_000)
                .allMatch(i -> table.addProducer((1 << 20) + i, 1) == ProducerTable.NO_ROW))
        .isTrue();
  }

  @Test
  void expiresMergedRowsThatAreOlderThanItsOwn() {
    appendBatch(1, 0, 1, 100);
    ProducerTable destination = new ProducerTable(ProducerRows.EMPTY);
    destination.recordBatch(destination.addProducer(2, 500), EPOCH, 0, 1, 1, 500);
    destination.mergeRows(table.captureRows().get());

    destination.expireProducers(101);

    assertThat(destination.findRow(1)).isEqualTo(ProducerTable.NO_ROW);
    assertThat(destination.getMaxIdleMillis(600)).isEqualTo(100);
  }

  @Test
  void keepsTheMostRecentProducersWhileClientsRestartContinually() {
    int producerCount = 2 * ProducerTable.MAX_ROWS;
    for (int producerId = 0; producerId < producerCount; producerId++) {
      appendBatch(producerId, 0, 1, 200L * producerId);
      assertThat(table.getSizeBytes() / ProducerTable.ROW_WORDS / Long.BYTES)
          .isLessThanOrEqualTo(ProducerTable.TARGET_ROWS + ProducerTable.EXPIRY_STEP_ROWS);
    }
    assertThat(checkSequence(producerCount - ProducerTable.TARGET_ROWS, EPOCH, 1))
        .isEqualTo(LogError.NONE);
    assertThat(checkSequence(0, EPOCH, 1)).isEqualTo(LogError.UNKNOWN_PRODUCER);
  }

  @Test
  void dropsTheOldestEntriesAndRemembersTheirIssuers() {
    long stride = GroupState.PRODUCER_ID_STRIDE;
    table.keepExpiredProducers(endOffset);
    for (int number = 20; number > 0; number--) {
      appendBatch(number * stride, 0, 1, 0);
      table.expireProducers(1);
    }

    table.limitEntries(16, endOffset);

    var restored = new ProducerTable(table.captureRows().get());
    assertThat(restored.getDroppedEndOffset(endOffset)).isEqualTo(6);
    for (int number = 1; number <= 21; number++) {
      assertThat(restored.isExpired(number * stride)).isEqualTo(number <= 14);
      assertThat(restored.mayHaveDropped(number * stride)).isEqualTo(number > 14 && number <= 20);
      assertThat(restored.mayHaveDropped(number * stride + 1)).isFalse();
    }
  }

  @Test
  void keepsACaptureUnchangedByLaterAppends() {
    appendBatch(7, 0, 1, 0);
    Supplier<ProducerRows> capture = table.captureRows();
    appendBatch(7, 1, 1, 0);
    ProducerTable restored = new ProducerTable(capture.get());
    assertThat(restored.checkSequence(restored.findRow(7), 7, EPOCH, 1)).isEqualTo(LogError.NONE);
  }

  @Test
  void rebuildsTheTableFromABaseAndItsChanges() {
    appendBatch(1, 0, 1, 0);
    appendBatch(2, 0, 1, 0);
    long baseOffset = endOffset;
    ProducerTable destination = new ProducerTable(table.getRowsSince(0, endOffset));
    appendBatch(2, 1, 1, 0);
    appendBatch(3, 0, 1, 0);
    ProducerRows changes = table.getRowsSince(baseOffset, endOffset);
    destination.mergeRows(changes);
    assertThat(changes.unpackRows()).hasSize(2 * ProducerTable.ROW_WORDS);
    assertThat(destination.captureRows().get().unpackRows())
        .isEqualTo(table.captureRows().get().unpackRows());
  }

  @Test
  void packsExtremeRowsWithoutLoss() {
    long lastBatch = -1L;
    long[] words = {
      Long.MAX_VALUE,
      0x7fff7fffffffL,
      Long.MIN_VALUE,
      lastBatch,
      1,
      1 << 24 | 5,
      2,
      3,
      0,
      0,
      Long.MAX_VALUE,
      1,
      0,
      0,
      0,
      0
    };
    assertThat(ProducerRows.packRows(words, 2, -1).unpackRows()).isEqualTo(words);
  }
}
