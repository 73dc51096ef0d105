package io.flotilla.bench.history;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/** The value of a benchmark record: a checksum, the identity of its append, and random bytes. */
public final class Payload {
  public static final int HEADER_BYTES = 32;
  private static final int CLIENT_POSITION = 4;
  private static final int PROCESS_ID_POSITION = 8;
  private static final int SEQUENCE_POSITION = 16;
  private static final int SCHEDULED_POSITION = 24;

  private Payload() {}

  public static byte[] createValue(
      int sizeBytes,
      long processId,
      int client,
      long sequence,
      long scheduledMicros,
      SplittableRandom random) {
    byte[] value = new byte[sizeBytes];
    random.nextBytes(value);
    ByteBuffer buffer =
        ByteBuffer.wrap(value)
            .putInt(CLIENT_POSITION, client)
            .putLong(PROCESS_ID_POSITION, processId)
            .putLong(SEQUENCE_POSITION, sequence)
            .putLong(SCHEDULED_POSITION, scheduledMicros);
    buffer.putInt(0, computeChecksum(buffer, CLIENT_POSITION));
    return value;
  }

  /** Returns 0, which no process uses, if {@code value} is too short for a benchmark record. */
  public static long getProcessId(ByteBuffer value) {
    return value.remaining() < HEADER_BYTES
        ? 0
        : value.getLong(value.position() + PROCESS_ID_POSITION);
  }

  public static int getClient(ByteBuffer value) {
    return value.getInt(value.position() + CLIENT_POSITION);
  }

  public static long getSequence(ByteBuffer value) {
    return value.getLong(value.position() + SEQUENCE_POSITION);
  }

  public static long getScheduledMicros(ByteBuffer value) {
    return value.getLong(value.position() + SCHEDULED_POSITION);
  }

  public static boolean isIntact(ByteBuffer value) {
    return value.getInt(value.position()) == computeChecksum(value, CLIENT_POSITION);
  }

  /** Returns the CRC-32C of any value, also of one that the benchmark did not write. */
  public static int computeChecksum(ByteBuffer value) {
    return computeChecksum(value, 0);
  }

  /** Extends the order-dependent digest of consecutive records, which starts at 0. */
  public static long extendDigest(long digest, int checksum) {
    return (digest + Integer.toUnsignedLong(checksum) + 1) * 0x9E3779B97F4A7C15L;
  }

  private static int computeChecksum(ByteBuffer value, int skippedBytes) {
    int position = value.position();
    var checksum = new CRC32C();
    checksum.update(value.position(position + skippedBytes));
    value.position(position);
    return (int) checksum.getValue();
  }
}
