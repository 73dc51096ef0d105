package io.flotilla.node.cleaner;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import com.sun.management.ThreadMXBean;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RecordCompressor;
import io.flotilla.kafka.batch.BackgroundRecordParser;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Passes with the server's codecs. Kafka's library writes the input and parses the output. */
class RecordFilterTest {
  private static final RecordCompressor COMPRESSOR =
      new BackgroundRecordParser(Runnable::run, Runnable::run, Integer.MAX_VALUE);
  private static final List<Compression> COMPRESSIONS =
      List.of(
          Compression.NONE,
          Compression.gzip().level(9).build(),
          Compression.snappy().build(),
          Compression.lz4().level(12).build(),
          Compression.zstd().level(9).build());
  private static final long MAX_ALLOCATED_BYTES = 32 << 20;

  private final Random random = new Random(1);
  private final List<SimpleRecord> appendedRecords = new ArrayList<>();
  private List<byte[]> reads = new ArrayList<>();
  private long cleanEndOffset;
  private long tombstoneEndOffset;

  static IntStream listSeeds() {
    return IntStream.range(0, 12);
  }

  static List<Compression> listCodecs() {
    return COMPRESSIONS.subList(1, COMPRESSIONS.size());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsLatestValuesAndReturnsNoDeletedKey(int seed) throws IOException {
    random.setSeed(seed);
    for (int step = 0; step < 25; step++) {
      SimpleRecord[] records = new SimpleRecord[random.nextInt(1, 12)];
      for (int index = 0; index < records.length; index++) {
        records[index] = createRecord(random.nextInt(30), createRandomValue());
      }
      if (step == seed) {
        appendUnrewritableBatch(100, records);
      } else {
        appendBatch(COMPRESSIONS.get(random.nextInt(COMPRESSIONS.size())), records);
      }
      if (random.nextInt(3) == 0) {
        runPass(/* maxMapBytes= */ 384 << random.nextInt(3));
      }
    }
    appendBatch(Compression.NONE, createRecord(100, null), createRecord(101, new byte[0]));

    for (int pass = 0; pass < 3; pass++) {
      assertThat(runPass()).isTrue();
    }

    assertThat(readOffsets()).containsExactlyInAnyOrderElementsOf(findLatestOffsets().values());
  }

  @Test
  void keepsTombstoneOfValueInBatchThatMustStayWhole() throws IOException {
    appendUnrewritableBatch(1, createRecord(2, new byte[1]));
    appendBatch(Compression.NONE, createRecord(2, null), createRecord(3, new byte[1]));
    appendBatch(Compression.NONE, createRecord(3, new byte[2]));

    for (int pass = 0; pass < 3; pass++) {
      assertThat(runPass()).isFalse();
    }

    assertThat(readOffsets()).containsExactly(0L, 1L, 2L, 4L);
  }

  @ParameterizedTest
  @MethodSource("listCodecs")
  void streamsLargeKeyAndValue(Compression compression) throws IOException {
    var large = new SimpleRecord(0, new byte[8 << 20], new byte[8 << 20]);
    appendBatch(compression, createRecord(1, new byte[1]), large, createRecord(1, new byte[2]));

    assertThat(runPass()).isTrue();

    assertThat(readOffsets()).containsExactly(1L, 2L);
  }

  @Test
  void compressesEqualValuesTogether() throws IOException {
    byte[] document = createRandomBytes(800_000);
    appendBatch(
        COMPRESSIONS.getLast(),
        IntStream.range(0, 80)
            .mapToObj(index -> createRecord(index % 79, document))
            .toArray(SimpleRecord[]::new));

    assertThat(runPass()).isTrue();

    assertThat(readOffsets()).hasSize(79);
    byte[] frame = Arrays.copyOfRange(reads.getFirst(), RecordBatches.HEADER_BYTES, 1000);
    assertThat(Zstd.getFrameContentSize(frame)).isGreaterThan(79L * document.length);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void highLevelsYieldValidStreams(int seed) throws IOException {
    random.setSeed(seed);
    var content = new ByteArrayOutputStream();
    while (content.size() < 60_000 * seed + 1) {
      byte[] part = createRandomBytes(random.nextInt(1 << random.nextInt(1, 18)) + 1);
      IntStream.range(0, random.nextInt(1, 5)).forEach(_ -> content.writeBytes(part));
    }
    for (Compression compression : listCodecs()) {
      var compressed = new ByteArrayOutputStream();
      byte[] batch = encodeBatch(compression, createRecord(1, null));

      try (var output = COMPRESSOR.openCompressor(batch, content.size(), compressed, true)) {
        content.writeTo(output);
      }

      var bytes = ByteBuffer.wrap(compressed.toByteArray());
      try (var input = compression.wrapForInput(bytes, (byte) 2, BufferSupplier.NO_CACHING)) {
        assertThat(input.readNBytes(content.size() + 1)).isEqualTo(content.toByteArray());
      }
    }
  }

  /** Sarama's LZ4 blocks have 4 MiB, and Go's zstd and Snappy have longer windows than Kafka's. */
  @ParameterizedTest
  @CsvSource({"LZ4,50000,0", "SNAPPY,50000,0", "SNAPPY,400000,0", "ZSTD,200000,5000000"})
  void highLevelFindsDistantRepetitions(CompressionType codec, int documentBytes, int zeroCount)
      throws IOException {
    byte[] document = Arrays.copyOf(createRandomBytes(documentBytes), documentBytes + zeroCount);
    Compression compression = Compression.of(codec).build();
    byte[] batch = encodeBatch(compression, createRecord(1, null));
    var compressed = new ByteArrayOutputStream();

    try (var output = COMPRESSOR.openCompressor(batch, 8L * document.length, compressed, true)) {
      for (int count = 0; count < 8; count++) {
        output.write(document);
      }
    }

    assertThat(compressed.size()).isLessThan(2 * documentBytes);
    var bytes = ByteBuffer.wrap(compressed.toByteArray());
    try (var input = compression.wrapForInput(bytes, (byte) 2, BufferSupplier.NO_CACHING)) {
      for (int count = 0; count < 8; count++) {
        assertThat(Arrays.equals(input.readNBytes(document.length), document)).isTrue();
      }
    }
  }

  @Test
  void dividesRecordsThatExceedOneBatch() throws IOException {
    byte[] document = createRandomBytes(600_000);
    appendWithLongWindow(
        createRecord(1, new byte[1]),
        createRecord(1, document),
        createRecord(2, createRandomBytes(400_000)),
        createRecord(3, new byte[9 << 20]),
        createRecord(4, document));

    assertThat(runPass()).isTrue();

    assertThat(readOffsets()).containsExactly(1L, 2L, 3L, 4L);
  }

  private boolean runPass() throws IOException {
    return runPass(/* maxMapBytes= */ 1 << 20);
  }

  /** Tombstones expire at once. Returns whether the pass can finish. */
  private boolean runPass(long maxMapBytes) throws IOException {
    long endOffset = appendedRecords.size();
    var filter =
        new RecordFilter(
            new CleaningPlan(
                List.of(), new OffsetRange(cleanEndOffset, endOffset), tombstoneEndOffset, false),
            COMPRESSOR,
            maxMapBytes);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (byte[] read : reads) {
      filter.mapKeys(read);
    }
    List<byte[]> outputs = new ArrayList<>();
    for (byte[] read : reads) {
      long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
      outputs.add(filter.filterBatches(read, 0, endOffset - 1).batches());
      assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
          .isLessThan(MAX_ALLOCATED_BYTES);
      assertThat(outputs.getLast().length).isLessThanOrEqualTo(2 * read.length);
    }
    reads = outputs;
    Map<ByteBuffer, Long> storedOffsets = new HashMap<>();
    readOffsets().forEach(offset -> applyRecord(storedOffsets, offset));
    assertThat(storedOffsets).isEqualTo(findLatestOffsets());
    if (filter.findUncleanedBatchOffset() != null) {
      return false;
    }
    cleanEndOffset = filter.getCleanEndOffset();
    tombstoneEndOffset = filter.getTombstoneEndOffset();
    return true;
  }

  private Map<ByteBuffer, Long> findLatestOffsets() {
    Map<ByteBuffer, Long> offsets = new HashMap<>();
    IntStream.range(0, appendedRecords.size()).forEach(offset -> applyRecord(offsets, offset));
    return offsets;
  }

  private void applyRecord(Map<ByteBuffer, Long> offsets, long offset) {
    SimpleRecord record = appendedRecords.get((int) offset);
    offsets.compute(record.key(), (_, _) -> record.value() == null ? null : offset);
  }

  /** Also checks each batch's header, and that each record is the appended one. */
  private List<Long> readOffsets() {
    List<Long> offsets = new ArrayList<>();
    for (byte[] read : reads) {
      for (var batch : MemoryRecords.readableRecords(ByteBuffer.wrap(read)).batches()) {
        batch.ensureValid();
        List<Record> records = Utils.toList(batch.iterator());
        assertThat(batch.sizeInBytes()).isLessThanOrEqualTo(RecordBatches.MAX_BATCH_BYTES);
        assertThat(batch.baseOffset()).isEqualTo(records.getFirst().offset());
        assertThat(batch.lastOffset()).isEqualTo(records.getLast().offset());
        assertThat(batch.maxTimestamp())
            .isEqualTo(records.stream().mapToLong(Record::timestamp).max().orElseThrow());
        for (Record record : records) {
          assertThat(new SimpleRecord(record))
              .isEqualTo(appendedRecords.get((int) record.offset()));
          offsets.add(record.offset());
        }
      }
    }
    return offsets;
  }

  private void appendBatch(Compression compression, SimpleRecord... records) {
    reads.add(encodeBatch(compression, records));
    appendedRecords.addAll(List.of(records));
  }

  /** The value of {@code key} repeats a document at distances above the cleaner's windows. */
  private void appendUnrewritableBatch(int key, SimpleRecord... others) throws IOException {
    byte[] document = createRandomBytes(600_000);
    ByteBuffer value = ByteBuffer.allocate(10 << 20).put(document).put(9 << 20, document);
    List<SimpleRecord> records = new ArrayList<>(List.of(others));
    records.addFirst(createRecord(key, value.array()));
    appendWithLongWindow(records.toArray(SimpleRecord[]::new));
  }

  private void appendWithLongWindow(SimpleRecord... records) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output = new DataOutputStream(new ZstdOutputStream(bytes, 1).setLong(24))) {
      for (int index = 0; index < records.length; index++) {
        SimpleRecord record = records[index];
        DefaultRecord.writeTo(
            output,
            index,
            record.timestamp() - records[0].timestamp(),
            record.key(),
            record.value(),
            record.headers());
      }
    }
    byte[] template = encodeBatch(Compression.zstd().build(), records);
    reads.add(
        RecordBatches.replaceRecords(
            template,
            new OffsetRange(appendedRecords.size(), appendedRecords.size() + records.length),
            records.length,
            RecordBatches.getMaxTimestamp(template, 0),
            bytes.toByteArray()));
    appendedRecords.addAll(List.of(records));
  }

  private byte[] encodeBatch(Compression compression, SimpleRecord... records) {
    return Utils.toArray(
        MemoryRecords.withRecords(appendedRecords.size(), compression, records).buffer());
  }

  private SimpleRecord createRecord(int key, byte[] value) {
    Header[] headers =
        random.nextBoolean() ? new Header[0] : new Header[] {new RecordHeader("name", new byte[3])};
    return new SimpleRecord(
        random.nextLong(1L << random.nextInt(1, 62)), new byte[] {(byte) key}, value, headers);
  }

  private byte[] createRandomValue() {
    return switch (random.nextInt(3)) {
      case 0 -> null;
      case 1 -> new byte[random.nextInt(80_000)];
      default -> createRandomBytes(random.nextInt(300));
    };
  }

  private byte[] createRandomBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return bytes;
  }
}
