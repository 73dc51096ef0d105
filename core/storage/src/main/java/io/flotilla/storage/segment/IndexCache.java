package io.flotilla.storage.segment;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The verified footers of the most recently read closed segments, within a memory budget. */
final class IndexCache {
  private final long maxBytes;
  private final LinkedHashMap<SegmentInfo, BlockIndex> indexes =
      new LinkedHashMap<>(16, 0.75f, true);
  private long usedBytes;

  IndexCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Nullable BlockIndex findIndex(SegmentInfo info) {
    return indexes.get(info);
  }

  void removeIndex(SegmentInfo info) {
    BlockIndex index = indexes.remove(info);
    if (index != null) {
      usedBytes -= index.getMemoryBytes();
    }
  }

  void addIndex(SegmentInfo info, BlockIndex index) {
    if (indexes.putIfAbsent(info, index) == null) {
      usedBytes += index.getMemoryBytes();
    }
    while (usedBytes > maxBytes) {
      usedBytes -= indexes.pollFirstEntry().getValue().getMemoryBytes();
    }
  }
}
