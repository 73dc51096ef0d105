package io.flotilla.partition;

import io.flotilla.common.log.RecordBatches;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/**
 * Builds the log entry that carries a burst of appends.
 *
 * <p>Layout: the byte 1, the leader's wall clock in milliseconds (8 bytes) and the size at which
 * segments roll (4), then for each append the partition ID (4) and the record batch. The clock and
 * the size are in the log so that all replicas use the same values.
 */
public final class AppendCommand {
  static final int HEADER_BYTES = 13;
  private static final byte TYPE = 1;

  private final IntArrayList partitionIds = new IntArrayList();
  private final List<byte[]> batches = new ArrayList<>();
  private int sizeBytes = HEADER_BYTES;

  public static boolean isAppendCommand(byte[] payload) {
    return payload[0] == TYPE;
  }

  /**
   * Passes each batch of {@code payload} to {@code consumer} as a command, with its partition ID.
   */
  static void splitCommand(byte[] payload, ObjIntConsumer<byte[]> consumer) {
    ByteBuffer source = ByteBuffer.wrap(payload).position(HEADER_BYTES);
    while (source.hasRemaining()) {
      int position = source.position();
      int appendBytes =
          Integer.BYTES + RecordBatches.getSizeBytes(payload, position + Integer.BYTES);
      byte[] command = Arrays.copyOf(payload, HEADER_BYTES + appendBytes);
      source.get(command, HEADER_BYTES, appendBytes);
      consumer.accept(command, source.getInt(position));
    }
  }

  /** Passes a copy of each batch of {@code payload} to {@code consumer}, with its partition ID. */
  public static void forEachBatch(byte[] payload, ObjIntConsumer<byte[]> consumer) {
    splitCommand(
        payload,
        (command, partitionId) ->
            consumer.accept(
                Arrays.copyOfRange(command, HEADER_BYTES + Integer.BYTES, command.length),
                partitionId));
  }

  /** Adds the records of each batch in {@code payload} to the count of its partition's ID. */
  public static void countRecords(byte[] payload, Map<Integer, Long> recordCounts) {
    ByteBuffer source = ByteBuffer.wrap(payload).position(HEADER_BYTES);
    while (source.hasRemaining()) {
      int partitionId = source.getInt();
      int position = source.position();
      recordCounts.merge(
          partitionId, (long) RecordBatches.getRecordCount(payload, position), Long::sum);
      source.position(position + RecordBatches.getSizeBytes(payload, position));
    }
  }

  public void addBatch(int partitionId, byte[] batch) {
    partitionIds.add(partitionId);
    batches.add(batch);
    sizeBytes += Integer.BYTES + batch.length;
  }

  public int getBatchCount() {
    return batches.size();
  }

  public int getPartitionId(int batchIndex) {
    return partitionIds.getInt(batchIndex);
  }

  public byte[] getBatch(int batchIndex) {
    return batches.get(batchIndex);
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  public byte[] encode(long wallClockMillis, int segmentBytes) {
    ByteBuffer target = ByteBuffer.allocate(sizeBytes);
    target.put(TYPE).putLong(wallClockMillis).putInt(segmentBytes);
    for (int i = 0; i < batches.size(); i++) {
      target.putInt(partitionIds.getInt(i)).put(batches.get(i));
    }
    return target.array();
  }
}
