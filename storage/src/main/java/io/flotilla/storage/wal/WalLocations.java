package io.flotilla.storage.wal;

import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Where the records of this process's WAL end. Kept in memory only. */
public final class WalLocations {
  private record Location(long fileNumber, long endPosition) {}

  private static final Map<Long, Location> LOCATIONS = new ConcurrentHashMap<>();
  private static final Map<Long, DiskFile> FILES = new HashMap<>();

  private WalLocations() {}

  static void addRecord(long sequence, long fileNumber, long endPosition) {
    LOCATIONS.put(sequence, new Location(fileNumber, endPosition));
  }

  /** Fills {@code target}, starting {@code distanceFromEnd} bytes before the end of the record. */
  public static void readRecord(Disk disk, long sequence, long distanceFromEnd, ByteBuffer target)
      throws IOException {
    Location location = LOCATIONS.get(sequence);
    if (location != null) {
      getFile(disk, location.fileNumber).read(location.endPosition - distanceFromEnd, target);
    }
  }

  private static synchronized DiskFile getFile(Disk disk, long fileNumber) throws IOException {
    DiskFile file = FILES.get(fileNumber);
    if (file == null) {
      file = disk.open(WalDirectory.getPath(fileNumber));
      FILES.put(fileNumber, file);
    }
    return file;
  }
}
