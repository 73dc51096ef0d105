package io.flotilla.simulator.fault;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.simulated.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/** Assembles the backup of a running node, whose files were copied at different times. */
public final class LiveBackup {
  private LiveBackup() {}

  /** Returns a copy of {@code base} whose matching paths are those of {@code source}. */
  public static SimulatedDisk replaceFiles(
      SimulatedDisk base, SimulatedDisk source, Predicate<String> matchesPath) {
    SimulatedDisk backup = base.copy();
    try {
      for (String path : base.listAllFiles().stream().filter(matchesPath).toList()) {
        backup.delete(path);
      }
      for (String path : source.listAllFiles().stream().filter(matchesPath).toList()) {
        try (DiskFile file = backup.open(path)) {
          file.write(0, ByteBuffer.wrap(source.copyRange(path, 0, (int) source.getFileSize(path))));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return backup.copy();
  }
}
