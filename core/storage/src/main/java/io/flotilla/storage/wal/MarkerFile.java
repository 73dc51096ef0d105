package io.flotilla.storage.wal;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.storage.file.Blocks;
import io.flotilla.storage.file.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Two marker slots in separate blocks. They are written alternately, so that an interrupted write
 * leaves the previous value.
 *
 * <p>A slot holds: magic (4 bytes), format version (4), cluster ID (8), node ID (4), directory ID
 * (8), durable sequence number (8), confirmation flag (1) and a CRC32C (4).
 */
final class MarkerFile implements Closeable {
  static final int FILE_BYTES = 2 * DiskFile.BLOCK_BYTES;

  private static final int SLOT_BYTES = 41;
  private static final FileFormat FORMAT = FileFormat.create("FMRK", 1);

  /** {@code confirmed} is false if the value was copied from a log of unknown age. */
  record Value(WalIdentity identity, long durableSequence, boolean confirmed) {
    boolean isNewerThan(Value other) {
      return durableSequence == other.durableSequence
          ? confirmed && !other.confirmed
          : durableSequence > other.durableSequence;
    }
  }

  private final DiskFile file;
  private final String path;
  private final byte[] slotBytes = new byte[SLOT_BYTES];
  private int nextSlotIndex;

  MarkerFile(DiskFile file, String path) {
    this.file = file;
    this.path = path;
  }

  /** Returns the newest valid value that passes {@code filter}. The next write preserves it. */
  @Nullable Value readValue(Predicate<Value> filter) throws IOException {
    Value newestValue = null;
    for (int slotIndex = 0; slotIndex < 2; slotIndex++) {
      Value value = readSlot(slotIndex);
      if (value != null
          && filter.test(value)
          && (newestValue == null || value.isNewerThan(newestValue))) {
        newestValue = value;
        nextSlotIndex = 1 - slotIndex;
      }
    }
    return newestValue;
  }

  void writeValue(Value value) throws IOException {
    WalIdentity identity = value.identity();
    ByteBuffer target = ByteBuffer.wrap(slotBytes).putInt(FORMAT.magic()).putInt(FORMAT.version());
    target.putLong(identity.clusterId()).putInt(identity.nodeId()).putLong(identity.directoryId());
    target.putLong(value.durableSequence()).put((byte) (value.confirmed() ? 1 : 0));
    Blocks.writeChecksum(slotBytes);
    file.write((long) nextSlotIndex * DiskFile.BLOCK_BYTES, target.clear());
    nextSlotIndex = 1 - nextSlotIndex;
  }

  void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private @Nullable Value readSlot(int slotIndex) throws IOException {
    ByteBuffer source = ByteBuffer.wrap(slotBytes);
    file.read((long) slotIndex * DiskFile.BLOCK_BYTES, source);
    if (source.hasRemaining()
        || source.flip().getInt() != FORMAT.magic()
        || !Blocks.hasValidChecksum(slotBytes)) {
      return null;
    }
    int version = source.getInt();
    FORMAT.checkVersion(path, version);
    WalIdentity identity = new WalIdentity(source.getLong(), source.getInt(), source.getLong());
    return new Value(identity, source.getLong(), source.get() != 0);
  }
}
