package io.flotilla.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

final class BatchConverterTest {
  @Test
  void abortedRecordsAndMarkersBecomeGaps() {
    SourceLog log =
        new SourceLog()
            .addTransactionalRecords(1, 0, 1)
            .addTransactionalRecords(2, 2)
            .addCommit(1)
            .addTransactionalRecords(1, 4)
            .addAbort(2, 2)
            .addTransactionalRecords(2, 6)
            .addRecords(7)
            .addCommit(2)
            .addAbort(1, 4);

    BatchConverter.Result result = BatchConverter.convertBatches(log.createResponse(), 0);

    assertThat(listRecords(result)).extracting(Record::offset).containsExactly(0L, 1L, 6L, 7L);
    assertThat(result.endOffset()).isEqualTo(10);
    assertThat(result.gaps()).isEmpty();
    RecordBatch first = parseBatch(result.batches().getFirst());
    first.ensureValid();
    assertThat(first.isTransactional()).isFalse();
    assertThat(first.compressionType()).isEqualTo(CompressionType.GZIP);
  }

  @Test
  void batchBeginsWithItsFirstRequestedRecord() {
    BatchConverter.Result result =
        BatchConverter.convertBatches(new SourceLog().addRecords(3, 5, 8, 9).createResponse(), 6);

    assertThat(listRecords(result)).extracting(Record::offset).containsExactly(8L, 9L);
    assertThat(parseBatch(result.batches().getFirst()).baseOffset()).isEqualTo(8);
    assertThat(result.gaps()).containsExactly(new OffsetRange(6, 8));
  }

  @Test
  void cleanedBatchKeepsItsBytes() {
    Compression codec = Compression.gzip().level(1).build();
    var data =
        new SourceLog()
            .addBatch(codec, TimestampType.CREATE_TIME, -1, new byte[10_000], 3, 5, 6, 9)
            .createResponse();

    for (var result :
        List.of(
            BatchConverter.convertBatches(data, 3), BatchConverter.convertWholeBatches(data, 4))) {
      assertThat(result.batches().getFirst()).hasSize(data.records().sizeInBytes());
      assertThat(result.gaps()).containsExactly(new OffsetRange(4, 5), new OffsetRange(7, 9));
    }
  }

  @Test
  void appendTimeBecomesTimestampOfEachRecord() {
    SourceLog log =
        new SourceLog().addBatch(Compression.NONE, TimestampType.LOG_APPEND_TIME, -1, null, 0, 1);

    BatchConverter.Result result = BatchConverter.convertBatches(log.createResponse(), 0);

    assertThat(listRecords(result)).extracting(Record::timestamp).containsExactly(777L, 777L);
    assertThat(parseBatch(result.batches().getFirst()).timestampType())
        .isEqualTo(TimestampType.CREATE_TIME);
  }

  @Test
  void legacyMessagesKeepTheirOffsets() {
    var record = new SimpleRecord(1, new byte[1]);
    var data =
        new FetchResponseData.PartitionData()
            .setRecords(
                MemoryRecords.withRecords(
                    RecordBatch.MAGIC_VALUE_V1,
                    10,
                    Compression.gzip().build(),
                    TimestampType.CREATE_TIME,
                    record,
                    record));

    BatchConverter.Result result = BatchConverter.convertBatches(data, 0);

    assertThat(listRecords(result)).extracting(Record::offset).containsExactly(10L, 11L);
    assertThat(parseBatch(result.batches().getFirst()).magic()).isEqualTo((byte) 2);
  }

  @Test
  void oversizedBatchIsDivided() {
    BatchConverter.Result result = convertValues(new byte[600_000], 0, 1, 2);

    assertThat(result.batches()).hasSize(3);
    assertThat(listRecords(result)).extracting(Record::offset).containsExactly(0L, 1L, 2L);
  }

  @Test
  void divisionOfRepetitiveBatchEndsEarly() {
    byte[] value = new byte[800_000];
    new Random(1).nextBytes(value);
    Compression codec = Compression.zstd().level(12).build();
    long[] offsets = LongStream.range(0, 20).toArray();
    SourceLog log =
        new SourceLog().addBatch(codec, TimestampType.LOG_APPEND_TIME, -1, value, offsets);
    List<Record> records = new ArrayList<>();

    for (long offset = 0; offset < offsets.length; ) {
      BatchConverter.Result result = BatchConverter.convertBatches(log.createResponse(), offset);
      assertThat(result.batches()).hasSizeBetween(1, 5);
      assertThat(result.gaps()).isEmpty();
      records.addAll(listRecords(result));
      offset = result.endOffset();
    }

    assertThat(records.stream().mapToLong(Record::offset).toArray()).isEqualTo(offsets);
    assertThat(records).extracting(Record::value).containsOnly(ByteBuffer.wrap(value));
  }

  @Test
  void negativeTimestampIsEncodedAgain() {
    FetchResponseData.PartitionData data = new SourceLog().addRecords(0, 1).createResponse();
    byte[] batch = Utils.toArray(((MemoryRecords) data.records()).buffer());
    ByteBuffer.wrap(batch).putLong(27, -86_400_000); // The base timestamp.
    RecordBatches.setMaxTimestamp(batch, -86_400_000);
    data.setRecords(MemoryRecords.readableRecords(ByteBuffer.wrap(batch)));

    assertThat(listRecords(BatchConverter.convertBatches(data, 1)))
        .extracting(Record::timestamp)
        .containsExactly(-86_400_000L);
  }

  @Test
  void oversizedRecordIsRefused() {
    assertThatThrownBy(() -> convertValues(new byte[1 << 20], 5)).hasMessageContaining("offset 5");
  }

  @Test
  void damagedBatchGetsNoNewChecksum() {
    FetchResponseData.PartitionData data = new SourceLog().addRecords(0).createResponse();
    ((MemoryRecords) data.records()).buffer().put(RecordBatches.HEADER_BYTES + 6, (byte) 9);

    assertThatThrownBy(() -> BatchConverter.convertBatches(data, 0)).hasMessageContaining("crc");
  }

  private static BatchConverter.Result convertValues(byte[] value, long... offsets) {
    SourceLog log =
        new SourceLog().addBatch(Compression.NONE, TimestampType.CREATE_TIME, -1, value, offsets);
    return BatchConverter.convertBatches(log.createResponse(), 0);
  }

  private static RecordBatch parseBatch(byte[] batch) {
    return MemoryRecords.readableRecords(ByteBuffer.wrap(batch)).firstBatch();
  }

  private static List<Record> listRecords(BatchConverter.Result result) {
    return result.batches().stream()
        .flatMap(batch -> SourceLog.listRecords(batch).stream())
        .toList();
  }
}
