package io.flotilla.common.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Accessors for the header of a Kafka record batch (magic 2) at a position in an array. */
public final class RecordBatches {
  public static final int HEADER_BYTES = 61;

  /** Kafka's default limit. */
  public static final int MAX_BATCH_BYTES = (1 << 20) + 12;

  /** The producer state stores a batch's record count in 24 bits. */
  public static final int MAX_RECORD_COUNT = (1 << 24) - 1;

  public static final long NO_PRODUCER_ID = -1;

  private static final int CODEC_MASK = 0x07;

  private static final int LENGTH_POSITION = 8;
  private static final int LEADER_EPOCH_POSITION = 12;
  private static final int MAGIC_POSITION = 16;
  private static final int CRC_POSITION = 17;
  private static final int ATTRIBUTES_POSITION = 21;
  private static final int LAST_OFFSET_DELTA_POSITION = 23;
  private static final int BASE_TIMESTAMP_POSITION = 27;
  private static final int MAX_TIMESTAMP_POSITION = 35;
  private static final int PRODUCER_ID_POSITION = 43;
  private static final int PRODUCER_EPOCH_POSITION = 51;
  private static final int BASE_SEQUENCE_POSITION = 53;
  private static final int RECORD_COUNT_POSITION = 57;

  private static final VarHandle SHORT = createView(short[].class);
  private static final VarHandle INT = createView(int[].class);
  private static final VarHandle LONG = createView(long[].class);

  private RecordBatches() {}

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.BIG_ENDIAN);
  }

  public static long getBaseOffset(byte[] bytes, int position) {
    return (long) LONG.get(bytes, position);
  }

  /** Returns the offset after the last one that the batch covers. */
  public static long getEndOffset(byte[] bytes, int position) {
    return getBaseOffset(bytes, position)
        + (int) INT.get(bytes, position + LAST_OFFSET_DELTA_POSITION)
        + 1;
  }

  /**
   * Returns a batch that covers {@code offsetCount} offsets and has no records. Consumers skip it,
   * as they do in a compacted topic of Kafka.
   */
  public static byte[] createEmptyBatch(long baseOffset, int offsetCount) {
    byte[] bytes = new byte[HEADER_BYTES];
    setOffsetAndEpoch(bytes, 0, baseOffset, -1);
    INT.set(bytes, LENGTH_POSITION, HEADER_BYTES - LEADER_EPOCH_POSITION);
    bytes[MAGIC_POSITION] = 2;
    INT.set(bytes, LAST_OFFSET_DELTA_POSITION, offsetCount - 1);
    // The timestamps and the producer's ID, epoch and sequence are all -1.
    Arrays.fill(bytes, BASE_TIMESTAMP_POSITION, RECORD_COUNT_POSITION, (byte) -1);
    INT.set(bytes, CRC_POSITION, computeCrc(bytes, 0, HEADER_BYTES));
    return bytes;
  }

  /**
   * Returns a batch without a producer that has the leader epoch, the codec and the base timestamp
   * of {@code original}, and the encoded {@code records}.
   */
  public static byte[] replaceRecords(
      byte[] original, OffsetRange offsets, int recordCount, long maxTimestamp, byte[] records) {
    byte[] batch = new byte[HEADER_BYTES + records.length];
    System.arraycopy(original, 0, batch, 0, HEADER_BYTES);
    System.arraycopy(records, 0, batch, HEADER_BYTES, records.length);
    LONG.set(batch, 0, offsets.startOffset());
    INT.set(batch, LENGTH_POSITION, batch.length - LEADER_EPOCH_POSITION);
    INT.set(
        batch,
        LAST_OFFSET_DELTA_POSITION,
        Math.toIntExact(offsets.endOffset() - 1 - offsets.startOffset()));
    LONG.set(batch, MAX_TIMESTAMP_POSITION, maxTimestamp);
    INT.set(batch, RECORD_COUNT_POSITION, recordCount);
    clearProducer(batch);
    return batch;
  }

  public static boolean isCompressed(byte[] bytes, int position) {
    return ((short) SHORT.get(bytes, position + ATTRIBUTES_POSITION) & CODEC_MASK) != 0;
  }

  /** Returns the size of the whole batch, header included. */
  public static int getSizeBytes(byte[] bytes, int position) {
    return LEADER_EPOCH_POSITION + (int) INT.get(bytes, position + LENGTH_POSITION);
  }

  public static int getLeaderEpoch(byte[] bytes, int position) {
    return (int) INT.get(bytes, position + LEADER_EPOCH_POSITION);
  }

  public static int getCrc(byte[] bytes, int position) {
    return (int) INT.get(bytes, position + CRC_POSITION);
  }

  public static long getBaseTimestamp(byte[] bytes, int position) {
    return (long) LONG.get(bytes, position + BASE_TIMESTAMP_POSITION);
  }

  public static long getMaxTimestamp(byte[] bytes, int position) {
    return (long) LONG.get(bytes, position + MAX_TIMESTAMP_POSITION);
  }

  public static long getProducerId(byte[] bytes, int position) {
    return (long) LONG.get(bytes, position + PRODUCER_ID_POSITION);
  }

  public static short getProducerEpoch(byte[] bytes, int position) {
    return (short) SHORT.get(bytes, position + PRODUCER_EPOCH_POSITION);
  }

  public static int getBaseSequence(byte[] bytes, int position) {
    return (int) INT.get(bytes, position + BASE_SEQUENCE_POSITION);
  }

  /** Returns the signed distance between two sequences, which wrap from 2^31 - 1 to 0. */
  public static int subtractSequences(int sequence, int otherSequence) {
    return (sequence - otherSequence) << 1 >> 1;
  }

  public static int getRecordCount(byte[] bytes, int position) {
    return (int) INT.get(bytes, position + RECORD_COUNT_POSITION);
  }

  /** Writes the two fields that the server assigns. The batch's CRC does not cover them. */
  public static void setOffsetAndEpoch(
      byte[] bytes, int position, long baseOffset, int leaderEpoch) {
    LONG.set(bytes, position, baseOffset);
    INT.set(bytes, position + LEADER_EPOCH_POSITION, leaderEpoch);
  }

  /** Writes the highest timestamp of the whole {@code batch}, and the CRC, which covers it. */
  public static void setMaxTimestamp(byte[] batch, long maxTimestamp) {
    LONG.set(batch, MAX_TIMESTAMP_POSITION, maxTimestamp);
    INT.set(batch, CRC_POSITION, computeCrc(batch, 0, batch.length));
  }

  /** Removes the producer's ID, epoch and sequence from the whole {@code batch}. */
  public static void clearProducer(byte[] batch) {
    Arrays.fill(batch, PRODUCER_ID_POSITION, RECORD_COUNT_POSITION, (byte) -1);
    INT.set(batch, CRC_POSITION, computeCrc(batch, 0, batch.length));
  }

  /** Gives the whole {@code batch} the producer of {@code source}, and {@code baseSequence}. */
  public static void copyProducer(byte[] source, byte[] batch, int baseSequence) {
    LONG.set(batch, PRODUCER_ID_POSITION, getProducerId(source, 0));
    SHORT.set(batch, PRODUCER_EPOCH_POSITION, getProducerEpoch(source, 0));
    INT.set(batch, BASE_SEQUENCE_POSITION, baseSequence);
    INT.set(batch, CRC_POSITION, computeCrc(batch, 0, batch.length));
  }

  /** Also removes the marks of a transaction and of Kafka's cleaner. The codec stays. */
  public static void clearFlagsAndProducer(byte[] batch) {
    SHORT.set(
        batch,
        ATTRIBUTES_POSITION,
        (short) ((short) SHORT.get(batch, ATTRIBUTES_POSITION) & CODEC_MASK));
    clearProducer(batch);
  }

  /** Returns whether a whole batch with a correct CRC starts at {@code position}. */
  public static boolean isIntact(byte[] bytes, int position, int limit) {
    if (limit - position < HEADER_BYTES || bytes[position + MAGIC_POSITION] != 2) {
      return false;
    }
    int sizeBytes = getSizeBytes(bytes, position);
    if (sizeBytes < HEADER_BYTES || sizeBytes > limit - position) {
      return false;
    }
    return computeCrc(bytes, position, sizeBytes) == getCrc(bytes, position);
  }

  /** Returns whether two whole batches are equal, apart from the fields that the server assigns. */
  public static boolean haveEqualContents(byte[] first, byte[] second) {
    return Arrays.equals(first, CRC_POSITION, first.length, second, CRC_POSITION, second.length);
  }

  /** Like {@link #haveEqualContents}, but also ignores the producer's ID, epoch and sequence. */
  public static boolean haveEqualRecordBytes(byte[] first, byte[] second) {
    return Arrays.equals(
            first,
            ATTRIBUTES_POSITION,
            PRODUCER_ID_POSITION,
            second,
            ATTRIBUTES_POSITION,
            PRODUCER_ID_POSITION)
        && Arrays.equals(
            first,
            RECORD_COUNT_POSITION,
            first.length,
            second,
            RECORD_COUNT_POSITION,
            second.length);
  }

  private static int computeCrc(byte[] bytes, int position, int sizeBytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, position + ATTRIBUTES_POSITION, sizeBytes - ATTRIBUTES_POSITION);
    return (int) crc.getValue();
  }
}
