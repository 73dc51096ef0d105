package io.flotilla.coordinator;

import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of up to {@link #KEY_COUNT} consecutive key IDs, in arrays without unused elements.
 */
final class OffsetPage {
  static final int KEY_COUNT = Long.SIZE;

  /**
   * Has the bit {@code keyId % KEY_COUNT} for each offset. The arrays are in the order of the bits.
   */
  private long keyMask;

  private long[] offsets = {};
  private int[] leaderEpochs = {};

  /** Has only the metadata that is not empty, and is null until there is some. */
  private @Nullable Map<Integer, String> metadataByKeyId;

  boolean isEmpty() {
    return keyMask == 0;
  }

  @Nullable CommittedOffset findOffset(int keyId) {
    if (!containsKey(keyId)) {
      return null;
    }
    int index = getIndex(keyId);
    String metadata = metadataByKeyId == null ? "" : metadataByKeyId.getOrDefault(keyId, "");
    return new CommittedOffset(offsets[index], leaderEpochs[index], metadata);
  }

  void putOffset(int keyId, CommittedOffset offset) {
    int index = getIndex(keyId);
    if (!containsKey(keyId)) {
      keyMask |= getBit(keyId);
      moveSuffix(index, index + 1);
    }
    offsets[index] = offset.offset();
    leaderEpochs[index] = offset.leaderEpoch();
    setMetadata(keyId, offset.metadata());
  }

  /** The page must have an offset for {@code keyId}. */
  void removeOffset(int keyId) {
    int index = getIndex(keyId);
    keyMask &= ~getBit(keyId);
    moveSuffix(index + 1, index);
    setMetadata(keyId, "");
  }

  private void setMetadata(int keyId, String metadata) {
    if (metadataByKeyId == null && !metadata.isEmpty()) {
      metadataByKeyId = new TreeMap<>();
    }
    if (metadataByKeyId != null) {
      metadataByKeyId.compute(keyId, (_, _) -> metadata.isEmpty() ? null : metadata);
    }
  }

  /**
   * Resizes the arrays so that the elements from {@code sourceIndex} on start at {@code
   * targetIndex}.
   */
  private void moveSuffix(int sourceIndex, int targetIndex) {
    int count = offsets.length - sourceIndex;
    long[] newOffsets = Arrays.copyOf(offsets, targetIndex + count);
    int[] newLeaderEpochs = Arrays.copyOf(leaderEpochs, targetIndex + count);
    System.arraycopy(offsets, sourceIndex, newOffsets, targetIndex, count);
    System.arraycopy(leaderEpochs, sourceIndex, newLeaderEpochs, targetIndex, count);
    offsets = newOffsets;
    leaderEpochs = newLeaderEpochs;
  }

  private boolean containsKey(int keyId) {
    return (keyMask & getBit(keyId)) != 0;
  }

  private int getIndex(int keyId) {
    return Long.bitCount(keyMask & (getBit(keyId) - 1));
  }

  private static long getBit(int keyId) {
    return 1L << (keyId % KEY_COUNT);
  }
}
