package io.flotilla.node.rollback;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.common.runtime.NodeRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The ID of the latest start in which a data directory has joined one cluster, at any peer address,
 * in the kernel's memory. It exposes a backup that matches the {@link VolatileMarker} of a former
 * address. No method accesses a disk.
 */
final class JoinMarker {
  private final DiskFile file;
  private final ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES);

  /** Reads the marker. {@code copyId} is null unless the cluster is isolated. */
  JoinMarker(NodeRuntime runtime, long directoryId, @Nullable Long copyId) {
    try {
      file = runtime.openVolatileFile("join-" + directoryId + "-" + copyId, Long.BYTES);
      file.read(0, buffer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether the marker names a start that {@code history} lacks. */
  boolean exposesRollback(RunHistory history) {
    long startId = buffer.getLong(0);
    return startId != RunHistory.NO_START_ID && !history.containsStart(startId);
  }

  void recordStart(long startId) {
    try {
      file.write(0, buffer.clear().putLong(0, startId));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
