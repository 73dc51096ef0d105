package io.flotilla.storage.file;

import io.flotilla.common.runtime.Disk;
import java.io.IOException;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link AtomicFile} with a second copy, for small contents whose loss would invalidate the
 * whole data directory. Each completed write is in both files. All methods block.
 */
public final class MirroredFile {
  public static final String COPY_SUFFIX = "-copy";

  private static final Logger LOGGER = LoggerFactory.getLogger(MirroredFile.class);

  private final Disk disk;
  private final String path;
  private final int magic;
  private final AtomicFile primary;
  private final AtomicFile copy;

  public MirroredFile(Disk disk, String path, FileFormat format) {
    this.disk = disk;
    this.path = path;
    magic = format.magic();
    primary = new AtomicFile(disk, path, format);
    copy = new AtomicFile(disk, path + COPY_SUFFIX, format);
  }

  public void write(long clusterId, byte[] contents) throws IOException {
    primary.write(clusterId, contents);
    copy.write(clusterId, contents);
  }

  /** Reads the primary file or, if that is damaged, the copy. Afterwards both have the result. */
  public AtomicFile.ReadResult read() throws IOException {
    AtomicFile.ReadResult primaryResult = primary.read();
    AtomicFile.ReadResult copyResult = copy.read();
    if (primaryResult instanceof AtomicFile.Present present) {
      if (!(copyResult instanceof AtomicFile.Present copied
          && copied.clusterId() == present.clusterId()
          && copied.version() == present.version()
          && Arrays.equals(copied.contents(), present.contents()))) {
        restoreFile(path + COPY_SUFFIX, present);
      }
      return present;
    }
    if (copyResult instanceof AtomicFile.Present copied) {
      LOGGER.warn("Restoring a file from its copy: path={} damage={}", path, primaryResult);
      restoreFile(path, copied);
      return copied;
    }
    return primaryResult;
  }

  private void restoreFile(String targetPath, AtomicFile.Present source) throws IOException {
    AtomicFile target = new AtomicFile(disk, targetPath, new FileFormat(magic, source.version()));
    try {
      target.write(source.clusterId(), source.contents());
    } catch (IOException e) {
      if (!IoErrors.isOutOfSpace(e)) {
        throw e;
      }
      // A start cannot wait for space, so it takes that of the outdated or damaged file.
      target.delete();
      target.write(source.clusterId(), source.contents());
    }
  }
}
