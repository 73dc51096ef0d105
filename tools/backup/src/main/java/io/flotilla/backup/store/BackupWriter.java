package io.flotilla.backup.store;

import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Adds backups to a target, after the packs of complete and of interrupted ones. It is unusable
 * after a failure.
 */
public final class BackupWriter {
  /** A {@link PackWriter} with fewer bytes shares a pack with the others. */
  private static final int MIN_PACK_BYTES = 1 << 20;

  private record BufferedChunk(
      PartitionKey partition, long previousEndOffset, LogTail tail, byte[] batches) {}

  private final ObjectStore store;
  private final long clusterId;
  private final Map<PartitionKey, LogTail> tails = new ConcurrentHashMap<>();

  /** The packs that the latest manifest and its bases list, by backup number. */
  private final NavigableMap<Long, List<Pack>> listedPacks = new TreeMap<>();

  private final NavigableMap<Long, Pack> newPacksByNumber = new ConcurrentSkipListMap<>();
  private final Queue<List<BufferedChunk>> remainders = new ConcurrentLinkedQueue<>();
  private final AtomicLong lastPackNumber = new AtomicLong();

  public BackupWriter(ObjectStore store, long clusterId) throws IOException {
    this.store = store;
    this.clusterId = clusterId;
    var reader = new BackupReader(store);
    NavigableSet<Long> numbers = reader.listBackupNumbers();
    List<Pack> packs = List.of();
    if (!numbers.isEmpty()) {
      BackupManifest previous = reader.readManifest(numbers.last());
      checkClusterId(previous.clusterId());
      listedPacks.putAll(reader.readPackLists(previous));
      packs = listedPacks.values().stream().flatMap(List::stream).toList();
      reader.checkPackSizes(packs);
      tails.putAll(previous.collectTails());
      lastPackNumber.set(packs.isEmpty() ? 0 : packs.getLast().number());
    }
    for (Map.Entry<Long, Long> entry : reader.listLaterPacks(packs).entrySet()) {
      adoptPack(entry.getKey(), entry.getValue());
      lastPackNumber.set(entry.getKey());
    }
  }

  /** Returns the number of the next manifest. */
  public long getBackupNumber() {
    return listedPacks.isEmpty() ? 1 : listedPacks.lastKey() + 1;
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

  /** Returns {@link BackupManifest#packs} of the next manifest. */
  public List<Pack> listPacks() {
    List<Pack> packs = new ArrayList<>();
    getPacksAfterBase().values().forEach(packs::addAll);
    packs.addAll(newPacksByNumber.values());
    return packs;
  }

  private Map<Long, List<Pack>> getPacksAfterBase() {
    return listedPacks.tailMap(
        BackupManifest.getBaseNumber(getBackupNumber()), /* inclusive= */ false);
  }

  public PackWriter createPackWriter() {
    return new PackWriter();
  }

  /** Commits the chunks that {@link PackWriter#finishWrites} has left. */
  public void commitRemainders() throws IOException {
    try (var packs = new PackWriter()) {
      for (var chunks = remainders.poll(); chunks != null; chunks = remainders.poll()) {
        for (BufferedChunk chunk : chunks) {
          packs.uploadChunk(chunk);
        }
      }
      packs.commitPack();
    }
  }

  public void commitManifest(BackupManifest manifest) throws IOException {
    putObject(
        BackupReader.MANIFEST_DIRECTORY, ObjectFormat.encodeFooter(BackupManifest.CODEC, manifest));
    putObject(BackupReader.COMPLETION_DIRECTORY, ByteBuffer.allocate(0));
    getPacksAfterBase().clear();
    listedPacks.put(manifest.number(), manifest.packs());
    newPacksByNumber.clear();
    tails.clear();
    tails.putAll(manifest.collectTails());
  }

  private void putObject(String directory, ByteBuffer bytes) throws IOException {
    try (ObjectStore.Upload upload =
        store.startUpload(ObjectFormat.formatName(directory, getBackupNumber()))) {
      upload.writeBytes(bytes);
      upload.commitObject();
    }
  }

  /**
   * Skips a pack that does not continue the tails. A concurrent backup, or a late upload of a
   * killed one, has written it. No manifest lists it, and its records are copied from the cluster.
   */
  private void adoptPack(long number, long sizeBytes) throws IOException {
    String name = ObjectFormat.formatName(Pack.DIRECTORY, number);
    ObjectFormat.Footer<Pack.Index> footer =
        ObjectFormat.readFooter(store, name, sizeBytes, Pack.Index.CODEC);
    checkClusterId(footer.value().clusterId());
    Map<PartitionKey, LogTail> newTails = new HashMap<>();
    for (Chunk chunk : footer.value().chunks()) {
      LogTail tail = newTails.getOrDefault(chunk.partition(), getTail(chunk.partition()));
      int generation = chunk.tail().generation();
      if (generation < tail.generation()
          || chunk.previousEndOffset() != tail.getEndOffset(generation)) {
        return;
      }
      newTails.put(chunk.partition(), chunk.tail());
    }
    tails.putAll(newTails);
    newPacksByNumber.put(number, new Pack(number, sizeBytes, footer.crc()));
  }

  public void checkClusterId(long otherId) throws BackupException {
    if (otherId != clusterId) {
      throw new BackupException(
          "%s has backups of another cluster (the IDs are %016x and %016x); use a new target"
              .formatted(store.getLocation(), otherId, clusterId));
    }
  }

  /**
   * Writes packs one after another, for one thread. All chunks of a partition go through one such
   * writer, so an interruption leaves a prefix of them.
   */
  public final class PackWriter implements Closeable {
    private final List<BufferedChunk> bufferedChunks = new ArrayList<>();
    private final List<Chunk> chunks = new ArrayList<>();
    private int bufferedBytes;
    private ObjectStore.@Nullable Upload upload;
    private long number;
    private int position;

    private PackWriter() {}

    /**
     * Writes the first {@code sizeBytes} of {@code batches}, which the caller no longer changes.
     */
    public void writeChunk(
        PartitionKey partition, long previousEndOffset, LogTail tail, byte[] batches, int sizeBytes)
        throws IOException {
      bufferedChunks.add(
          new BufferedChunk(
              partition,
              previousEndOffset,
              tail,
              sizeBytes == batches.length ? batches : Arrays.copyOf(batches, sizeBytes)));
      bufferedBytes += sizeBytes;
      if (upload != null || bufferedBytes >= MIN_PACK_BYTES) {
        for (BufferedChunk chunk : bufferedChunks) {
          uploadChunk(chunk);
        }
        bufferedChunks.clear();
        bufferedBytes = 0;
      }
    }

    /** Commits the last pack, or leaves its chunks to {@link #commitRemainders}. */
    public void finishWrites() throws IOException {
      commitPack();
      remainders.add(List.copyOf(bufferedChunks));
    }

    private void uploadChunk(BufferedChunk chunk) throws IOException {
      if (upload == null) {
        number = lastPackNumber.incrementAndGet();
        upload = store.startUpload(ObjectFormat.formatName(Pack.DIRECTORY, number));
      }
      ByteBuffer batches = ByteBuffer.wrap(chunk.batches);
      chunks.add(
          new Chunk(
              chunk.partition,
              chunk.previousEndOffset,
              chunk.tail,
              position,
              batches.remaining(),
              ObjectFormat.computeCrc(batches)));
      position += batches.remaining();
      upload.writeBytes(batches);
      if (position >= store.getPackBytes()) {
        commitPack();
      }
    }

    private void commitPack() throws IOException {
      if (upload == null) {
        return;
      }
      ByteBuffer footer =
          ObjectFormat.encodeFooter(Pack.Index.CODEC, new Pack.Index(clusterId, chunks));
      var pack =
          new Pack(number, (long) position + footer.remaining(), ObjectFormat.getCrc(footer));
      upload.writeBytes(footer);
      upload.commitObject();
      newPacksByNumber.put(number, pack);
      chunks.forEach(chunk -> tails.put(chunk.partition(), chunk.tail()));
      close();
    }

    /** Discards the uncommitted pack. */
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
