package io.flotilla.coordinator;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.log.RecordBatches;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The value of the only Kafka record in a batch of the offsets topic.
 *
 * @param expectedOffset the end offset that the writer had read up to. At any other offset the
 *     entry is void, which fences a coordinator that has missed an entry of another.
 * @param records encoded {@link GroupRecord}s
 */
record LogEntry(long expectedOffset, List<byte[]> records) {
  private static final Codec<LogEntry> CODEC = Codec.create(LogEntry.class);
  private static final int LENGTH_END_POSITION = 12;
  private static final int CRC_POSITION = 17;
  private static final int CRC_END_POSITION = 21;

  /** Attributes 0, timestamp delta 0, offset delta 0, and the key length -1 in zigzag form. */
  private static final byte[] RECORD_PREFIX = {0, 0, 0, 1};

  /** Reads the batch that starts at {@code position}. */
  static LogEntry decodeBatch(byte[] batches, int position) {
    ByteBuffer source = ByteBuffer.wrap(batches).position(position + RecordBatches.HEADER_BYTES);
    var _ = readLength(source);
    source.position(source.position() + RECORD_PREFIX.length);
    int valueBytes = readLength(source);
    return CODEC.decode(source.limit(source.position() + valueBytes));
  }

  byte[] encodeBatch(long timestampMillis) {
    byte[] value = CODEC.encode(this);
    // The last byte of the record is its header count, 0.
    int recordBytes = RECORD_PREFIX.length + getLengthBytes(value.length) + value.length + 1;
    byte[] batch = new byte[RecordBatches.HEADER_BYTES + getLengthBytes(recordBytes) + recordBytes];
    ByteBuffer target = ByteBuffer.wrap(batch);
    // Base offset, length, leader epoch, magic, CRC, attributes and last offset delta.
    target.putLong(0).putInt(batch.length - LENGTH_END_POSITION).putInt(0).put((byte) 2);
    target.putInt(0).putShort((short) 0).putInt(0);
    // First and highest timestamp, producer ID and epoch, base sequence and record count.
    target.putLong(timestampMillis).putLong(timestampMillis);
    target.putLong(RecordBatches.NO_PRODUCER_ID).putShort((short) -1).putInt(-1).putInt(1);
    writeLength(target, recordBytes);
    writeLength(target.put(RECORD_PREFIX), value.length);
    target.put(value);
    CRC32C crc = new CRC32C();
    crc.update(batch, CRC_END_POSITION, batch.length - CRC_END_POSITION);
    target.putInt(CRC_POSITION, (int) crc.getValue());
    return batch;
  }

  /** A length is a zigzag varint: twice its value, in groups of 7 bits, lowest first. */
  private static int getLengthBytes(int length) {
    return Math.ceilDiv(Integer.SIZE + 1 - Integer.numberOfLeadingZeros(length), 7);
  }

  private static void writeLength(ByteBuffer target, int length) {
    int remaining = length << 1;
    for (; remaining > 0x7f; remaining >>>= 7) {
      target.put((byte) (remaining | 0x80));
    }
    target.put((byte) remaining);
  }

  private static int readLength(ByteBuffer source) {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = source.get();
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value >>> 1;
      }
    }
  }
}
