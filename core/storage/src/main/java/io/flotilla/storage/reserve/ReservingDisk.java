package io.flotilla.storage.reserve;

import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Repeats an operation that fails on a full disk with space from a {@link SpaceReserve}. A failed
 * sync is never repeated, because it can have dropped the unsynced writes.
 */
record ReservingDisk(Disk disk, SpaceReserve reserve) implements Disk {
  @Override
  public DiskFile open(String path) throws IOException {
    return new ReservingFile(reserve.runOperation(() -> disk.open(path)), reserve);
  }

  @Override
  public DiskFile openDirect(String path) throws IOException {
    return new ReservingFile(reserve.runOperation(() -> disk.openDirect(path)), reserve);
  }

  /** The blocks of a mapped file are allocated when it is opened. */
  @Override
  public DiskFile openMapped(String path, int sizeBytes) throws IOException {
    return reserve.runOperation(() -> disk.openMapped(path, sizeBytes));
  }

  @Override
  public void createDirectory(String directory) throws IOException {
    reserve.runOperation(
        () -> {
          disk.createDirectory(directory);
          return directory;
        });
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    reserve.runOperation(
        () -> {
          disk.rename(sourcePath, targetPath);
          return targetPath;
        });
  }

  @Override
  public long getFreeBytes() throws IOException {
    return reserve.measureAvailableBytes();
  }

  @Override
  public void allocateRange(String path, long position, long lengthBytes) throws IOException {
    disk.allocateRange(path, position, lengthBytes);
  }

  @Override
  public void readRange(String path, long position, ByteBuffer target) throws IOException {
    disk.readRange(path, position, target);
  }

  @Override
  public void readUncachedRange(String path, long position, ByteBuffer target) throws IOException {
    disk.readUncachedRange(path, position, target);
  }

  @Override
  public void evictCache(String path) throws IOException {
    disk.evictCache(path);
  }

  @Override
  public void syncFiles(String directory, List<String> names) throws IOException {
    disk.syncFiles(directory, names);
  }

  @Override
  public boolean exists(String path) throws IOException {
    return disk.exists(path);
  }

  @Override
  public long getFileSize(String path) throws IOException {
    return disk.getFileSize(path);
  }

  @Override
  public boolean hasOtherLinks(String path) throws IOException {
    return disk.hasOtherLinks(path);
  }

  @Override
  public long getChangeTime(String path) throws IOException {
    return disk.getChangeTime(path);
  }

  @Override
  public List<String> list(String directory) throws IOException {
    return disk.list(directory);
  }

  @Override
  public void delete(String path) throws IOException {
    disk.delete(path);
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    disk.syncDirectory(directory);
  }

  @Override
  public long getTotalBytes() throws IOException {
    return disk.getTotalBytes();
  }

  private record ReservingFile(DiskFile file, SpaceReserve reserve) implements DiskFile {
    /** A failed write can have consumed a part of {@code source}. */
    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      int sourcePosition = source.position();
      reserve.runOperation(
          () -> {
            file.write(position, source.position(sourcePosition));
            return source;
          });
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      file.read(position, target);
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      file.truncate(sizeBytes);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
