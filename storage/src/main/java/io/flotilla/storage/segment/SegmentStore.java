package io.flotilla.storage.segment;

import io.flotilla.common.runtime.NodeRuntime;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The segments of one node, shared by its replicas and transfers. Owned by the node thread.
 *
 * <p>After a restart the length of a segment is its last durable length. Callbacks of reads can run
 * before the call returns; those of syncs never do.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class SegmentStore {
  private SegmentStore() {}

  /** Recovers the directory "segments" of the data disk. Blocks. */
  public static SegmentStore open(
      NodeRuntime runtime, SegmentStoreOptions options, LongSupplier clusterId) throws IOException {
    throw new UnsupportedOperationException();
  }

  /**
   * Sets the listener for extents whose stored bytes fail a read. It is called on every such read,
   * and should pass the extent to the transfer module's repair, which ignores repetitions.
   */
  public void setCorruptionListener(Consumer<SegmentExtent> listener) {
    throw new UnsupportedOperationException();
  }

  /** Returns the length including buffered bytes, or 0 for an unknown segment. */
  public long getLength(SegmentId id) {
    throw new UnsupportedOperationException();
  }

  /** Returns the length that survives a power loss. */
  public long getDurableLength(SegmentId id) {
    throw new UnsupportedOperationException();
  }

  public List<SegmentId> listSegments() {
    throw new UnsupportedOperationException();
  }

  /** Returns the sum of the lengths of all segments. */
  public long getTotalBytes() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether writers should wait for the disk. Writes are accepted regardless. */
  public boolean isOverloaded() {
    throw new UnsupportedOperationException();
  }

  /**
   * Copies bytes to {@code position}, which is at most the segment's length. Bytes below that
   * length are skipped, because every writer has the same ones.
   */
  public void write(
      SegmentId id, long position, byte[] source, int sourcePosition, int lengthBytes) {
    throw new UnsupportedOperationException();
  }

  /**
   * Runs {@code callback} when each segment is durable up to its present length, or deleted. Files
   * are synced one by one with pauses, and concurrent requests take turns.
   */
  public void sync(Collection<SegmentId> ids, Runnable callback) {
    throw new UnsupportedOperationException();
  }

  /** Like {@link #sync}, but without pauses and ahead of paced requests. */
  public void syncUrgently(Collection<SegmentId> ids, Runnable callback) {
    throw new UnsupportedOperationException();
  }

  /**
   * Sets the lengths of {@code ids} to 0 at once and removes their files in the background. After a
   * crash, a recently deleted segment can reappear with its earlier durable length.
   */
  public void delete(Collection<SegmentId> ids) {
    throw new UnsupportedOperationException();
  }

  /**
   * Reads whole batches, starting with the one that contains {@code offset}, which must lie in the
   * segment. The result has at least one batch, and otherwise at most {@code maxBytes}.
   */
  public void readBatches(
      ActiveSegment segment, long offset, int maxBytes, Consumer<ReadResult> callback) {
    throw new UnsupportedOperationException();
  }

  /** Like {@link #readBatches(ActiveSegment, long, int, Consumer)}. */
  public void readBatches(
      SegmentExtent extent, long offset, int maxBytes, Consumer<ReadResult> callback) {
    throw new UnsupportedOperationException();
  }

  /**
   * Reads the first batch whose highest timestamp is at least {@code timestamp}, which must not
   * exceed {@link SegmentExtent#maxTimestamp}.
   */
  public void readBatchAtTimestamp(
      SegmentExtent extent, long timestamp, Consumer<ReadResult> callback) {
    throw new UnsupportedOperationException();
  }
}
