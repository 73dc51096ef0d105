package io.flotilla.storage.segment;

import io.flotilla.schema.Since;

/**
 * Names one append-only byte string in the whole cluster.
 *
 * @param branchId 0 until a recovery assigns the partition's offsets again. It then distinguishes
 *     the new segments from those that the lost members have at the same offsets.
 */
public record SegmentId(int partitionId, long baseOffset, @Since(2) long branchId) {

  public SegmentId(int partitionId, long baseOffset) {
    this(partitionId, baseOffset, 0);
  }
}
