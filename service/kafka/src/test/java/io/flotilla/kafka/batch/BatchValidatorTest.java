package io.flotilla.kafka.batch;

import static io.flotilla.kafka.TestBatches.createBatch;
import static io.flotilla.kafka.TestBatches.modifyBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.kafka.TestBatches;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xerial.snappy.Snappy;

class BatchValidatorTest {
  private static final int MAX_DECOMPRESSED_BYTES = 1 << 20;
  private static final int ATTRIBUTES_POSITION = 21;
  private static final int LAST_OFFSET_DELTA_POSITION = 23;
  private static final int MAX_TIMESTAMP_POSITION = 35;
  private static final int RECORD_COUNT_POSITION = 57;
  private static final int RECORDS_POSITION = RecordBatches.HEADER_BYTES;

  private final BatchValidator validator = new BatchValidator();

  static Stream<String> listCodecs() {
    return Stream.of("none", "gzip", "snappy", "lz4", "zstd");
  }

  @ParameterizedTest
  @MethodSource("listCodecs")
  void recordCountMustMatchTheRecords(String codec) throws InvalidBatchException {
    byte[] batch = createBatch(codec, new byte[0], new byte[100_000], new byte[10]);
    validator.validateBatch(batch, MAX_DECOMPRESSED_BYTES);
    checkRefused(
        setRecordCount(batch, 4), Errors.INVALID_RECORD, "has 3 records but recordCount=4");
    checkRefused(setRecordCount(batch, 2), Errors.INVALID_RECORD, "more data after recordCount=2");
    checkRefused(setRecordCount(batch, 0), Errors.INVALID_RECORD, "recordCount=0");
    checkRefused(
        modifyBatch(Arrays.copyOf(batch, batch.length - 5), _ -> {}),
        Errors.INVALID_RECORD,
        "batch");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
  void decompressionStopsAtTheLimit(String codec) {
    checkRefused(
        createBatch(codec, new byte[2 * MAX_DECOMPRESSED_BYTES]),
        Errors.MESSAGE_TOO_LARGE,
        "maxDecompressedBatchBytes=" + MAX_DECOMPRESSED_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "zstd"})
  void overlapNeedsEqualValuesAndTimestamps(String codec) throws InvalidBatchException {
    var first = new SimpleRecord(10, new byte[] {1});
    var second = new SimpleRecord(20, new byte[] {2});
    var otherValue = new SimpleRecord(20, new byte[] {3});
    var otherTimestamp = new SimpleRecord(15, new byte[] {2});
    Compression compression = Compression.of(codec).build();
    byte[] stored = TestBatches.copyBytes(MemoryRecords.withRecords(compression, first, second));

    for (SimpleRecord leading : List.of(first, second, otherValue, otherTimestamp)) {
      byte[] batch = TestBatches.copyBytes(MemoryRecords.withRecords(compression, leading, second));
      assertThat(validator.hasOverlap(stored, batch, MAX_DECOMPRESSED_BYTES))
          .isEqualTo(leading.equals(first) || leading.equals(second));
    }
    byte[] otherEnd =
        TestBatches.copyBytes(MemoryRecords.withRecords(compression, first, otherValue));
    assertThat(validator.hasOverlap(stored, otherEnd, MAX_DECOMPRESSED_BYTES)).isFalse();
  }

  @Test
  void zstdBatchIsUnaffectedByEarlierRefusals() throws InvalidBatchException {
    byte[] value = new byte[300_000];
    new Random(1).nextBytes(value);
    byte[] batch = createBatch("zstd", value);

    checkRefused(
        modifyBatch(Arrays.copyOf(batch, batch.length - 1), _ -> {}),
        Errors.INVALID_RECORD,
        "ends inside a zstd frame");
    checkRefused(
        modifyBatch(Arrays.copyOf(batch, batch.length + 8), _ -> {}),
        Errors.INVALID_RECORD,
        "Cannot decompress");
    checkRefused(
        createBatch("zstd", new byte[2 * MAX_DECOMPRESSED_BYTES]),
        Errors.MESSAGE_TOO_LARGE,
        "maxDecompressedBatchBytes");

    assertThat(validator.validateBatch(batch, MAX_DECOMPRESSED_BYTES))
        .isEqualTo(createBatch("none", value).length - RECORDS_POSITION);
  }

  @ParameterizedTest
  @MethodSource("listCodecs")
  void maxTimestampIsComputedFromTheRecords(String codec) throws InvalidBatchException {
    byte[] expected =
        TestBatches.copyBytes(
            MemoryRecords.withRecords(
                Compression.of(codec).build(),
                new SimpleRecord(5_000, new byte[1]),
                new SimpleRecord(1L << 40, new byte[1]),
                new SimpleRecord(1_000, new byte[1])));
    for (long declaredTimestamp : new long[] {-1, 0, 5_000, 1L << 40, Long.MAX_VALUE}) {
      byte[] batch =
          modifyBatch(
              expected, buffer -> buffer.putLong(MAX_TIMESTAMP_POSITION, declaredTimestamp));
      validator.validateBatch(batch, MAX_DECOMPRESSED_BYTES);
      assertThat(RecordBatches.getMaxTimestamp(batch, 0)).isEqualTo(1L << 40);
      assertThat(batch).isEqualTo(expected);
    }
  }

  @Test
  void invalidHeadersAreRefused() {
    byte[] batch = createBatch(10);
    checkRefused(
        modifyBatch(batch, buffer -> buffer.put(16, (byte) 1)), Errors.INVALID_RECORD, "magic=1");
    checkRefused(
        modifyBatch(batch, buffer -> buffer.putInt(LAST_OFFSET_DELTA_POSITION, 5)),
        Errors.INVALID_RECORD,
        "lastOffsetDelta=5");
    checkRefused(setAttributes(batch, 0x08), Errors.INVALID_RECORD, "attributes=0x0008");
    checkRefused(setAttributes(batch, 0x10), Errors.INVALID_RECORD, "attributes=0x0010");
    checkRefused(setAttributes(batch, 0x20), Errors.INVALID_RECORD, "attributes=0x0020");
    checkRefused(setAttributes(batch, 0x05), Errors.INVALID_RECORD, "codec=5");
    checkRefused(
        modifyBatch(batch, buffer -> buffer.putLong(43, 7)),
        Errors.INVALID_RECORD,
        "baseSequence=-1");
    checkRefused(
        ByteBuffer.allocate(2 * batch.length).put(batch).put(batch).array(),
        Errors.INVALID_RECORD,
        "exactly one batch");
    batch[batch.length - 2]++;
    checkRefused(batch, Errors.CORRUPT_MESSAGE, "crc=");
  }

  @Test
  void invalidRecordsAreRefused() {
    // The record starts with zigzag varints: length, attributes, timestamp, offset, key length.
    byte[] batch = createBatch(10);
    checkRefused(
        modifyBatch(batch, buffer -> buffer.put(RECORDS_POSITION, (byte) 2)),
        Errors.INVALID_RECORD,
        "declaredBytes=1");
    checkRefused(
        modifyBatch(batch, buffer -> buffer.put(RECORDS_POSITION + 3, (byte) 2)),
        Errors.INVALID_RECORD,
        "offsetDelta=1");
    checkRefused(
        modifyBatch(batch, buffer -> buffer.put(RECORDS_POSITION + 4, (byte) 3)),
        Errors.INVALID_RECORD,
        "keyLength=-2");
  }

  @Test
  void rawSnappyIsAcceptedUnlessItsLengthIsImpossible() throws Exception {
    byte[] plain = createBatch(200_000);
    byte[] records = Snappy.compress(Arrays.copyOfRange(plain, RECORDS_POSITION, plain.length));
    byte[] batch =
        setAttributes(
            ByteBuffer.allocate(RECORDS_POSITION + records.length)
                .put(plain, 0, RECORDS_POSITION)
                .put(records)
                .array(),
            2);
    assertThat(validator.validateBatch(batch, MAX_DECOMPRESSED_BYTES))
        .isEqualTo(plain.length - RECORDS_POSITION);
    byte[] twoGigabytes = HexFormat.of().parseHex("f0ffffff07");
    checkRefused(
        modifyBatch(batch, buffer -> buffer.put(RECORDS_POSITION, twoGigabytes)),
        Errors.INVALID_RECORD,
        "declaredBytes=2147483632");
  }

  @ParameterizedTest
  @MethodSource("listCodecs")
  void acceptedMutationsAreReadableByTheJavaConsumer(String codec) {
    var random = new Random(1);
    byte[] original = createBatch(codec, new byte[] {1, 2, 3, 4, 5, 6}, new byte[30], new byte[0]);
    int refusedCount = 0;
    for (int i = 0; i < 3000; i++) {
      byte[] batch =
          modifyBatch(
              original,
              buffer ->
                  buffer.put(
                      random.nextInt(ATTRIBUTES_POSITION, original.length),
                      (byte) random.nextInt()));
      try {
        validator.validateBatch(batch, MAX_DECOMPRESSED_BYTES);
      } catch (InvalidBatchException e) {
        assertThat(e.getError()).isEqualTo(Errors.INVALID_RECORD);
        refusedCount++;
        continue;
      }
      assertThat(MemoryRecords.readableRecords(ByteBuffer.wrap(batch)).records())
          .extracting(record -> record.offset())
          .containsExactly(0L, 1L, 2L);
    }
    assertThat(refusedCount).isBetween(100, 2900);
  }

  private static byte[] setRecordCount(byte[] batch, int recordCount) {
    return modifyBatch(
        batch,
        buffer ->
            buffer
                .putInt(RECORD_COUNT_POSITION, recordCount)
                .putInt(LAST_OFFSET_DELTA_POSITION, recordCount - 1));
  }

  private static byte[] setAttributes(byte[] batch, int attributes) {
    return modifyBatch(batch, buffer -> buffer.putShort(ATTRIBUTES_POSITION, (short) attributes));
  }

  private void checkRefused(byte[] batch, Errors expectedError, String expectedMessagePart) {
    assertThatThrownBy(() -> validator.validateBatch(batch, MAX_DECOMPRESSED_BYTES))
        .hasMessageContaining(expectedMessagePart)
        .isInstanceOfSatisfying(
            InvalidBatchException.class, e -> assertThat(e.getError()).isEqualTo(expectedError));
  }

  @Test
  void importRemovesProducersAndKeepsRecords() throws InvalidBatchException {
    byte[] original = TestBatches.createIdempotentBatch(7, 3);
    byte[] batch = original.clone();
    validator.prepareImport(new BatchImport(0, 0, 0, 100, batch));
    assertThat(RecordBatches.getProducerId(batch, 0)).isEqualTo(RecordBatches.NO_PRODUCER_ID);
    assertThat(RecordBatches.isIntact(batch, 0, batch.length)).isTrue();
    assertThat(RecordBatches.haveEqualRecordBytes(batch, original)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "11, 0, 20",
    "0, 11, 20",
    "0, 0, 10",
    "-1, 0, 20",
    "0, -1, 20",
    "0, 0, 9223372036854775807"
  })
  void importRefusesBatchOutsideItsOffsets(
      long expectedEndOffset, long startOffset, long endOffset) {
    byte[] batch = createBatch(10);
    RecordBatches.setOffsetAndEpoch(batch, 0, 10, 0);
    assertThatThrownBy(
            () ->
                validator.prepareImport(
                    new BatchImport(0, expectedEndOffset, startOffset, endOffset, batch)))
        .hasMessageContaining("must ascend");
  }

  @Test
  void importRefusesTruncatedBatch() {
    byte[] batch = Arrays.copyOf(createBatch(100), 100);
    assertThatThrownBy(() -> validator.prepareImport(new BatchImport(0, 0, 0, 1, batch)))
        .hasMessageContaining("damaged");
  }
}
