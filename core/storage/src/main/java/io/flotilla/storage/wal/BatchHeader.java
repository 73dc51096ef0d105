package io.flotilla.storage.wal;

import io.flotilla.storage.file.Blocks;
import io.flotilla.storage.file.FileFormat;
import io.flotilla.storage.file.UnsupportedFormatException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The start of a batch: magic (4 bytes), format version (4), the components in order, and a CRC32C
 * (4). The payload follows, with a 4-byte length before each record, then a CRC32C of the header
 * fields and the payload, and zeros up to the end of the block. All versions keep this header.
 */
record BatchHeader(
    long clusterId, long directoryId, long fileNumber, long firstSequence, int payloadBytes) {
  static final int BYTES = 48;

  /**
   * The part of the header that the batch checksum covers. A CRC over bytes followed by their own
   * CRC is a constant, so including the header checksum would cancel the header's contribution.
   */
  static final int FIELD_BYTES = BYTES - Integer.BYTES;

  private static final FileFormat FORMAT = FileFormat.create("FWAL", 1);

  /**
   * Returns null unless {@code bytes} are a header that was written under {@code directoryId} and
   * {@code fileNumber}. Beyond the end of the log, a recycled file holds old records, which can
   * resemble a header. Only the directory ID, which no client knows, distinguishes them, so no
   * other field is evaluated before it.
   */
  static @Nullable BatchHeader decode(byte[] bytes, long directoryId, long fileNumber)
      throws UnsupportedFormatException {
    ByteBuffer source = ByteBuffer.wrap(bytes);
    if (source.getInt() != FORMAT.magic() || !Blocks.hasValidChecksum(bytes)) {
      return null;
    }
    int version = source.getInt();
    var header =
        new BatchHeader(
            source.getLong(),
            source.getLong(),
            source.getLong(),
            source.getLong(),
            source.getInt());
    if (header.directoryId != directoryId || header.fileNumber != fileNumber) {
      return null;
    }
    FORMAT.checkVersion(WalDirectory.getPath(fileNumber), version);
    return header;
  }

  /** Returns the bytes that a batch takes in its file. */
  static long getBatchBytes(int payloadBytes) {
    return Blocks.alignUp((long) BYTES + payloadBytes + Integer.BYTES);
  }

  byte[] encode() {
    byte[] bytes = new byte[BYTES];
    ByteBuffer target = ByteBuffer.wrap(bytes).putInt(FORMAT.magic()).putInt(FORMAT.version());
    target.putLong(clusterId).putLong(directoryId).putLong(fileNumber);
    target.putLong(firstSequence).putInt(payloadBytes);
    Blocks.writeChecksum(bytes);
    return bytes;
  }
}
