package io.flotilla.storage.segment;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.codec.MalformedDataException;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Disk;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import io.flotilla.storage.file.MirroredFile;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable lengths of all segments. Only these are trusted after a restart: the size of a file
 * says nothing about which of its bytes reached the device. Blocking, and confined to one thread at
 * a time.
 *
 * <p>The list is kept twice, because its loss would invalidate every segment of the node.
 */
final class Inventory {
  record Entry(SegmentId id, long fileId, long length) {}

  private record Contents(long nextFileId, List<Entry> entries) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(Inventory.class);
  private static final Codec<Contents> CODEC = Codec.create(Contents.class);
  private static final FileFormat FORMAT = FileFormat.create("FLSI", 1);

  private final Disk disk;
  private final MirroredFile file;
  private final Map<SegmentId, Entry> entries = new LinkedHashMap<>();
  private long clusterId = Messenger.NO_CLUSTER;
  private long nextFileId;

  private Inventory(Disk disk) {
    this.disk = disk;
    this.file = new MirroredFile(disk, SegmentFiles.DIRECTORY + "/inventory", FORMAT);
  }

  /** Loads the inventory, and shortens each entry to its file. */
  static Inventory recover(Disk disk, long clusterId) throws IOException {
    disk.createDirectory(SegmentFiles.DIRECTORY);
    Set<String> fileNames = new LinkedHashSet<>(disk.list(SegmentFiles.DIRECTORY));
    fileNames.removeIf(name -> !name.endsWith(SegmentFiles.SUFFIX));
    Inventory inventory = new Inventory(disk);
    List<Entry> storedEntries = inventory.load(clusterId, !fileNames.isEmpty());
    for (Entry entry : storedEntries) {
      String name = SegmentFiles.getName(entry.id, entry.fileId);
      long fileBytes =
          fileNames.contains(name) ? disk.getFileSize(SegmentFiles.DIRECTORY + "/" + name) : 0;
      long length = Math.min(entry.length, fileBytes - SegmentFiles.HEADER_BYTES);
      if (length < entry.length) {
        LOGGER.warn(
            "A segment file is missing or truncated: entry={} fileBytes={}", entry, fileBytes);
      }
      if (length > 0) {
        inventory.entries.put(entry.id, new Entry(entry.id, entry.fileId, length));
      }
    }
    // A full disk can lack the space to replace a large inventory. An empty one may be absent.
    // The entry of a missing file is harmless, because its file ID is not used again.
    List<Entry> presentEntries =
        storedEntries.stream()
            .filter(entry -> fileNames.contains(SegmentFiles.getName(entry.id, entry.fileId)))
            .toList();
    if (storedEntries.isEmpty() || !presentEntries.equals(inventory.listEntries())) {
      inventory.commit(clusterId, List.of(), List.of());
    }
    return inventory;
  }

  /** Returns the names of the segment files that have no entry. */
  List<String> listUnlistedNames() throws IOException {
    Set<String> names = new LinkedHashSet<>(disk.list(SegmentFiles.DIRECTORY));
    names.removeIf(name -> !name.endsWith(SegmentFiles.SUFFIX));
    entries.values().forEach(entry -> names.remove(SegmentFiles.getName(entry.id, entry.fileId)));
    return List.copyOf(names);
  }

  void deleteUnlistedFiles() throws IOException {
    for (String name : listUnlistedNames()) {
      disk.delete(SegmentFiles.DIRECTORY + "/" + name);
    }
  }

  List<Entry> listEntries() {
    return List.copyOf(entries.values());
  }

  /** Returns a file ID above that of every entry that was ever committed. */
  long getNextFileId() {
    return nextFileId;
  }

  /** Durably records {@code updates}, whose files are synced, and forgets {@code deletions}. */
  void commit(long currentClusterId, List<Entry> updates, List<StoredSegment> deletions)
      throws IOException {
    for (StoredSegment segment : deletions) {
      Entry entry = entries.get(segment.id);
      if (entry != null && entry.fileId == segment.fileId) {
        entries.remove(segment.id);
      }
    }
    for (Entry entry : updates) {
      entries.put(entry.id, entry);
      nextFileId = Math.max(nextFileId, entry.fileId + 1);
    }
    if (currentClusterId != Messenger.NO_CLUSTER) {
      clusterId = currentClusterId;
    }
    // The names of new files must be durable before an inventory that lists them.
    disk.syncDirectory(SegmentFiles.DIRECTORY);
    file.write(clusterId, CODEC.encode(new Contents(nextFileId, listEntries())));
  }

  private List<Entry> load(long expectedClusterId, boolean required) throws IOException {
    AtomicFile.ReadResult result = file.read();
    if (result instanceof AtomicFile.Present present) {
      clusterId = present.clusterId();
      checkClusterId(expectedClusterId);
      try {
        Contents contents = CODEC.decode(present.contents());
        nextFileId = contents.nextFileId;
        return contents.entries;
      } catch (MalformedDataException e) {
        result = new AtomicFile.Corrupt(String.valueOf(e.getMessage()));
      }
    }
    if (required) {
      throw new IOException(
          ("Directory %s has segment files but no intact inventory: %s. Start the node with an"
                  + " empty data directory to copy its data from the other replicas.")
              .formatted(SegmentFiles.DIRECTORY, result));
    }
    return List.of();
  }

  private void checkClusterId(long expectedClusterId) throws IOException {
    if (clusterId != expectedClusterId
        && clusterId != Messenger.NO_CLUSTER
        && expectedClusterId != Messenger.NO_CLUSTER) {
      throw new IOException(
          "Directory %s belongs to another cluster: clusterId=%016x expectedClusterId=%016x"
              .formatted(SegmentFiles.DIRECTORY, clusterId, expectedClusterId));
    }
  }
}
