package io.flotilla.coordinator;

import java.util.ArrayList;
import java.util.List;

/** The memory of all partitions of the offsets topic that a node has loaded or is loading. */
final class CoordinatorMemory {
  private final long maxBytes;
  private final List<GroupTable> tables = new ArrayList<>();

  CoordinatorMemory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** The result counts until {@link #releaseTable}. */
  GroupTable createTable() {
    tables.add(new GroupTable());
    return tables.getLast();
  }

  void releaseTable(GroupTable table) {
    tables.remove(table);
  }

  /** The result is negative beyond the limit. */
  long getFreeBytes() {
    long freeBytes = maxBytes;
    for (GroupTable table : tables) {
      freeBytes -= table.getMemoryBytes();
    }
    return freeBytes;
  }
}
