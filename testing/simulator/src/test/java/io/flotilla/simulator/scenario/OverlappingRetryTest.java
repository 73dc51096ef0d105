package io.flotilla.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Route;
import io.flotilla.simulator.checker.KeyedLog;
import io.flotilla.simulator.checker.KeyedLog.KeyedRecord;
import io.flotilla.simulator.scenario.ScenarioClient.AppendResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retries that have the stored records in batches with other bounds, as Sarama forms them. */
final class OverlappingRetryTest extends ScenarioBase {
  private static final byte VALUE = 1;

  private ScenarioClient other;
  private long firstOffset;

  @BeforeEach
  void appendTwoBatches() {
    other = cluster.createTopic("other", 1).getFirst();
    other.appendFillerBatches(1);
    firstOffset = appendRecords(0, 3, VALUE).baseOffset();
    assertThat(appendRecords(3, 6, VALUE).error()).isEqualTo(LogError.NONE);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2", "4, 6", "2, 5", "3, 7", "5, 9", "1, 9"})
  void recordsGetTheirOffsetsAndAreStoredOnce(int startSequence, int endSequence) {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(appendRecords(startSequence, endSequence, VALUE).baseOffset())
          .isEqualTo(firstOffset + startSequence);
    }

    int recordCount = Math.max(6, endSequence);
    assertThat(getEndOffset()).isEqualTo(firstOffset + recordCount);
    assertThat(appendRecords(recordCount - 1, recordCount + 1, VALUE).baseOffset())
        .isEqualTo(firstOffset + recordCount - 1);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "4, 6", "3, 7", "5, 9"})
  void otherRecordsAreRefused(int startSequence, int endSequence) {
    assertThat(appendRecords(startSequence, endSequence, (byte) 2).error())
        .isEqualTo(LogError.SEQUENCE_CONFLICT);
    assertThat(getEndOffset()).isEqualTo(firstOffset + 6);
  }

  @Test
  void recordsAroundAnotherProducerGetNoOffsetAndTheProducerContinues() {
    other.appendFillerBatches(1);
    long endOffset = getEndOffset();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(appendRecords(4, 8, VALUE))
          .isEqualTo(new AppendResult(LogError.POSSIBLE_DUPLICATE, -1, null));
    }
    assertThat(appendRecords(8, 9, VALUE).baseOffset()).isEqualTo(endOffset + 2);
  }

  private long getEndOffset() {
    return other.getOffsets(other.findLeader()).endOffset();
  }

  /** The key of each record is its sequence. */
  private AppendResult appendRecords(int startSequence, int endSequence, byte value) {
    List<KeyedRecord> records =
        IntStream.range(startSequence, endSequence)
            .mapToObj(sequence -> new KeyedRecord(sequence, (byte) sequence, value))
            .toList();
    byte[] bytes = KeyedLog.encodeBatch(other.getPartitionId(), records).bytes();
    var result = new CompletableFuture<AppendResult>();
    var callback =
        new LogService.AppendCallback() {
          @Override
          public void completeAppend(
              LogError error, long baseOffset, long startOffset, Route route) {
            result.complete(new AppendResult(error, baseOffset, route));
          }

          @Override
          public void compareRecords(byte[] batch, byte[] storedBatch, Consumer<Boolean> handler) {
            handler.accept(RecordBatches.haveEqualContents(batch, storedBatch));
          }
        };
    ScenarioClient.sendRequest(
        other.findLeader(), log -> log.append(other.getPartitionId(), bytes, callback));
    return cluster.waitForResult(result);
  }
}
