package io.flotilla.coordinator;

import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The consumer groups of one partition of the offsets topic: the result of its records. */
final class GroupTable {
  /** An estimate of the size of an offset in the log, without its metadata. */
  private static final int ENCODED_OFFSET_BYTES = 32;

  private final Map<String, StoredGroup> groups = new LinkedHashMap<>();
  private final KeyTable keys = new KeyTable();
  private long sizeBytes;
  private long offsetTableBytes;

  @Nullable StoredGroup findGroup(String groupId) {
    return groups.get(groupId);
  }

  Set<String> getGroupIds() {
    return groups.keySet();
  }

  Collection<StoredGroup> getGroups() {
    return groups.values();
  }

  /** Returns the partitions in which any group has an offset. */
  Set<PartitionKey> getPartitionKeys() {
    return keys.getKeys();
  }

  /** Returns an estimate of the memory. */
  long getMemoryBytes() {
    return Math.min(sizeBytes, getBytesWithoutOffsets() + keys.getSizeBytes() + offsetTableBytes);
  }

  /** Returns an upper estimate of the bytes that a compaction writes. */
  long getEncodedBytes() {
    return getBytesWithoutOffsets() + ENCODED_OFFSET_BYTES * keys.getReferenceCount();
  }

  void applyRecord(GroupRecord record) {
    StoredGroup group = groups.get(record.groupId());
    if (group == null) {
      group = new StoredGroup(record.groupId(), keys);
      groups.put(record.groupId(), group);
    } else {
      sizeBytes -= group.getSizeBytes();
      offsetTableBytes -= group.getOffsets().getSizeBytes();
    }
    group.applyRecord(record);
    sizeBytes += group.getSizeBytes();
    offsetTableBytes += group.getOffsets().getSizeBytes();
    if (record instanceof GroupRecord.GroupRemoval) {
      groups.remove(record.groupId());
    }
  }

  private long getBytesWithoutOffsets() {
    return sizeBytes - StoredGroup.OFFSET_BYTES * keys.getReferenceCount();
  }
}
