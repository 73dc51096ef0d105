package io.flotilla.storage.file;

import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import java.io.IOException;

/**
 * Deletes large files in steps. A file system that discards freed blocks does so in one request per
 * call, and the fsyncs of the WAL wait behind that request.
 */
public final class GradualRemoval {
  private static final int STEP_BYTES = 2 << 20;

  private GradualRemoval() {}

  /**
   * Blocks. A crash can leave a prefix of the file, so nothing may depend on its contents. Other
   * hard links keep the whole file.
   */
  public static void deleteFile(Disk disk, String path) throws IOException {
    if (disk.exists(path)) {
      try (DiskFile file = disk.open(path)) {
        for (long size = file.getSize() - STEP_BYTES;
            size > 0 && !disk.hasOtherLinks(path);
            size -= STEP_BYTES) {
          file.truncate(size);
        }
      }
      disk.delete(path);
    }
  }
}
