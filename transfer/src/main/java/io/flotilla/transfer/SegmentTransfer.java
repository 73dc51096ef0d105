package io.flotilla.transfer;

import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.storage.segment.ReadResult;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentStore;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Copies segments and blobs from other nodes, and serves the local ones to them. One per node,
 * owned by the node thread. No callback runs before the call that takes it returns.
 *
 * <p>Source lists are in order of preference. They can be empty, and can name the local node, dead
 * nodes and nodes that lack the data.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class SegmentTransfer {
  /**
   * Registers the endpoints of this module with {@code messenger}.
   *
   * @param fsyncLatencyNanos the recent latency of WAL writes, or 0 if the WAL is idle
   * @param liveBytesPerSecond the append rate of the groups that local replicas are catching up
   *     with; downloads are never paced below it
   */
  public SegmentTransfer(
      NodeRuntime runtime,
      Messenger messenger,
      SegmentStore store,
      TransferOptions options,
      LongSupplier fsyncLatencyNanos,
      LongSupplier liveBytesPerSecond) {}

  /**
   * Pulls the bytes of {@code extents} that the store lacks, and runs {@code onDurable} when all
   * are verified and durable. It retries until it is cancelled. Downloads can overlap.
   */
  public Download fetch(
      List<? extends SegmentExtent> extents,
      Supplier<List<Integer>> sourceNodeIds,
      Priority priority,
      Runnable onDurable) {
    throw new UnsupportedOperationException();
  }

  /**
   * Pulls all of {@code extent} again and overwrites the local copy in place, so the segment stays
   * readable and appendable. Does nothing while a repair of that segment is running, and ends if
   * the segment is deleted.
   */
  public void repair(SegmentExtent extent, Supplier<List<Integer>> sourceNodeIds) {
    throw new UnsupportedOperationException();
  }

  /**
   * Runs {@link SegmentStore#readBatches} on other nodes, without pacing. The status is {@code
   * MISSING} if none returns data, which takes at most one read timeout per source plus one request
   * timeout.
   */
  public void readRemoteBatches(
      SegmentExtent extent,
      long offset,
      int maxBytes,
      List<Integer> sourceNodeIds,
      Consumer<ReadResult> callback) {
    throw new UnsupportedOperationException();
  }

  /** Like {@link #readRemoteBatches}, for {@link SegmentStore#readBatchAtTimestamp}. */
  public void readRemoteBatchAtTimestamp(
      SegmentExtent extent,
      long timestamp,
      List<Integer> sourceNodeIds,
      Consumer<ReadResult> callback) {
    throw new UnsupportedOperationException();
  }

  /** Serves {@code blob}, which must not change, until it expires. Returns its ID. */
  public long offerBlob(byte[] blob) {
    throw new UnsupportedOperationException();
  }

  /**
   * Pulls a blob with the highest priority. {@code callback} gets null if the blob has expired or
   * {@code nodeId} stops answering.
   */
  public Download fetchBlob(int nodeId, long blobId, int sizeBytes, BlobCallback callback) {
    throw new UnsupportedOperationException();
  }

  /** Returns the bytes that downloads have received since the node started. */
  public long getReceivedBytes() {
    throw new UnsupportedOperationException();
  }
}
