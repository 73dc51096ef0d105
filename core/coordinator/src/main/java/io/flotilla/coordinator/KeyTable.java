package io.flotilla.coordinator;

import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives the partitions in which the groups of a {@link GroupTable} have offsets small, dense IDs.
 */
final class KeyTable {
  static final int NO_KEY_ID = -1;

  /** An estimate of the memory that one key needs. */
  private static final int KEY_BYTES = 160;

  private static final class KeyEntry {
    final PartitionKey key;
    final int keyId;
    int referenceCount;

    KeyEntry(PartitionKey key, int keyId) {
      this.key = key;
      this.keyId = keyId;
    }
  }

  private final Map<PartitionKey, KeyEntry> entriesByKey = new LinkedHashMap<>();
  private final List<KeyEntry> entriesById = new ArrayList<>();
  private final ArrayDeque<Integer> freeKeyIds = new ArrayDeque<>();
  private long referenceCount;

  int findKeyId(PartitionKey key) {
    KeyEntry entry = entriesByKey.get(key);
    return entry == null ? NO_KEY_ID : entry.keyId;
  }

  PartitionKey getKey(int keyId) {
    return entriesById.get(keyId).key;
  }

  Set<PartitionKey> getKeys() {
    return entriesByKey.keySet();
  }

  /** Returns the number of offsets in all groups. */
  long getReferenceCount() {
    return referenceCount;
  }

  long getSizeBytes() {
    return (long) KEY_BYTES * entriesByKey.size();
  }

  /** Returns the ID of {@code key}, which is valid until the matching {@link #releaseKey}. */
  int acquireKey(PartitionKey key) {
    KeyEntry entry = entriesByKey.computeIfAbsent(key, this::createEntry);
    entry.referenceCount++;
    referenceCount++;
    return entry.keyId;
  }

  void releaseKey(int keyId) {
    KeyEntry entry = entriesById.get(keyId);
    referenceCount--;
    if (--entry.referenceCount == 0) {
      entriesByKey.remove(entry.key);
      freeKeyIds.add(keyId);
    }
  }

  private KeyEntry createEntry(PartitionKey key) {
    if (freeKeyIds.isEmpty()) {
      entriesById.add(new KeyEntry(key, entriesById.size()));
      return entriesById.getLast();
    }
    var entry = new KeyEntry(key, freeKeyIds.removeFirst());
    entriesById.set(entry.keyId, entry);
    return entry;
  }
}
