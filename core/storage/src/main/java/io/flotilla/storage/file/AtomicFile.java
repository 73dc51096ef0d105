package io.flotilla.storage.file;

import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A checksummed byte string that is replaced as a whole: after a crash the file has its old or its
 * new contents. All methods block, and calls for one path must not overlap.
 *
 * <p>The header is the same in every version: magic (4 bytes), format version (4), cluster ID (8),
 * content length (4), and the CRC32C of those fields and the contents (4).
 */
public final class AtomicFile {
  /** The suffix of a file that an interrupted write leaves. The next write reuses the file. */
  public static final String TEMPORARY_SUFFIX = ".new";

  private static final int CHECKSUM_POSITION = 20;
  private static final int HEADER_BYTES = 24;

  /** Bounds the native buffer that the JDK allocates for each transfer of a heap buffer. */
  private static final int CHUNK_BYTES = 256 << 10;

  /** Bounds the dirty pages of one fsync, which those of the WAL have to wait for. */
  private static final int WRITEBACK_BYTES = 4 * CHUNK_BYTES;

  /** The outcome of {@link #read}. */
  public sealed interface ReadResult {}

  /** The file does not exist. */
  public record Absent() implements ReadResult {}

  /** The file exists but fails verification. {@code reason} names the path and the values. */
  public record Corrupt(String reason) implements ReadResult {}

  /** The file is intact. The caller compares {@code clusterId} with its own. */
  public record Present(long clusterId, int version, byte[] contents) implements ReadResult {}

  private final Disk disk;
  private final String path;
  private final FileFormat format;

  /** The directory of {@code path} must exist before the first write. */
  public AtomicFile(Disk disk, String path, FileFormat format) {
    this.disk = disk;
    this.path = path;
    this.format = format;
  }

  /** Replaces the contents. They are durable when the method returns. */
  public void write(long clusterId, byte[] contents) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(format.magic()).putInt(format.version()).putLong(clusterId);
    header.putInt(contents.length).putInt(computeChecksum(header, contents));
    String temporaryPath = path + TEMPORARY_SUFFIX;
    try (DiskFile file = disk.open(temporaryPath)) {
      file.truncate(0);
      file.write(0, header.flip());
      for (int start = 0; start < contents.length; start += CHUNK_BYTES) {
        file.write((long) HEADER_BYTES + start, wrapChunk(contents, start));
        if ((start + CHUNK_BYTES) % WRITEBACK_BYTES == 0) {
          file.sync();
        }
      }
      file.sync();
    } catch (IOException e) {
      if (IoErrors.isOutOfSpace(e)) {
        // Otherwise two incomplete files could each hold the space that the other waits for.
        disk.delete(temporaryPath);
      }
      throw e;
    }
    disk.rename(temporaryPath, path);
    syncDirectory();
  }

  /**
   * Reads and verifies the file. Contents that it returns are durable, even if the process that
   * wrote them crashed between the rename and the directory sync.
   *
   * @throws UnsupportedFormatException if the file is intact and has a newer format version
   */
  public ReadResult read() throws IOException {
    if (!disk.exists(path)) {
      return new Absent();
    }
    syncDirectory();
    try (DiskFile file = disk.open(path)) {
      return readFile(file);
    }
  }

  /** Durably deletes the file and the temporary file of an interrupted write, if they exist. */
  public void delete() throws IOException {
    disk.delete(path + TEMPORARY_SUFFIX);
    disk.delete(path);
    syncDirectory();
  }

  private ReadResult readFile(DiskFile file) throws IOException {
    long fileBytes = file.getSize();
    if (fileBytes < HEADER_BYTES) {
      return new Corrupt("Truncated header: path=%s fileBytes=%d".formatted(path, fileBytes));
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    if (!Blocks.tryRead(file, 0, header)) {
      return new Corrupt("Unreadable header: path=" + path);
    }
    int magic = header.flip().getInt();
    int version = header.getInt();
    long clusterId = header.getLong();
    int contentBytes = header.getInt();
    if (magic != format.magic()) {
      return new Corrupt(
          "Wrong magic: path=%s magic=%08x expected=%08x".formatted(path, magic, format.magic()));
    }
    if (contentBytes != fileBytes - HEADER_BYTES) {
      return new Corrupt(
          "Wrong length: path=%s contentBytes=%d fileBytes=%d"
              .formatted(path, contentBytes, fileBytes));
    }
    byte[] contents = new byte[contentBytes];
    for (int start = 0; start < contentBytes; start += CHUNK_BYTES) {
      if (!Blocks.tryRead(file, (long) HEADER_BYTES + start, wrapChunk(contents, start))) {
        return new Corrupt("Unreadable contents: path=%s position=%d".formatted(path, start));
      }
    }
    if (header.getInt() != computeChecksum(header, contents)) {
      return new Corrupt("Checksum mismatch: path=" + path);
    }
    format.checkVersion(path, version);
    return new Present(clusterId, version, contents);
  }

  private void syncDirectory() throws IOException {
    disk.syncDirectory(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
  }

  private static ByteBuffer wrapChunk(byte[] contents, int start) {
    return ByteBuffer.wrap(contents, start, Math.min(CHUNK_BYTES, contents.length - start));
  }

  @SuppressWarnings("ByteBufferBackingArray") // The header is allocated on the heap by this class.
  private static int computeChecksum(ByteBuffer header, byte[] contents) {
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), 0, CHECKSUM_POSITION);
    checksum.update(contents);
    return (int) checksum.getValue();
  }
}
