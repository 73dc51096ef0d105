package io.flotilla.storage.segment;

import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.runtime.SlicedWork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The segments of one node, shared by its replicas and transfers. Owned by the node thread.
 *
 * <p>After a restart the length of a segment is its last durable length. Callbacks of batch reads
 * can run before the call returns; other callbacks never do.
 */
public final class SegmentStore {
  /** The position of a segment's first byte in its file. */
  public static final int FILE_HEADER_BYTES = SegmentFiles.HEADER_BYTES;

  /**
   * Without readahead, this is the queue depth of cold reads
   * (journal/experiments/history-reads.md).
   */
  private static final int READ_THREAD_COUNT = 4;

  private final Map<SegmentId, StoredSegment> segments = new LinkedHashMap<>();
  private final List<SegmentId> idsIncompleteAtStart = new ArrayList<>();
  private final Scheduler scheduler;
  private final int pageBytes;
  private final LongSupplier clusterId;
  private final SegmentFiles files;
  private final Inventory inventory;

  /**
   * The segments whose files have missing or corrupt bytes below their lengths, which a start
   * cannot see. Its executor also runs the repairs, so each is durable before its removal.
   */
  private final DurableSegmentSet pendingRepairs;

  /** The segments whose deletion sets their files aside. */
  private final DurableSegmentSet preservedSegments;

  /** Runs raw reads, so that they delay no client and no sync. */
  private final IoExecutor bulkExecutor;

  private final BulkReader bulkReader;
  private final IoExecutor removalExecutor;

  private final SegmentWriter writer;
  private final SegmentSyncer syncer;
  private final SegmentReader reader;
  private final List<MonitoredExecutor> readExecutors;
  private long nextFileId;
  private long totalBytes;
  private byte[] scratchArray = new byte[0];
  private long verificationSequence;
  private Runnable progressListener = () -> {};

  private SegmentStore(
      NodeRuntime runtime, SegmentStoreOptions options, LongSupplier clusterId, Inventory inventory)
      throws IOException {
    this.inventory = inventory;
    scheduler = runtime.getScheduler();
    this.pageBytes = options.pageBytes();
    this.clusterId = clusterId;
    files = new SegmentFiles(runtime.getDataDisk());
    bulkExecutor = runtime.createIoExecutor("segment-bulk");
    bulkReader = new BulkReader(files);
    removalExecutor = runtime.createIoExecutor("segment-removal");
    IoExecutor writeExecutor = runtime.createIoExecutor("segment-write");
    writer =
        new SegmentWriter(
            runtime.getScheduler(), options, writeExecutor, files, clusterId, this::handleWrite);
    pendingRepairs =
        new DurableSegmentSet(runtime.getDataDisk(), "pending-repairs", writeExecutor, clusterId);
    preservedSegments =
        new DurableSegmentSet(runtime.getDataDisk(), "preserved", removalExecutor, clusterId);
    IoExecutor syncExecutor = runtime.createIoExecutor("segment-sync");
    syncer =
        new SegmentSyncer(
            options,
            runtime.getScheduler(),
            syncExecutor,
            files,
            inventory,
            clusterId,
            writer,
            this::removeFile,
            () -> progressListener.run());
    readExecutors =
        IntStream.range(0, READ_THREAD_COUNT)
            .mapToObj(
                index ->
                    new MonitoredExecutor(
                        runtime.createIoExecutor("segment-read-" + index), runtime.getScheduler()))
            .toList();
    reader = new SegmentReader(options, files, List.copyOf(readExecutors));
    nextFileId = inventory.getNextFileId();
    inventory.listEntries().forEach(this::loadEntry);
    preservedSegments.listSegments().stream()
        .filter(id -> !segments.containsKey(id))
        .forEach(preservedSegments::removeSegment);
  }

  /**
   * Recovers the directory "segments" of the data disk. Blocks. {@link #deleteUnlistedFiles} must
   * follow before the first write.
   */
  public static SegmentStore open(
      NodeRuntime runtime, SegmentStoreOptions options, LongSupplier clusterId) throws IOException {
    Inventory inventory = Inventory.recover(runtime.getDataDisk(), clusterId.getAsLong());
    return new SegmentStore(runtime, options, clusterId, inventory);
  }

  /**
   * Extends each segment that is shorter than its value in {@code minLengths}, so that appends can
   * continue there. The added range fails verification like any corrupt one until it is
   * overwritten. Blocks, and must precede all writes, syncs and deletions.
   */
  public void restoreLengths(Map<SegmentId, Long> minLengths) throws IOException {
    List<Inventory.Entry> entries = new ArrayList<>();
    minLengths.forEach(
        (id, minLength) -> {
          if (getLength(id) < minLength) {
            entries.add(new Inventory.Entry(id, getOrCreate(id).fileId, minLength));
          }
        });
    addPendingRepairs(entries.stream().map(Inventory.Entry::id).toList());
    replaceEntries(List.of(), entries);
  }

  /**
   * Deletes the files that were never synced, or whose deletion was interrupted. In a backup they
   * can be newer than the inventory, so {@link CopiedFiles} must have scanned them. Blocks.
   */
  public void deleteUnlistedFiles() throws IOException {
    inventory.deleteUnlistedFiles();
  }

  /** Returns the segments with known damage, including those of earlier processes. */
  public List<SegmentId> listPendingRepairs() {
    return pendingRepairs.listSegments();
  }

  /** Returns the segments that the start of this process has found incomplete, for inspection. */
  public List<SegmentId> listSegmentsIncompleteAtStart() {
    return List.copyOf(idsIncompleteAtStart);
  }

  /** Records that the segment {@code id} is damaged. The record is written in the background. */
  public void addPendingRepair(SegmentId id) {
    pendingRepairs.addSegment(id);
  }

  /** Returns a number that is above those of all existing copies and earlier verifications. */
  public long advanceVerificationSequence() {
    return ++verificationSequence;
  }

  /**
   * Records that a scan which began at {@code sequence} covers {@code lengthBytes} of a segment.
   */
  public void recordVerification(SegmentId id, long sequence, long lengthBytes) {
    StoredSegment segment = segments.get(id);
    if (segment != null && sequence > segment.verifiedSequence) {
      segment.verifiedSequence = sequence;
      segment.verifiedLength = lengthBytes;
    }
  }

  /**
   * Returns whether the stored bytes of {@code extent} were all written or verified after {@link
   * #advanceVerificationSequence} returned {@code sequence}.
   */
  public boolean isVerifiedSince(SegmentExtent extent, long sequence) {
    StoredSegment segment = segments.get(extent.id());
    return segment == null
        || (segment.verifiedSequence >= sequence && segment.verifiedLength >= extent.sizeBytes());
  }

  /** Records that the segment {@code id} has passed a verification or is deleted. */
  public void removePendingRepair(SegmentId id) {
    pendingRepairs.removeSegment(id);
  }

  /**
   * Sets the listener for extents whose stored bytes fail a read. It is called on every such read,
   * and should pass the extent to the transfer module's repair, which ignores repetitions.
   */
  public void setCorruptionListener(Consumer<SegmentExtent> listener) {
    reader.setCorruptionListener(listener);
  }

  /** Passes on to the listener that bytes from {@link #readRanges} failed their verification. */
  public void reportCorruption(SegmentExtent extent) {
    if (getLength(extent.id()) >= extent.sizeBytes()) {
      reader.reportCorruption(extent);
    }
  }

  /** Returns the length including buffered bytes, or 0 for an unknown segment. */
  public long getLength(SegmentId id) {
    StoredSegment segment = segments.get(id);
    return segment == null ? 0 : segment.getLength();
  }

  /** Returns the length that survives a power loss. */
  public long getDurableLength(SegmentId id) {
    StoredSegment segment = segments.get(id);
    return segment == null ? 0 : segment.durableLength;
  }

  /** Returns the path of a segment's file on the data disk, or null for an unknown segment. */
  public @Nullable String findPath(SegmentId id) {
    StoredSegment segment = segments.get(id);
    return segment == null ? null : SegmentFiles.getPath(segment);
  }

  public List<SegmentId> listSegments() {
    return List.copyOf(segments.keySet());
  }

  /** Returns the sum of the lengths of all segments. */
  public long getTotalBytes() {
    return totalBytes;
  }

  public int getSegmentCount() {
    return segments.size();
  }

  /**
   * Returns an array of at least {@code minBytes} in which a writer can prepare its bytes, until
   * the next call. All writers share it, because it keeps the size of the largest batch.
   */
  public byte[] getScratchArray(int minBytes) {
    if (scratchArray.length < minBytes) {
      scratchArray = new byte[Integer.highestOneBit(2 * minBytes - 1)];
    }
    return scratchArray;
  }

  /** Returns the memory that buffers occupy. */
  public long getBufferBytes() {
    return writer.getBufferBytes();
  }

  /** Returns the number of segments that have bytes in memory only. */
  public int getBufferedSegmentCount() {
    return writer.getDirtySegmentCount();
  }

  /** Returns the age of the oldest running read of a file, or 0. */
  public long getBlockedReadNanos() {
    long blockedNanos = 0;
    for (MonitoredExecutor executor : readExecutors) {
      blockedNanos = Math.max(blockedNanos, executor.getBlockedNanos());
    }
    return blockedNanos;
  }

  /** Returns whether writers should wait for the disk. Writes are accepted regardless. */
  public boolean isOverloaded() {
    return writer.isOverloaded();
  }

  /**
   * Returns whether a bulk writer should wait for the disk. It does so long before the store is
   * overloaded, which would hold up appends.
   */
  public boolean hasWriteBacklog() {
    return writer.hasWriteBacklog();
  }

  /** Sets the listener for each finished write and fsync, which can end a bulk writer's wait. */
  public void setProgressListener(Runnable listener) {
    progressListener = listener;
  }

  /** Starts to write the buffered bytes of a segment that will get no more soon. */
  public void startWrite(SegmentId id) {
    findSegments(List.of(id)).forEach(writer::flush);
  }

  /**
   * Returns whether the file of {@code id} has a full burst of dirty pages. A bulk writer waits
   * until it has not, because a larger fsync would delay those of the WAL for longer.
   */
  public boolean isAwaitingWriteback(SegmentId id) {
    StoredSegment segment = segments.get(id);
    return segment != null && syncer.needsWriteback(segment);
  }

  /**
   * Copies verified bytes to {@code position}, which is at most the segment's length. Bytes below
   * that length are skipped, because every writer has the same ones.
   */
  public void write(
      SegmentId id, long position, byte[] source, int sourcePosition, int lengthBytes) {
    if (lengthBytes > 0) {
      writeStored(getOrCreate(id), position, source, sourcePosition, lengthBytes);
    }
  }

  /**
   * Like {@link #write}, but keeps the heap buffer {@code source} until it is in the file, instead
   * of copying it. Its bytes must not change.
   */
  public void writeBorrowed(SegmentId id, long position, ByteBuffer source) {
    if (source.hasRemaining()) {
      StoredSegment segment = getOrCreate(id);
      int newBytes = countNewBytes(segment, position, source.remaining());
      if (newBytes > 0) {
        writer.appendBorrowed(segment, source.slice(source.limit() - newBytes, newBytes));
        totalBytes += newBytes;
      }
    }
  }

  /**
   * Replaces the bytes of the file from {@code position} by verified ones, and then runs {@code
   * callback}. The replaced bytes are durable. The length of the segment does not change.
   */
  public void overwrite(SegmentId id, long position, byte[] bytes, Runnable callback) {
    StoredSegment segment = segments.get(id);
    // Bytes above the written length are in memory only, where they cannot have been damaged.
    int lengthBytes =
        segment == null ? 0 : Math.clamp(segment.writtenLength - position, 0, bytes.length);
    long currentClusterId = clusterId.getAsLong();
    if (segment == null || lengthBytes == 0) {
      writer.runAfterWrites(callback);
      return;
    }
    writer.repairFile(
        segment,
        () -> {
          files.overwrite(
              segment, currentClusterId, position, ByteBuffer.wrap(bytes, 0, lengthBytes));
          return id;
        },
        callback);
  }

  /**
   * Runs {@code callback} when each segment is durable up to its present length, or deleted. Files
   * are synced a few at a time with pauses, and concurrent requests take turns.
   */
  public void sync(Collection<SegmentId> ids, Runnable callback) {
    syncGradually(ids, 0, callback);
  }

  /** Like {@link #sync}, but spreads the fsyncs evenly over {@code durationNanos}. */
  public void syncGradually(Collection<SegmentId> ids, long durationNanos, Runnable callback) {
    requestSync(ids, new SyncRequest(durationNanos, callback), /* urgent= */ false);
  }

  /** Like {@link #sync}, but without pauses and ahead of paced requests. */
  public void syncUrgently(Collection<SegmentId> ids, Runnable callback) {
    requestSync(ids, new SyncRequest(0, callback), /* urgent= */ true);
  }

  private void requestSync(Collection<SegmentId> ids, SyncRequest request, boolean urgent) {
    var work = new SlicedWork(scheduler);
    work.addLoop(
        ids,
        id -> {
          StoredSegment segment = segments.get(id);
          if (segment != null) {
            request.addSegment(segment);
          }
        });
    work.addStep(() -> syncer.submit(request, urgent));
    work.runInSlices();
  }

  /**
   * Runs {@code callback} when the present bytes of {@code ids} are only in their files. Reads
   * verify those, whereas they trust buffered bytes and remembered batch positions.
   */
  public void evictFromMemory(Collection<SegmentId> ids, Runnable callback) {
    List<StoredSegment> evicted = findSegments(ids);
    writer.evictBuffers(
        evicted,
        () -> {
          evicted.forEach(segment -> segment.hints.clear());
          callback.run();
        });
  }

  /** Makes the next read of {@code info} read and verify its footer again. */
  public void evictIndex(SegmentInfo info) {
    reader.evictIndex(info);
  }

  /**
   * Sets the lengths of {@code ids} to 0 at once and removes their files in the background. After a
   * crash, a recently deleted segment can reappear with its earlier durable length.
   */
  public void delete(Collection<SegmentId> ids) {
    setAside(ids.stream().filter(preservedSegments::containsSegment).toList());
    removeSegments(ids, syncer::commitDeletions);
  }

  /** Turns the deletion of the present copies of {@code ids} into {@link #setAside}. */
  public void preserveSegments(Collection<SegmentId> ids) {
    findSegments(ids).forEach(segment -> preservedSegments.addSegment(segment.id));
  }

  /** Runs {@code callback}, possibly at once, when a restart would preserve the same segments. */
  public void awaitDurablePreservation(Runnable callback) {
    preservedSegments.awaitDurable(callback);
  }

  /**
   * Like {@link #delete}, but removes the files without pending writes before the inventory's
   * commit, which can need their space. After a crash the store has a prefix of each, or nothing.
   */
  public void deleteUrgently(Collection<SegmentId> ids) {
    for (SegmentId id : ids) {
      StoredSegment segment = segments.get(id);
      if (segment != null
          && !preservedSegments.containsSegment(id)
          && segment.durableLength == segment.getLength()) {
        removeFile(segment);
      }
    }
    delete(ids);
  }

  /**
   * Like {@link #delete}, but keeps the written bytes in {@link SurplusFiles#RECOVERY_DIRECTORY}.
   */
  public void setAside(Collection<SegmentId> ids) {
    removeSegments(
        ids,
        removed ->
            removalExecutor.submit(
                () -> {
                  for (StoredSegment segment : removed) {
                    files.setAsideFile(segment);
                  }
                  return removed;
                },
                renamed -> {
                  renamed.forEach(segment -> preservedSegments.removeSegment(segment.id));
                  syncer.commitDeletions(renamed);
                }));
  }

  private void removeSegments(Collection<SegmentId> ids, Consumer<List<StoredSegment>> callback) {
    List<StoredSegment> deleted = new ArrayList<>();
    for (SegmentId id : ids) {
      StoredSegment segment = segments.remove(id);
      if (segment != null) {
        segment.deleted = true;
        totalBytes -= segment.getLength();
        deleted.add(segment);
      }
    }
    if (!deleted.isEmpty()) {
      writer.discard(deleted, () -> callback.accept(deleted));
    }
  }

  /** Runs {@code callback} when no segment that was deleted so far can reappear. */
  public void syncDeletions(Runnable callback) {
    writer.runAfterWrites(() -> syncer.syncDeletions(callback));
  }

  /**
   * Reads whole batches, starting with the one that contains {@code offset}, which must lie in the
   * segment. The result has at least one batch, and otherwise at most {@code maxBytes}.
   */
  public void readBatches(
      ActiveSegment active, long offset, int maxBytes, Consumer<ReadResult> callback) {
    checkOffset(active.getId(), active.getEndOffset(), offset);
    StoredSegment segment = findComplete(active.getId(), active.getSizeBytes());
    ReadResult result = segment == null ? null : reader.readTail(segment, active, offset, maxBytes);
    if (result != null) {
      callback.accept(result);
    } else {
      readBatches(active.capture(), offset, maxBytes, callback);
    }
  }

  /**
   * Returns an upper bound of the bytes from the batch of {@code offset} to the end of {@code
   * active}, without I/O. It is exact if they are in memory.
   */
  public long getRemainingBytes(ActiveSegment active, long offset) {
    StoredSegment segment = findComplete(active.getId(), active.getSizeBytes());
    return active.getSizeBytes()
        - (segment == null ? 0 : reader.findStartPosition(segment, active, offset));
  }

  /** Like {@link #readBatches(ActiveSegment, long, int, Consumer)}. */
  public void readBatches(
      SegmentExtent extent, long offset, int maxBytes, Consumer<ReadResult> callback) {
    checkOffset(extent.id(), extent.endOffset(), offset);
    read(extent, offset, SegmentReader.ANY_TIMESTAMP, maxBytes, callback);
  }

  /**
   * Reads the first batch whose highest timestamp is at least {@code timestamp}, which must not
   * exceed {@link SegmentExtent#maxTimestamp}.
   */
  public void readBatchAtTimestamp(
      SegmentExtent extent, long timestamp, Consumer<ReadResult> callback) {
    checkOffset(extent.id(), extent.endOffset(), extent.id().baseOffset());
    if (timestamp > extent.maxTimestamp()) {
      throw new InvariantViolationError(
          "Timestamp outside the segment: timestamp=%d extent=%s".formatted(timestamp, extent));
    }
    read(extent, extent.id().baseOffset(), timestamp, 0, callback);
  }

  /**
   * Reads raw bytes for a receiver that verifies them. The result has one array per range, which is
   * empty if the store lacks part of that range. The caller bounds the bytes in flight.
   */
  public void readRanges(List<SegmentRange> ranges, Consumer<List<byte[]>> callback) {
    List<Optional<RangeRead>> reads = ranges.stream().map(this::prepareRead).toList();
    bulkExecutor.submit(
        () ->
            reads.stream()
                .map(read -> read.isPresent() ? read.get().readBytes(files) : new byte[0])
                .toList(),
        callback);
  }

  /**
   * Like {@link #readRanges}, but bypasses the page cache, and passes the contents to {@code
   * encoder} on the read thread. They are valid only during that call.
   */
  public <T> void encodeRanges(
      List<SegmentRange> ranges, Function<List<ByteBuffer>, T> encoder, Consumer<T> callback) {
    List<Optional<RangeRead>> reads = ranges.stream().map(this::prepareRead).toList();
    bulkExecutor.submit(() -> encoder.apply(bulkReader.readRanges(reads)), callback);
  }

  StoredSegment getOrCreate(SegmentId id) {
    StoredSegment segment = segments.get(id);
    if (segment == null) {
      segment = new StoredSegment(id, nextFileId++, 0, pageBytes);
      segment.verifiedSequence = verificationSequence;
      segments.put(id, segment);
    }
    return segment;
  }

  void writeStored(
      StoredSegment segment, long position, byte[] source, int sourcePosition, int lengthBytes) {
    int newBytes = countNewBytes(segment, position, lengthBytes);
    if (newBytes > 0) {
      writer.append(segment, source, sourcePosition + lengthBytes - newBytes, newBytes);
      totalBytes += newBytes;
    }
  }

  private static int countNewBytes(StoredSegment segment, long position, int lengthBytes) {
    long overlapBytes = segment.getLength() - position;
    if (overlapBytes < 0) {
      throw new InvariantViolationError(
          "Write beyond the end of a segment: segmentId=%s position=%d length=%d"
              .formatted(segment.id, position, segment.getLength()));
    }
    return (int) Math.max(0, lengthBytes - overlapBytes);
  }

  SegmentFiles getFiles() {
    return files;
  }

  Inventory getInventory() {
    return inventory;
  }

  List<StoredSegment> listStoredSegments() {
    return List.copyOf(segments.values());
  }

  StoredSegment createSegment(Inventory.Entry entry) {
    return new StoredSegment(entry.id(), entry.fileId(), entry.length(), pageBytes);
  }

  /** Blocks. */
  void addPendingRepairs(List<SegmentId> ids) throws IOException {
    if (!ids.isEmpty()) {
      pendingRepairs.addSegments(ids);
      idsIncompleteAtStart.addAll(ids);
    }
  }

  /** Durably forgets {@code removed}, and then records {@code entries}. Blocks. */
  void replaceEntries(List<StoredSegment> removed, List<Inventory.Entry> entries)
      throws IOException {
    if (removed.isEmpty() && entries.isEmpty()) {
      return;
    }
    inventory.commit(clusterId.getAsLong(), entries, removed);
    for (StoredSegment segment : removed) {
      totalBytes -= segment.getLength();
      segments.remove(segment.id);
    }
    entries.forEach(this::loadEntry);
    nextFileId = Math.max(nextFileId, inventory.getNextFileId());
  }

  private void loadEntry(Inventory.Entry entry) {
    totalBytes += entry.length() - getLength(entry.id());
    segments.put(entry.id(), createSegment(entry));
  }

  private void read(
      SegmentExtent extent,
      long offset,
      long timestamp,
      int maxBytes,
      Consumer<ReadResult> callback) {
    StoredSegment segment = findComplete(extent.id(), extent.sizeBytes());
    if (segment == null) {
      callback.accept(ReadResult.createFailure(ReadResult.Status.MISSING));
    } else {
      reader.read(new SegmentReader.Query(segment, extent, offset, timestamp, maxBytes, callback));
    }
  }

  private Optional<RangeRead> prepareRead(SegmentRange range) {
    return Optional.ofNullable(findComplete(range.id(), range.getEndPosition()))
        .map(segment -> new RangeRead(segment, range.position(), range.lengthBytes()));
  }

  private @Nullable StoredSegment findComplete(SegmentId id, long minLength) {
    StoredSegment segment = segments.get(id);
    return segment != null && segment.getLength() >= minLength ? segment : null;
  }

  private List<StoredSegment> findSegments(Collection<SegmentId> ids) {
    return ids.stream().map(segments::get).filter(Objects::nonNull).toList();
  }

  private static void checkOffset(SegmentId id, long endOffset, long offset) {
    if (offset < id.baseOffset() || offset >= endOffset) {
      throw new InvariantViolationError(
          "Offset outside the segment: segmentId=%s endOffset=%d offset=%d"
              .formatted(id, endOffset, offset));
    }
  }

  private void handleWrite(StoredSegment segment) {
    syncer.handleWrite(segment);
    progressListener.run();
  }

  private void removeFile(StoredSegment segment) {
    removalExecutor.submit(
        () -> {
          files.delete(segment);
          return segment;
        },
        _ -> {});
  }
}
