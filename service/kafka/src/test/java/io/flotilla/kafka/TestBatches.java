package io.flotilla.kafka;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Builds valid and deliberately invalid record batches. */
public final class TestBatches {
  private TestBatches() {}

  public static byte[] createBatch(String codec, byte[]... values) {
    SimpleRecord[] records =
        Arrays.stream(values).map(SimpleRecord::new).toArray(SimpleRecord[]::new);
    return copyBytes(MemoryRecords.withRecords(Compression.of(codec).build(), records));
  }

  /** Returns a batch of one uncompressed record. */
  public static byte[] createBatch(int valueBytes) {
    return createBatch("none", new byte[valueBytes]);
  }

  /** Returns a batch without a producer ID. kafkajs sends the epoch 0, and other clients -1. */
  public static byte[] createBatchWithEpoch(int recordCount, int producerEpoch) {
    int producerEpochPosition = 51;
    return modifyBatch(
        createBatch("none", new byte[recordCount][10]),
        buffer -> buffer.putShort(producerEpochPosition, (short) producerEpoch));
  }

  public static byte[] createIdempotentBatch(long producerId, int sequence) {
    return copyBytes(
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, producerId, (short) 0, sequence, new SimpleRecord(new byte[10])));
  }

  public static byte[] copyBytes(MemoryRecords records) {
    byte[] bytes = new byte[records.sizeInBytes()];
    records.buffer().get(bytes);
    return bytes;
  }

  /** Returns a modified copy of {@code batch} whose length field and CRC are correct. */
  public static byte[] modifyBatch(byte[] batch, Consumer<ByteBuffer> modification) {
    byte[] modified = batch.clone();
    ByteBuffer buffer = ByteBuffer.wrap(modified);
    modification.accept(buffer);
    var crc = new CRC32C();
    crc.update(modified, 21, modified.length - 21);
    buffer.putInt(8, modified.length - 12).putInt(17, (int) crc.getValue());
    return modified;
  }
}
