package io.flotilla.coordinator;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The consumer groups of one partition of the offsets topic: the result of its records. */
final class GroupTable {
  private final Map<String, StoredGroup> groups = new LinkedHashMap<>();
  private long sizeBytes;

  @Nullable StoredGroup findGroup(String groupId) {
    return groups.get(groupId);
  }

  Collection<StoredGroup> getGroups() {
    return groups.values();
  }

  /** Returns an estimate of the memory. The encoded records are smaller. */
  long getSizeBytes() {
    return sizeBytes;
  }

  void applyRecord(GroupRecord record) {
    StoredGroup group = groups.get(record.groupId());
    if (group == null) {
      group = new StoredGroup(record.groupId());
      groups.put(record.groupId(), group);
    } else {
      sizeBytes -= group.getSizeBytes();
    }
    group.applyRecord(record);
    sizeBytes += group.getSizeBytes();
    if (record instanceof GroupRecord.GroupRemoval) {
      groups.remove(record.groupId());
    }
  }
}
