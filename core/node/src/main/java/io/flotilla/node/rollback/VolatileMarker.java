package io.flotilla.node.rollback;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.common.runtime.NodeRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * The latest run of a data directory and its durable WAL sequence number, in the kernel's memory.
 * No copy or snapshot of a disk includes it, so it exposes every rollback until the next reboot.
 *
 * <p>The layout is the start ID, the previous start ID and the sequence number, 8 bytes each.
 */
final class VolatileMarker {
  private static final int FILE_BYTES = 3 * Long.BYTES;
  private static final long SUPERSEDED_SEQUENCE = Long.MAX_VALUE;

  private final DiskFile file;
  private final ByteBuffer buffer = ByteBuffer.allocate(FILE_BYTES);
  private long startId;
  private long previousStartId;
  private long durableSequence;

  /**
   * Reads the marker of {@code directoryId} at {@code peerAddress}, which separates a copy from its
   * original on one machine. Blocks.
   */
  VolatileMarker(NodeRuntime runtime, long directoryId, String peerAddress) throws IOException {
    file = runtime.openVolatileFile("marker-" + directoryId + "-" + peerAddress, FILE_BYTES);
    file.read(0, buffer);
    startId = buffer.flip().getLong();
    previousStartId = buffer.getLong();
    durableSequence = buffer.getLong();
  }

  boolean isPresent() {
    return startId != RunHistory.NO_START_ID;
  }

  /** Returns whether a directory with these values has every write that the marker has seen. */
  boolean matchesDirectory(long lastStartId, long lastSequence) {
    return lastStartId != RunHistory.NO_START_ID
        && (lastStartId == startId || lastStartId == previousStartId)
        && lastSequence >= durableSequence;
  }

  /** Returns whether the directory has run on another machine since the run of this marker. */
  boolean precedesLastRun(RunHistory history) {
    int index = history.findRunIndex(startId);
    return index >= 0
        && index < history.runs().size() - 1
        && history.runs().get(index).lastSequence() >= durableSequence;
  }

  /** {@code previousStartId} matches too, while the directory does not name {@code startId} yet. */
  void recordStart(long startId, long previousStartId, long durableSequence) {
    this.startId = startId;
    this.previousStartId = previousStartId;
    recordSequence(durableSequence);
  }

  /** Records that the start {@code laterStartId} continues the directory at another address. */
  void supersede(long laterStartId) {
    recordStart(laterStartId, RunHistory.NO_START_ID, SUPERSEDED_SEQUENCE);
  }

  boolean isSuperseded() {
    return durableSequence == SUPERSEDED_SEQUENCE;
  }

  /** Does not block. Must precede every message that relies on {@code durableSequence}. */
  void recordSequence(long durableSequence) {
    this.durableSequence = durableSequence;
    buffer.clear().putLong(startId).putLong(previousStartId).putLong(durableSequence);
    try {
      file.write(0, buffer.flip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
