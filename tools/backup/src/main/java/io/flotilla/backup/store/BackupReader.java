package io.flotilla.backup.store;

import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Reads a target. Everything that it returns has passed its checksum. Thread-safe. */
public record BackupReader(ObjectStore store) {
  static final String MANIFEST_DIRECTORY = "manifests";

  /**
   * An object here follows each manifest, so that a lost manifest is not taken for an interruption.
   */
  static final String COMPLETION_DIRECTORY = "completions";

  /** Returns the numbers of the complete backups, in ascending order. */
  public NavigableSet<Long> listBackupNumbers() throws IOException {
    NavigableSet<Long> numbers =
        new TreeSet<>(ObjectFormat.listSizes(store, COMPLETION_DIRECTORY).keySet());
    numbers.addAll(ObjectFormat.listSizes(store, MANIFEST_DIRECTORY).keySet());
    return numbers;
  }

  /** As {@link #listBackupNumbers}, but throws if there are none. */
  public NavigableSet<Long> requireBackupNumbers() throws IOException {
    NavigableSet<Long> numbers = listBackupNumbers();
    if (numbers.isEmpty()) {
      throw new BackupException(
          "%s has no complete backup. Check the path or, if the first backup is incomplete, run 'flotilla backup' again"
              .formatted(store.getLocation()));
    }
    return numbers;
  }

  public BackupManifest readManifest(long number) throws IOException {
    String name = ObjectFormat.formatName(MANIFEST_DIRECTORY, number);
    BackupManifest manifest =
        ObjectFormat.readFooter(store, name, requireSize(name), BackupManifest.CODEC).value();
    if (manifest.number() != number) {
      throw BackupException.createForDamage(
          store, "%s is the manifest of backup %d".formatted(name, manifest.number()));
    }
    return manifest;
  }

  /** Returns whether a backup after {@code latest} is running or was interrupted. */
  public boolean hasIncompleteBackup(BackupManifest latest) throws IOException {
    return !listLaterPacks(listPacks(latest)).isEmpty();
  }

  /** Returns the packs of {@code manifest} and all earlier backups, in ascending order. */
  public List<Pack> listPacks(BackupManifest manifest) throws IOException {
    return readPackLists(manifest).values().stream().flatMap(List::stream).toList();
  }

  /** Returns what {@code manifest} and its bases list, by backup number. */
  NavigableMap<Long, List<Pack>> readPackLists(BackupManifest manifest) throws IOException {
    NavigableMap<Long, List<Pack>> packLists = new TreeMap<>();
    packLists.put(manifest.number(), manifest.packs());
    for (long number = BackupManifest.getBaseNumber(manifest.number());
        number > 0;
        number = BackupManifest.getBaseNumber(number)) {
      packLists.put(number, readManifest(number).packs());
    }
    return packLists;
  }

  /** Returns the sizes, by number, of the packs that follow {@code packs}. */
  NavigableMap<Long, Long> listLaterPacks(List<Pack> packs) throws IOException {
    return ObjectFormat.listSizes(store, Pack.DIRECTORY)
        .tailMap(packs.isEmpty() ? 0 : packs.getLast().number(), /* inclusive= */ false);
  }

  /**
   * Checks, without reading a pack, that all objects of backup {@code number} exist. Returns its
   * packs.
   */
  public List<Pack> checkObjects(long number) throws IOException {
    List<Pack> packs = listPacks(readManifest(number));
    checkPackSizes(packs);
    return packs;
  }

  void checkPackSizes(List<Pack> packs) throws IOException {
    Map<Long, Long> sizes = ObjectFormat.listSizes(store, Pack.DIRECTORY);
    for (Pack pack : packs) {
      Long sizeBytes = sizes.get(pack.number());
      if (sizeBytes == null || sizeBytes != pack.sizeBytes()) {
        throw BackupException.createForDamage(
            store,
            pack.getName()
                + (sizeBytes == null
                    ? " is missing"
                    : " has %d bytes instead of %d".formatted(sizeBytes, pack.sizeBytes())));
      }
    }
  }

  /**
   * Checks, without reading records, that {@code packs} have every chunk of {@code manifest}.
   * Returns the size of each partition's chunks that end above its start offset.
   */
  public Map<PartitionKey, Long> checkIndexes(BackupManifest manifest, List<Pack> packs)
      throws IOException {
    checkPackSizes(packs);
    Map<PartitionKey, LogTail> tails = manifest.collectTails();
    Map<PartitionKey, LogTail> chunkTails = new HashMap<>();
    Map<PartitionKey, Long> sizes = new HashMap<>();
    try (var indexes = ParallelReads.readAll(packs, this::readIndex)) {
      for (var chunks = indexes.takeNext(); chunks != null; chunks = indexes.takeNext()) {
        for (Chunk chunk : chunks) {
          checkEndOffset(
              chunkTails, chunk.partition(), chunk.tail().generation(), chunk.previousEndOffset());
          chunkTails.put(chunk.partition(), chunk.tail());
          LogTail tail = tails.get(chunk.partition());
          if (tail != null && tail.includesChunk(chunk)) {
            sizes.merge(chunk.partition(), (long) chunk.sizeBytes(), Long::sum);
          }
        }
      }
    }
    for (Map.Entry<PartitionKey, LogTail> entry : tails.entrySet()) {
      checkEndOffset(
          chunkTails, entry.getKey(), entry.getValue().generation(), entry.getValue().endOffset());
    }
    return sizes;
  }

  List<Chunk> readIndex(Pack pack) throws IOException {
    ObjectFormat.Footer<Pack.Index> footer =
        ObjectFormat.readFooter(store, pack.getName(), pack.sizeBytes(), Pack.Index.CODEC);
    if (footer.crc() != pack.crc()) {
      throw BackupException.createForDamage(
          store, pack.getName() + " is not the pack that the manifest lists");
    }
    return footer.value().chunks();
  }

  private long requireSize(String name) throws IOException {
    return store
        .findSize(name)
        .orElseThrow(() -> BackupException.createForDamage(store, name + " is missing"));
  }

  private void checkEndOffset(
      Map<PartitionKey, LogTail> chunkTails,
      PartitionKey partition,
      int generation,
      long expectedOffset)
      throws BackupException {
    long endOffset = chunkTails.getOrDefault(partition, LogTail.EMPTY).getEndOffset(generation);
    if (endOffset != expectedOffset) {
      throw BackupException.createForDamage(
          store,
          "the chunks of %s end at offset %d instead of %d"
              .formatted(partition, endOffset, expectedOffset));
    }
  }
}
