package io.flotilla.storage.wal;

import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.storage.file.Blocks;
import io.flotilla.storage.wal.MarkerFile.Value;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A lower bound of the durable sequence number on the state disk, which exposes a data directory
 * that was emptied or rolled back.
 *
 * <p>The mapped file is written after each fsync and survives a process crash. The synced file is
 * written periodically, survives a power loss and names the current directory. They are separate
 * because a sync write-protects mapped pages, and the resulting fault would delay a commit.
 */
final class Marker implements Closeable {
  private static final String SYNCED_PATH = "wal-marker";
  private static final String MAPPED_PATH = "wal-marker.mapped";

  private static final String REPLACED_INFIX = ".replaced-";

  private final Disk stateDisk;
  private final MarkerFile syncedFile;
  private final MarkerFile mappedFile;

  private Marker(Disk stateDisk, MarkerFile syncedFile, MarkerFile mappedFile) {
    this.stateDisk = stateDisk;
    this.syncedFile = syncedFile;
    this.mappedFile = mappedFile;
  }

  static boolean exists(Disk stateDisk) throws IOException {
    return stateDisk.exists(SYNCED_PATH);
  }

  static Marker open(Disk stateDisk) throws IOException {
    deleteIfUnreadable(stateDisk, SYNCED_PATH);
    deleteIfUnreadable(stateDisk, MAPPED_PATH);
    Marker marker =
        new Marker(
            stateDisk,
            new MarkerFile(stateDisk.open(SYNCED_PATH), SYNCED_PATH),
            new MarkerFile(stateDisk.openMapped(MAPPED_PATH, MarkerFile.FILE_BYTES), MAPPED_PATH));
    // The previous process may have left an unsynced slot, which the next write must not rely on.
    marker.syncedFile.sync();
    stateDisk.syncDirectory("");
    return marker;
  }

  /** Atomically replaces the marker by that of an empty log. */
  static void create(Disk stateDisk, WalIdentity identity) throws IOException {
    replaceValue(stateDisk, new Value(identity, 0, true));
  }

  /** Keeps the replaced value, in case its directory was only missing and returns. */
  static void replaceValue(Disk stateDisk, Value value) throws IOException {
    Value current = readCurrentValue(stateDisk, value.identity());
    if (current != null) {
      writeFile(stateDisk, getReplacedPath(current.identity()), current);
    }
    writeFile(stateDisk, SYNCED_PATH, value);
    stateDisk.delete(MAPPED_PATH);
    stateDisk.syncDirectory("");
  }

  /** Returns the marker of whichever directory of the node {@code identity} it names. */
  private static @Nullable Value readCurrentValue(Disk stateDisk, WalIdentity identity)
      throws IOException {
    try (Marker marker = open(stateDisk)) {
      Value synced = marker.syncedFile.readValue(_ -> true);
      checkNodeId(synced, identity);
      return synced == null ? null : marker.addMappedValue(synced);
    }
  }

  private static String getReplacedPath(WalIdentity identity) {
    return SYNCED_PATH + REPLACED_INFIX + Long.toHexString(identity.directoryId());
  }

  private static void writeFile(Disk stateDisk, String path, Value value) throws IOException {
    String temporaryPath = SYNCED_PATH + ".tmp";
    try (MarkerFile file = new MarkerFile(stateDisk.open(temporaryPath), temporaryPath)) {
      file.writeValue(value);
      file.writeValue(value);
      file.sync();
    }
    stateDisk.rename(temporaryPath, path);
    stateDisk.syncDirectory("");
  }

  /** Returns the highest recorded value, or an unconfirmed zero if the marker is absent. */
  Value readValue(WalIdentity identity) throws IOException, LostWritesException {
    Value synced = syncedFile.readValue(_ -> true);
    checkNodeId(synced, identity);
    if (synced != null && synced.identity().directoryId() != identity.directoryId()) {
      Value replaced = readReplacedValue(identity);
      if (replaced != null) {
        // The other directory can have taken over since.
        return new Value(identity, replaced.durableSequence(), false);
      }
      throw new LostWritesException(
          "The marker names another data directory: markerDirectoryId=%d directoryId=%d"
              .formatted(synced.identity().directoryId(), identity.directoryId()));
    }
    return addMappedValue(
        synced == null
            ? new Value(identity, 0, false)
            : new Value(identity, synced.durableSequence(), synced.confirmed()));
  }

  boolean namesOtherDirectory(WalIdentity identity) throws IOException {
    Value synced = syncedFile.readValue(_ -> true);
    return synced != null && synced.identity().directoryId() != identity.directoryId();
  }

  private @Nullable Value readReplacedValue(WalIdentity identity) throws IOException {
    String path = getReplacedPath(identity);
    if (!stateDisk.exists(path)) {
      return null;
    }
    try (MarkerFile file = new MarkerFile(stateDisk.open(path), path)) {
      return file.readValue(_ -> true);
    }
  }

  private Value addMappedValue(Value synced) throws IOException {
    long directoryId = synced.identity().directoryId();
    Value mapped = mappedFile.readValue(value -> value.identity().directoryId() == directoryId);
    return mapped != null && mapped.durableSequence() > synced.durableSequence()
        ? new Value(synced.identity(), mapped.durableSequence(), synced.confirmed())
        : synced;
  }

  /** Records {@code durableSequence} without a system call. Used only by the WAL thread. */
  void writeMapped(WalIdentity identity, long durableSequence) throws IOException {
    mappedFile.writeValue(new Value(identity, durableSequence, false));
  }

  /** Records {@code value} durably. Can run concurrently with {@link #writeMapped}. */
  void writeSynced(Value value) throws IOException {
    syncedFile.writeValue(value);
    syncedFile.sync();
  }

  @Override
  public void close() throws IOException {
    syncedFile.close();
    mappedFile.close();
  }

  /** Writing a slot would read its block, and a mapped access would raise SIGBUS. */
  private static void deleteIfUnreadable(Disk stateDisk, String path) throws IOException {
    try (DiskFile file = stateDisk.open(path)) {
      if (!Blocks.tryRead(file, 0, ByteBuffer.allocate(MarkerFile.FILE_BYTES))) {
        stateDisk.delete(path);
      }
    }
  }

  private static void checkNodeId(@Nullable Value value, WalIdentity identity) throws IOException {
    if (value != null && value.identity().nodeId() != identity.nodeId()) {
      throw new IOException(
          ("The state directory belongs to node %d, but the node ID is %d."
                  + " Give each node its own state directory.")
              .formatted(value.identity().nodeId(), identity.nodeId()));
    }
  }
}
