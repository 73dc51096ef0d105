package io.flotilla.simulator.checker;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.simulated.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * A record batch as its producer sent it. The records are opaque to a node, so they are random
 * bytes.
 *
 * @param firstSendNanos when the first attempt started
 */
public record ProducedBatch(
    int partitionId,
    long producerId,
    int baseSequence,
    int recordCount,
    long firstSendNanos,
    byte[] bytes) {
  private static final int CRC_POSITION = 17;
  private static final int ATTRIBUTES_POSITION = 21;
  private static final int LENGTH_END_POSITION = 12;
  private static final int BASE_TIMESTAMP_POSITION = 27;
  private static final int PRODUCER_EPOCH_POSITION = 51;

  public static ProducedBatch create(
      int partitionId, long producerId, int baseSequence, long nowNanos, RandomGenerator random) {
    return create(partitionId, producerId, baseSequence, random.nextInt(1, 4), nowNanos, random);
  }

  public static ProducedBatch create(
      int partitionId,
      long producerId,
      int baseSequence,
      int recordCount,
      long nowNanos,
      RandomGenerator random) {
    byte[] bytes =
        new byte
            [RecordBatches.HEADER_BYTES + random.nextInt(8, random.nextInt(50) == 0 ? 3_000 : 120)];
    random.nextBytes(bytes);
    return create(
        partitionId,
        producerId,
        baseSequence,
        recordCount,
        nowNanos,
        Arrays.copyOfRange(bytes, RecordBatches.HEADER_BYTES, bytes.length));
  }

  static ProducedBatch create(
      int partitionId,
      long producerId,
      int baseSequence,
      int recordCount,
      long nowNanos,
      byte[] records) {
    byte[] bytes = new byte[RecordBatches.HEADER_BYTES + records.length];
    System.arraycopy(records, 0, bytes, RecordBatches.HEADER_BYTES, records.length);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    buffer.putLong(0).putInt(bytes.length - LENGTH_END_POSITION).putInt(-1).put((byte) 2).putInt(0);
    long timestamp =
        SimulatedProcess.INITIAL_WALL_CLOCK_MILLIS + TimeUnit.NANOSECONDS.toMillis(nowNanos);
    buffer.putShort((short) 0).putInt(recordCount - 1).putLong(timestamp).putLong(timestamp);
    buffer.putLong(producerId).putShort((short) 0).putInt(baseSequence).putInt(recordCount);
    updateCrc(bytes);
    return new ProducedBatch(partitionId, producerId, baseSequence, recordCount, nowNanos, bytes);
  }

  /** Returns a copy in which all records have {@code timestamp}. */
  public ProducedBatch withTimestamp(long timestamp) {
    byte[] copy = bytes.clone();
    ByteBuffer.wrap(copy).position(BASE_TIMESTAMP_POSITION).putLong(timestamp).putLong(timestamp);
    updateCrc(copy);
    return new ProducedBatch(
        partitionId, producerId, baseSequence, recordCount, firstSendNanos, copy);
  }

  /** Returns a copy with the same records, as a client makes one when it raises its epoch. */
  public ProducedBatch withEpoch(int producerEpoch, int newBaseSequence) {
    byte[] copy = bytes.clone();
    ByteBuffer.wrap(copy)
        .position(PRODUCER_EPOCH_POSITION)
        .putShort((short) producerEpoch)
        .putInt(newBaseSequence);
    updateCrc(copy);
    return new ProducedBatch(
        partitionId, producerId, newBaseSequence, recordCount, firstSendNanos, copy);
  }

  private static void updateCrc(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, ATTRIBUTES_POSITION, bytes.length - ATTRIBUTES_POSITION);
    ByteBuffer.wrap(bytes).putInt(CRC_POSITION, (int) crc.getValue());
  }

  BatchId getId() {
    return BatchId.parseBatch(partitionId, bytes);
  }

  /**
   * Returns whether {@code stored} has the same bytes, apart from the fields that a node assigns.
   */
  boolean hasContentOf(StoredBatch stored) {
    return RecordBatches.haveEqualContents(bytes, stored.bytes());
  }
}
