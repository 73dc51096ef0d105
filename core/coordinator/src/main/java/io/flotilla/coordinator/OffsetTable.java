package io.flotilla.coordinator;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The committed offsets of one group. Groups mostly read the same partitions, so the keys are in a
 * shared {@link KeyTable}, and an offset needs no object of its own.
 */
final class OffsetTable {
  // Estimates of the memory, without the characters of the metadata.
  private static final int PAGE_BYTES = 160;
  private static final int OFFSET_BYTES = Long.BYTES + Integer.BYTES;
  private static final int METADATA_BYTES = 112;

  private final KeyTable keys;
  private final Map<Integer, OffsetPage> pagesByIndex = new TreeMap<>();
  private long offsetBytes;

  OffsetTable(KeyTable keys) {
    this.keys = keys;
  }

  long getSizeBytes() {
    return offsetBytes + (long) PAGE_BYTES * pagesByIndex.size();
  }

  boolean isEmpty() {
    return pagesByIndex.isEmpty();
  }

  @Nullable CommittedOffset findOffset(PartitionKey key) {
    int keyId = keys.findKeyId(key);
    OffsetPage page =
        keyId == KeyTable.NO_KEY_ID ? null : pagesByIndex.get(keyId / OffsetPage.KEY_COUNT);
    return page == null ? null : page.findOffset(keyId);
  }

  Map<PartitionKey, CommittedOffset> copyOffsets() {
    Map<PartitionKey, CommittedOffset> offsets = new LinkedHashMap<>();
    pagesByIndex.forEach(
        (pageIndex, page) -> {
          for (int index = 0; index < OffsetPage.KEY_COUNT; index++) {
            int keyId = pageIndex * OffsetPage.KEY_COUNT + index;
            CommittedOffset offset = page.findOffset(keyId);
            if (offset != null) {
              offsets.put(keys.getKey(keyId), offset);
            }
          }
        });
    return offsets;
  }

  /** Returns the previous offset. */
  @Nullable CommittedOffset putOffset(PartitionKey key, CommittedOffset offset) {
    CommittedOffset previous = findOffset(key);
    int keyId = previous == null ? keys.acquireKey(key) : keys.findKeyId(key);
    pagesByIndex
        .computeIfAbsent(keyId / OffsetPage.KEY_COUNT, _ -> new OffsetPage())
        .putOffset(keyId, offset);
    offsetBytes += estimateBytes(offset) - estimateBytes(previous);
    return previous;
  }

  /** Returns the previous offset. */
  @Nullable CommittedOffset removeOffset(PartitionKey key) {
    CommittedOffset previous = findOffset(key);
    if (previous != null) {
      int keyId = keys.findKeyId(key);
      OffsetPage page = requireNonNull(pagesByIndex.get(keyId / OffsetPage.KEY_COUNT));
      page.removeOffset(keyId);
      if (page.isEmpty()) {
        pagesByIndex.remove(keyId / OffsetPage.KEY_COUNT);
      }
      keys.releaseKey(keyId);
      offsetBytes -= estimateBytes(previous);
    }
    return previous;
  }

  private static int estimateBytes(@Nullable CommittedOffset offset) {
    return offset == null ? 0 : OFFSET_BYTES + (offset.metadata().isEmpty() ? 0 : METADATA_BYTES);
  }
}
