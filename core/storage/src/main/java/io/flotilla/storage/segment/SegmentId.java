package io.flotilla.storage.segment;

import io.flotilla.schema.Since;

/**
 * Names one append-only byte string in the whole cluster.
 *
 * @param branchId 0 until a recovery. It then distinguishes the new segments from those that the
 *     lost members can have at the same offsets.
 */
public record SegmentId(int partitionId, long baseOffset, @Since(2) long branchId) {

  public SegmentId(int partitionId, long baseOffset) {
    this(partitionId, baseOffset, 0);
  }
}
