package io.flotilla.common.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Blocking access to one directory tree. Paths are relative and use "/". Thread-safe; used from an
 * {@link IoExecutor}, or during recovery before the node serves.
 *
 * <p>File contents are durable after {@link DiskFile#sync}. A creation, rename or deletion is
 * durable after {@link #syncDirectory} on its directory.
 */
public interface Disk {
  /** Opens {@code path} for reading and writing through the page cache, creating it if absent. */
  DiskFile open(String path) throws IOException;

  /**
   * Like {@link #open}, but bypasses the page cache. Positions and lengths must be multiples of
   * {@link DiskFile#BLOCK_BYTES}, and buffers must be direct and aligned to it.
   */
  DiskFile openDirect(String path) throws IOException;

  /** Like {@link #open}, but memory-mapped with a fixed size, so that a write is no system call. */
  DiskFile openMapped(String path, int sizeBytes) throws IOException;

  /**
   * Fills {@code target} from {@code position} as far as the file goes, and reads nothing ahead. An
   * absent file counts as empty.
   */
  default void readRange(String path, long position, ByteBuffer target) throws IOException {
    if (exists(path)) {
      try (DiskFile file = open(path)) {
        file.read(position, target);
      }
    }
  }

  /** Like {@link #readRange}, for bytes that are read once: they displace nothing in the cache. */
  default void readUncachedRange(String path, long position, ByteBuffer target) throws IOException {
    readRange(path, position, target);
  }

  /** Makes the next reads of {@code path} come from the device. Ignores an absent file. */
  void evictCache(String path) throws IOException;

  /** Syncs each of {@code names} in {@code directory}, at less than one fsync each if possible. */
  default void syncFiles(String directory, List<String> names) throws IOException {
    for (String name : names) {
      try (DiskFile file = open(directory + "/" + name)) {
        file.sync();
      }
    }
  }

  /**
   * Durably allocates the blocks of a range without changing its contents. Creates or extends the
   * file as needed. A failure can leave a part of the range allocated.
   */
  void allocateRange(String path, long position, long lengthBytes) throws IOException;

  boolean exists(String path) throws IOException;

  /** Returns the size of a file, which must exist. */
  long getFileSize(String path) throws IOException;

  /**
   * Returns a value that changes when the existing file is overwritten or replaced by a copy,
   * whatever attributes the copy preserves. It survives a reboot.
   */
  long getChangeTime(String path) throws IOException;

  /** Returns whether the existing file has a further hard link, such as one in a backup. */
  boolean hasOtherLinks(String path) throws IOException;

  /** Returns the sorted names in {@code directory}; "" is the root. */
  List<String> list(String directory) throws IOException;

  /** Creates {@code directory} if it is absent, durably. Its parent must exist. */
  void createDirectory(String directory) throws IOException;

  /** Atomically renames a file, replacing {@code targetPath}. */
  void rename(String sourcePath, String targetPath) throws IOException;

  /** Deletes a file if it exists. */
  void delete(String path) throws IOException;

  void syncDirectory(String directory) throws IOException;

  long getFreeBytes() throws IOException;

  long getTotalBytes() throws IOException;
}
