package io.flotilla.storage.file;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Identifies a kind of file.
 *
 * @param version the version that this release writes, and the highest that it reads
 */
public record FileFormat(int magic, int version) {
  /** Creates a format whose magic is the four ASCII characters of {@code magic}. */
  public static FileFormat create(String magic, int version) {
    byte[] magicBytes = magic.getBytes(StandardCharsets.US_ASCII);
    if (magicBytes.length != Integer.BYTES) {
      throw new IllegalArgumentException("magic must have 4 characters: magic=" + magic);
    }
    return new FileFormat(ByteBuffer.wrap(magicBytes).getInt(), version);
  }

  /** Throws if {@code fileVersion}, which was read from {@code path}, is too new. */
  public void checkVersion(String path, int fileVersion) throws UnsupportedFormatException {
    if (fileVersion > version) {
      throw new UnsupportedFormatException(path, fileVersion, version);
    }
  }
}
