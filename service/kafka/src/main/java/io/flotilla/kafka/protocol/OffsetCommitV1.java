package io.flotilla.kafka.protocol;

import java.nio.ByteBuffer;

/**
 * Version 1 of OffsetCommit, which Sarama sends at its defaults and Kafka's generated classes lack.
 * Its response is that of version 2.
 */
public final class OffsetCommitV1 {
  private static final long DEFAULT_RETENTION_MILLIS = -1;

  private OffsetCommitV1() {}

  /**
   * Returns the request in version 2, which has a retention instead of a timestamp per partition.
   * Throws a runtime exception if {@code source} is malformed.
   */
  public static ByteBuffer convertToVersion2(ByteBuffer source) {
    ByteBuffer target = ByteBuffer.allocate(source.remaining() + Long.BYTES);
    copyString(source, target); // The group ID.
    target.putInt(source.getInt()); // The generation.
    copyString(source, target); // The member ID.
    target.putLong(DEFAULT_RETENTION_MILLIS);
    for (int topicCount = copyCount(source, target); topicCount > 0; topicCount--) {
      copyString(source, target);
      for (int count = copyCount(source, target); count > 0; count--) {
        target.putInt(source.getInt()).putLong(source.getLong()); // The index and the offset.
        long unusedTimestamp = source.getLong();
        copyString(source, target); // The metadata.
      }
    }
    return target.flip();
  }

  private static int copyCount(ByteBuffer source, ByteBuffer target) {
    int count = source.getInt();
    target.putInt(count);
    return count;
  }

  private static void copyString(ByteBuffer source, ByteBuffer target) {
    short length = source.getShort();
    byte[] bytes = new byte[Math.max(0, length)];
    source.get(bytes);
    target.putShort(length).put(bytes);
  }
}
