package io.flotilla.simulated;

import io.flotilla.common.log.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/** Record batches with a valid header and CRC and random bytes instead of records. */
public final class SyntheticBatches {
  private static final int CRC_POSITION = 17;

  private SyntheticBatches() {}

  /**
   * Returns consecutive batches from offset 0, with unordered timestamps. Determined by the
   * arguments.
   */
  public static List<byte[]> createBatches(long seed, int batchCount, int maxPayloadBytes) {
    SplittableRandom random = new SplittableRandom(seed);
    List<byte[]> batches = new ArrayList<>();
    long offset = 0;
    for (int i = 0; i < batchCount; i++) {
      byte[] batch = new byte[RecordBatches.HEADER_BYTES + random.nextInt(maxPayloadBytes + 1)];
      random.nextBytes(batch);
      int recordCount = random.nextInt(1, 4);
      long timestamp = 10L * i + random.nextInt(100);
      ByteBuffer header = ByteBuffer.wrap(batch);
      header.putLong(offset).putInt(batch.length - 12).putInt(i / 10).put((byte) 2).putInt(0);
      header.putShort((short) 0).putInt(recordCount - 1).putLong(timestamp).putLong(timestamp);
      header
          .putLong(RecordBatches.NO_PRODUCER_ID)
          .putShort((short) -1)
          .putInt(-1)
          .putInt(recordCount);
      CRC32C crc = new CRC32C();
      crc.update(batch, CRC_POSITION + 4, batch.length - CRC_POSITION - 4);
      header.putInt(CRC_POSITION, (int) crc.getValue());
      batches.add(batch);
      offset += recordCount;
    }
    return batches;
  }

  public static byte[] concatenateBatches(List<byte[]> batches) {
    ByteBuffer bytes = ByteBuffer.allocate(batches.stream().mapToInt(batch -> batch.length).sum());
    batches.forEach(bytes::put);
    return bytes.array();
  }
}
