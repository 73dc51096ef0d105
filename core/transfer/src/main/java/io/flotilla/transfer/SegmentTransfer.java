package io.flotilla.transfer;

import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.storage.segment.ReadResult;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.transfer.TransferProtocol.ProbeResponse;
import io.flotilla.transfer.TransferProtocol.ReadByOffset;
import io.flotilla.transfer.TransferProtocol.ReadByTimestamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Copies segments and blobs from other nodes, and serves the local ones to them. One per node,
 * owned by the node thread. No callback runs before the call that takes it returns.
 *
 * <p>Source lists are in order of preference. They can be empty, and can name the local node, dead
 * nodes and nodes that lack the data.
 */
public final class SegmentTransfer {
  private record Repair(long sizeBytes, Download download) {}

  private final SegmentStore store;
  private final TransferContext context;
  private final BlobServer blobServer;
  private final TransferRateLimiter rateLimiter;
  private final SyncBatcher urgentSyncs;
  private final SyncBatcher pacedSyncs;
  private final Map<SegmentId, Repair> repairs = new HashMap<>();
  private Predicate<Priority> diskSpaceCheck = _ -> true;

  /**
   * Registers the endpoints of this module with {@code messenger}.
   *
   * @param fsyncLatencyNanos the latency of the WAL writes of the last probe interval, or 0 without
   *     any
   * @param liveBytesPerSecond the append rate of the groups that local replicas are catching up
   *     with; downloads are never paced below it
   */
  public SegmentTransfer(
      NodeRuntime runtime,
      Messenger messenger,
      SegmentStore store,
      TransferOptions options,
      LongSupplier fsyncLatencyNanos,
      LongSupplier liveBytesPerSecond) {
    this.store = store;
    urgentSyncs = new SyncBatcher(store::syncUrgently);
    pacedSyncs = new SyncBatcher(store::sync);
    Scheduler scheduler = runtime.getScheduler();
    DelayMonitor monitor = new DelayMonitor(scheduler, messenger, options, fsyncLatencyNanos);
    rateLimiter = new TransferRateLimiter(scheduler, options, monitor, liveBytesPerSecond);
    SourceHealth health = new SourceHealth(scheduler, options);
    DownloadScheduler downloads =
        new DownloadScheduler(scheduler, messenger, options, monitor, rateLimiter, health);
    context =
        new TransferContext(
            scheduler, messenger, runtime.createIoExecutor("transfer"), options, health, downloads);
    blobServer = new BlobServer(runtime, options);
    store.setProgressListener(downloads::handleStoreProgress);
    new SegmentServer(store, messenger, options).registerEndpoints();
    messenger.serve(
        TransferProtocol.READ_BLOB,
        (_, request, responder) -> responder.accept(blobServer.readRange(request)));
    messenger.serve(
        TransferProtocol.PROBE,
        (_, _, responder) -> responder.accept(new ProbeResponse(fsyncLatencyNanos.getAsLong())));
  }

  /**
   * Pulls the bytes of {@code extents} that the store lacks, and runs {@code onDurable} when all
   * are verified and durable. It retries until it is cancelled. Downloads can overlap.
   */
  public Download fetch(
      List<? extends SegmentExtent> extents,
      Supplier<List<Integer>> sourceNodeIds,
      Priority priority,
      Runnable onDurable) {
    SegmentSink sink =
        new AppendSink(store, priority == Priority.REPAIR ? urgentSyncs : pacedSyncs);
    SegmentDownload download =
        new SegmentDownload(
            context, extents, () -> listPeers(sourceNodeIds.get(), priority), sink, onDurable);
    download.start(priority);
    return download;
  }

  /**
   * Pulls all of {@code extent} again and overwrites the local copy in place, so the segment stays
   * readable and appendable. Does nothing while a repair of that segment is running, and ends if
   * the segment is deleted.
   */
  public void repair(SegmentExtent extent, Supplier<List<Integer>> sourceNodeIds) {
    if (!isRepairing(extent.id())) {
      // The local copy is the last resort for the blocks in which only the other copies are
      // damaged.
      Supplier<List<Integer>> sources =
          () ->
              Stream.concat(
                      listPeers(sourceNodeIds.get(), Priority.REPAIR).stream(),
                      Stream.of(context.messenger().getLocalNodeId()))
                  .toList();
      Download download = overwriteExtent(extent, 0, sources, () -> repairs.remove(extent.id()));
      repairs.put(extent.id(), new Repair(extent.sizeBytes(), download));
    }
  }

  /**
   * Pulls {@code extent} from {@code startPosition} and overwrites the local copy, which must be at
   * least as long. It can overlap with {@link #repair}, and retries until it is cancelled.
   */
  public Download overwriteExtent(
      SegmentExtent extent,
      long startPosition,
      Supplier<List<Integer>> sourceNodeIds,
      Runnable onDurable) {
    var sink = new RepairSink(context, store, extent, startPosition);
    var download = new SegmentDownload(context, List.of(extent), sourceNodeIds, sink, onDurable);
    download.start(Priority.REPAIR);
    return download;
  }

  /** Ends the repair of {@code id} if its extent is longer than {@code maxSizeBytes}. */
  public void cancelLongerRepair(SegmentId id, long maxSizeBytes) {
    Repair repair = repairs.get(id);
    if (repair != null && repair.sizeBytes > maxSizeBytes) {
      repair.download.cancel();
      repairs.remove(id);
    }
  }

  public boolean hasRepairs() {
    return !repairs.isEmpty();
  }

  public boolean isRepairing(SegmentId id) {
    return repairs.containsKey(id);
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
    ReadByOffset request = new ReadByOffset(extent, offset, maxBytes);
    new RemoteRead<>(context, TransferProtocol.READ_BY_OFFSET, request, sourceNodeIds, callback)
        .start();
  }

  /** Like {@link #readRemoteBatches}, for {@link SegmentStore#readBatchAtTimestamp}. */
  public void readRemoteBatchAtTimestamp(
      SegmentExtent extent,
      long timestamp,
      List<Integer> sourceNodeIds,
      Consumer<ReadResult> callback) {
    ReadByTimestamp request = new ReadByTimestamp(extent, timestamp);
    new RemoteRead<>(context, TransferProtocol.READ_BY_TIMESTAMP, request, sourceNodeIds, callback)
        .start();
  }

  /** Serves {@code blob}, which must not change, until it expires. Returns its ID. */
  public long offerBlob(byte[] blob) {
    return blobServer.offerBlob(blob);
  }

  /** Returns the size of the blobs that are neither withdrawn nor expired. */
  public long getOfferedBytes() {
    return blobServer.getOfferedBytes();
  }

  /** Releases an offered blob before it expires. */
  public void withdrawBlob(long blobId) {
    blobServer.withdrawBlob(blobId);
  }

  /**
   * Pulls a blob with the highest priority. {@code callback} gets null if the blob has expired or
   * {@code nodeId} stops answering.
   */
  public Download fetchBlob(int nodeId, long blobId, int sizeBytes, BlobCallback callback) {
    BlobDownload download = new BlobDownload(context, nodeId, blobId, sizeBytes, callback);
    download.start();
    return download;
  }

  /** A download requests no segment bytes while {@code check} fails for its priority. */
  public void setDiskSpaceCheck(Predicate<Priority> check) {
    diskSpaceCheck = check;
  }

  /** Replaces {@link TransferOptions#maxBytesPerSecond}, also for the running downloads. */
  public void setMaxBytesPerSecond(long maxBytesPerSecond) {
    rateLimiter.setMaxBytesPerSecond(maxBytesPerSecond);
  }

  /** For {@code durationNanos}, paces downloads by the network's delay alone, without a cap. */
  public void expediteDownloads(long durationNanos) {
    rateLimiter.expediteDownloads(durationNanos);
  }

  /** Returns the bytes that downloads have received since the node started. */
  public long getReceivedBytes() {
    return context.downloads().getReceivedBytes();
  }

  public TransferStatus getStatus() {
    return context.downloads().getStatus();
  }

  private List<Integer> listPeers(List<Integer> nodeIds, Priority priority) {
    if (!diskSpaceCheck.test(priority)) {
      return List.of();
    }
    return nodeIds.stream()
        .filter(nodeId -> nodeId != context.messenger().getLocalNodeId())
        .toList();
  }
}
