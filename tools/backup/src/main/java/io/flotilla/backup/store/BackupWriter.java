package io.flotilla.backup.store;

import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Adds one backup to a locked target, after the packs of complete and of interrupted ones. */
public final class BackupWriter {
  /** Bounds the work that an interruption discards, per {@link PackWriter}. */
  private static final int PACK_BYTES = 32 << 20;

  private final ObjectStore store;
  private final long clusterId;
  private final long backupNumber;
  private final Map<PartitionKey, LogTail> tails = new ConcurrentHashMap<>();
  private final NavigableMap<Long, Pack> packsByNumber = new ConcurrentSkipListMap<>();
  private final AtomicLong lastPackNumber;

  public BackupWriter(ObjectStore store, long clusterId) throws IOException {
    this.store = store;
    this.clusterId = clusterId;
    var reader = new BackupReader(store);
    NavigableSet<Long> numbers = reader.listBackupNumbers();
    backupNumber = numbers.isEmpty() ? 1 : numbers.last() + 1;
    if (!numbers.isEmpty()) {
      BackupManifest previous = reader.readManifest(numbers.last());
      checkClusterId(previous.clusterId());
      reader.checkPackSizes(previous.packs());
      tails.putAll(previous.collectTails());
      previous.packs().forEach(pack -> packsByNumber.put(pack.number(), pack));
    }
    for (Map.Entry<Long, Long> entry : reader.listLaterPacks(listPacks()).entrySet()) {
      adoptPack(entry.getKey(), entry.getValue());
    }
    lastPackNumber = new AtomicLong(packsByNumber.isEmpty() ? 0 : packsByNumber.lastKey());
  }

  public long getBackupNumber() {
    return backupNumber;
  }

  /** Returns what the committed packs have of {@code partition}. */
  public LogTail getTail(PartitionKey partition) {
    return tails.getOrDefault(partition, LogTail.EMPTY);
  }

  /** Returns the tails of the partitions that have chunks and are not among {@code partitions}. */
  public Map<PartitionKey, LogTail> collectOtherTails(Set<PartitionKey> partitions) {
    Map<PartitionKey, LogTail> otherTails = new HashMap<>(tails);
    otherTails
        .entrySet()
        .removeIf(
            entry -> partitions.contains(entry.getKey()) || entry.getValue().endOffset() == 0);
    return otherTails;
  }

  public List<Pack> listPacks() {
    return List.copyOf(packsByNumber.values());
  }

  public PackWriter createPackWriter() {
    return new PackWriter();
  }

  public void commitManifest(BackupManifest manifest) throws IOException {
    putObject(
        BackupReader.MANIFEST_DIRECTORY, ObjectFormat.encodeFooter(BackupManifest.CODEC, manifest));
    putObject(BackupReader.COMPLETION_DIRECTORY, ByteBuffer.allocate(0));
  }

  private void putObject(String directory, ByteBuffer bytes) throws IOException {
    try (ObjectStore.Upload upload =
        store.startUpload(ObjectFormat.formatName(directory, backupNumber))) {
      upload.writeBytes(bytes);
      upload.commitObject();
    }
  }

  private void adoptPack(long number, long sizeBytes) throws IOException {
    String name = ObjectFormat.formatName(Pack.DIRECTORY, number);
    ObjectFormat.Footer<Pack.Index> footer =
        ObjectFormat.readFooter(store, name, sizeBytes, Pack.Index.CODEC);
    checkClusterId(footer.value().clusterId());
    for (Chunk chunk : footer.value().chunks()) {
      if (chunk.previousEndOffset()
          != getTail(chunk.partition()).getEndOffset(chunk.tail().generation())) {
        throw BackupException.createForDamage(store, "a pack before %s is missing".formatted(name));
      }
      tails.put(chunk.partition(), chunk.tail());
    }
    packsByNumber.put(number, new Pack(number, sizeBytes, footer.crc()));
  }

  private void checkClusterId(long storedId) throws BackupException {
    if (storedId != clusterId) {
      throw new BackupException(
          "%s has backups of another cluster (%016x, and this is %016x); use a new target"
              .formatted(store.getLocation(), storedId, clusterId));
    }
  }

  /**
   * Writes packs one after another, for one thread. All chunks of a partition go through one such
   * writer, so an interruption leaves a prefix of them.
   */
  public final class PackWriter implements Closeable {
    private final List<Chunk> chunks = new ArrayList<>();
    private ObjectStore.@Nullable Upload upload;
    private long number;
    private int position;

    private PackWriter() {}

    public void writeChunk(
        PartitionKey partition, long previousEndOffset, LogTail tail, ByteBuffer batches)
        throws IOException {
      if (upload == null) {
        number = lastPackNumber.incrementAndGet();
        upload = store.startUpload(ObjectFormat.formatName(Pack.DIRECTORY, number));
      }
      chunks.add(
          new Chunk(
              partition,
              previousEndOffset,
              tail,
              position,
              batches.remaining(),
              ObjectFormat.computeCrc(batches)));
      position += batches.remaining();
      upload.writeBytes(batches);
      if (position >= PACK_BYTES) {
        commitPack();
      }
    }

    /** Has no effect if no chunk was written since the last call. */
    public void commitPack() throws IOException {
      if (upload == null) {
        return;
      }
      ByteBuffer footer =
          ObjectFormat.encodeFooter(Pack.Index.CODEC, new Pack.Index(clusterId, chunks));
      var pack =
          new Pack(number, (long) position + footer.remaining(), ObjectFormat.getCrc(footer));
      upload.writeBytes(footer);
      upload.commitObject();
      packsByNumber.put(number, pack);
      chunks.forEach(chunk -> tails.put(chunk.partition(), chunk.tail()));
      close();
    }

    /** Discards the uncommitted chunks. */
    @Override
    public void close() throws IOException {
      if (upload != null) {
        upload.close();
      }
      upload = null;
      position = 0;
      chunks.clear();
    }
  }
}
