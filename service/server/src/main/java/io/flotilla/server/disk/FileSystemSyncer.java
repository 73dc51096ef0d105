package io.flotilla.server.disk;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;

/**
 * Syncs the file system of a directory through one descriptor. Linux reports to a descriptor each
 * writeback error since its opening, whereas a new descriptor misses an error that another
 * program's syncfs has already reported.
 */
final class FileSystemSyncer implements Closeable {
  private final Path directory;
  private final int descriptor;
  private boolean closed;

  FileSystemSyncer(Path directory) throws IOException {
    this.directory = directory;
    descriptor = Libc.openFile(directory, Libc.O_RDONLY);
  }

  synchronized void syncFileSystem() throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    Libc.syncFileSystem(directory, descriptor);
  }

  @Override
  public synchronized void close() throws IOException {
    if (!closed) {
      closed = true;
      try (Arena arena = Arena.ofConfined()) {
        Libc.closeFile(directory, arena.allocate(Linker.Option.captureStateLayout()), descriptor);
      }
    }
  }
}
