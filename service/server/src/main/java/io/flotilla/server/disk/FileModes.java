package io.flotilla.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records and password verifiers are readable by their owner only, whatever the umask is. */
final class FileModes {
  static final FileAttribute<Set<PosixFilePermission>> FILE = parseMode("rw-------");
  static final FileAttribute<Set<PosixFilePermission>> DIRECTORY = parseMode("rwx------");

  private static final Logger LOGGER = LoggerFactory.getLogger(FileModes.class);

  private FileModes() {}

  /** Sets {@code mode} if all users can read {@code path}, which an earlier release created. */
  static void restrictAccess(Path path, FileAttribute<Set<PosixFilePermission>> mode) {
    try {
      if (Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_READ)) {
        Files.setPosixFilePermissions(path, mode.value());
      }
    } catch (IOException e) {
      // Only the owner can change a mode, and the node may have access through its group.
      LOGGER.warn("Cannot restrict the access to a file: path={} cause={}", path, e.toString());
    }
  }

  private static FileAttribute<Set<PosixFilePermission>> parseMode(String mode) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
  }
}
