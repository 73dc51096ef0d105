package io.flotilla.storage.wal;

import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.metrics.DurationHistogram;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.storage.wal.WalDirectory.SpareFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log of a node, with opaque records and group commit. Owned by the node thread.
 *
 * <p>Sequence numbers start at 1 and are dense. After a restart they continue from the last
 * recovered record, so the number of a record that never became durable can be assigned again:
 * before storing a sequence number elsewhere, wait until every record below it is durable.
 */
public final class Wal {
  public static final int MAX_RECORD_BYTES = 128 << 20;

  private static final long LATENCY_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int LATENCY_SMOOTHING_DIVISOR = 8;
  private static final long CURRENT_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Receives the recovered records in order. */
  public interface RecordConsumer {
    void acceptRecord(long sequence, byte[] record) throws IOException, LostWritesException;

    /** Called by {@link #open} after the last record, and before it changes any file. */
    default void finishReplay() throws LostWritesException {}
  }

  private record Commit(
      long durableSequence,
      int payloadBytes,
      UsedFile file,
      boolean hasBacklog,
      long latencyNanos) {}

  private final WalOptions options;
  private final Scheduler scheduler;
  private final IoExecutor writeExecutor;

  /** A sync of the state disk that hangs must not keep the files of the data disk from reuse. */
  private final IoExecutor markerExecutor;

  private final Marker marker;
  private final BatchWriter writer;
  private final WriteTimer writeTimer;
  private final FilePool filePool;
  private final CommitQueue commitQueue = new CommitQueue();
  private final DurationHistogram syncLatencies = new DurationHistogram();
  private List<byte[]> unflushedRecords = new ArrayList<>();
  private LongConsumer durableListener = _ -> {};
  private WalIdentity identity;
  private MarkerFile.Value syncedMarkerValue;
  private boolean markerConfirmed;
  private long nextSequence;
  private long flushedSequence;
  private long durableSequence;
  private long releasedSequence;
  private long pendingBytes;
  private long commitStartNanos;
  private long lastCommitNanos;
  private long averageLatencyNanos;
  private long currentLatencyNanos;

  private final TimeWeightedLatency stepLatency = new TimeWeightedLatency();
  private @Nullable Long markerSyncStartNanos;

  private Wal(NodeRuntime runtime, WalOptions options, WalOpener.OpenLog log) {
    this.options = options;
    this.scheduler = runtime.getScheduler();
    this.writeExecutor = runtime.createIoExecutor("wal");
    this.markerExecutor = runtime.createIoExecutor("wal-marker");
    IoExecutor backgroundExecutor = runtime.createIoExecutor("wal-files");
    this.marker = log.marker();
    this.syncedMarkerValue = log.markerValue();
    this.identity = syncedMarkerValue.identity();
    this.markerConfirmed = syncedMarkerValue.confirmed();
    this.durableSequence = syncedMarkerValue.durableSequence();
    this.flushedSequence = durableSequence;
    this.nextSequence = durableSequence + 1;
    this.writeTimer = new WriteTimer(scheduler::getNanoTime);
    this.writer =
        new BatchWriter(log.buffer(), log.spareFiles().getFirst(), nextSequence, writeTimer);
    var preparer =
        new SparePreparer(
            log.directory(), options, scheduler, backgroundExecutor, this::addSpareFile);
    this.filePool = new FilePool(log.directory(), options, scheduler, backgroundExecutor, preparer);
    log.spareFiles().stream().skip(1).forEach(writer::addSpareFile);
    filePool.start(log.usedFiles(), log.spareFiles());
    scheduleMarkerSync();
  }

  /**
   * Starts an empty log and a matching marker, for a new data directory or after {@link
   * WalRecovery.LostSyncedWrites}. The files of an old log are renamed, not deleted. Blocks.
   *
   * <p>The directory ID of {@code identity} must be new. If a crash interrupts the call, {@link
   * #open} reports either the state before the call or lost writes, for the old and the new ID. So
   * discard the state that depends on the old log, call this, and then persist the new ID.
   *
   * @throws IOException also if the marker belongs to another node
   */
  public static void create(NodeRuntime runtime, WalIdentity identity) throws IOException {
    Marker.create(runtime.getStateDisk(), identity);
    new WalDirectory(runtime.getDataDisk()).createEmptyLog(identity);
  }

  /**
   * Replays the log that {@link #create} started. The replay can include released records. All
   * replayed records are durable when the result is {@link WalRecovery.Opened}. Blocks.
   *
   * @throws IOException also if the marker belongs to another node or a format is too new
   */
  public static WalRecovery open(
      NodeRuntime runtime, WalOptions options, WalIdentity identity, RecordConsumer consumer)
      throws IOException {
    return open(runtime, options, identity, List.of(), consumer);
  }

  /**
   * Also reports lost writes if the log cannot be replayed from each of {@code replaySequences},
   * because it ends earlier or has released that record. Damage to the records below all of them is
   * skipped.
   */
  public static WalRecovery open(
      NodeRuntime runtime,
      WalOptions options,
      WalIdentity identity,
      List<Long> replaySequences,
      RecordConsumer consumer)
      throws IOException {
    try {
      Wal wal =
          new Wal(
              runtime,
              options,
              WalOpener.openLog(runtime, options, identity, replaySequences, consumer));
      return new WalRecovery.Opened(wal, wal.markerConfirmed);
    } catch (LostWritesException e) {
      return new WalRecovery.LostSyncedWrites(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns false if the state directory is new, until {@link #create} or {@link #open}. Blocks.
   */
  public static boolean hasMarker(NodeRuntime runtime) throws IOException {
    return Marker.exists(runtime.getStateDisk());
  }

  /** Sets the listener for increases of the durable sequence number. It never runs re-entrantly. */
  public void setDurableListener(LongConsumer listener) {
    durableListener = listener;
  }

  /** Sets the cluster ID that labels later writes. */
  public void setClusterId(long clusterId) {
    identity = new WalIdentity(clusterId, identity.nodeId(), identity.directoryId());
  }

  /**
   * Queues {@code record}, which must not be modified afterwards, and returns its sequence number.
   * The caller bounds the queue by {@link #getPendingBytes}.
   */
  public long append(byte[] record) {
    if (record.length > MAX_RECORD_BYTES) {
      throw new InvariantViolationError(
          "WAL record too large: recordBytes=%d maxRecordBytes=%d"
              .formatted(record.length, MAX_RECORD_BYTES));
    }
    unflushedRecords.add(record);
    pendingBytes += CommitQueue.getPayloadBytes(record);
    return nextSequence++;
  }

  /** Starts to make all appended records durable. Call it once per burst of appends. */
  public void flush() {
    if (unflushedRecords.isEmpty()) {
      return;
    }
    if (flushedSequence == durableSequence) {
      commitStartNanos = scheduler.getNanoTime();
    }
    flushedSequence = nextSequence - 1;
    boolean needsTask = commitQueue.addRecords(unflushedRecords);
    unflushedRecords = new ArrayList<>();
    if (needsTask) {
      submitCommit();
    }
  }

  /** Declares that recovery no longer needs the records below {@code sequence}. */
  public void release(long sequence) {
    releasedSequence = sequence;
    filePool.releaseFiles(identity, sequence);
  }

  /**
   * Returns the purger of this log. Called once.
   *
   * @param releaseIntervalNanos the longest usual time between two calls of {@link #release}
   * @param paddingWriter appends and flushes a record without effect
   */
  public WalPurger createPurger(long releaseIntervalNanos, Runnable paddingWriter) {
    return new WalPurger(
        scheduler, filePool, writer, writeExecutor, releaseIntervalNanos, paddingWriter);
  }

  /** Declares the data directory current after a start at which the marker did not match. */
  public void confirmMarker() {
    markerConfirmed = true;
  }

  /** Returns whether the synced marker declares the data directory current. */
  public boolean isMarkerConfirmed() {
    return syncedMarkerValue.confirmed();
  }

  /** Returns the sequence number that the next append gets. */
  public long getNextSequence() {
    return nextSequence;
  }

  /** Returns the sequence number of the last durable record, or 0. */
  public long getDurableSequence() {
    return durableSequence;
  }

  /**
   * Returns the bytes that a recovery would replay. A release cannot reduce them below the contents
   * of the current file, whose size is about {@link WalOptions#maxFileBytes} at most.
   */
  public long getRetainedBytes() {
    return filePool.getRetainedBytes();
  }

  /** Returns the bytes of the records that are appended but not durable. */
  public long getPendingBytes() {
    return pendingBytes;
  }

  /**
   * Returns the moving average of the time to write and sync a batch, or the age of the running
   * write if that is more. Returns 0 after a second without writes.
   */
  public long getSyncLatencyNanos() {
    long nowNanos = scheduler.getNanoTime();
    long recentNanos = nowNanos - lastCommitNanos < LATENCY_EXPIRY_NANOS ? averageLatencyNanos : 0;
    return flushedSequence > durableSequence
        ? Math.max(recentNanos, nowNanos - commitStartNanos)
        : recentNanos;
  }

  /**
   * Like {@link #getSyncLatencyNanos}, for about the last 10 ms. One slow write of a nearly idle
   * log therefore affects few calls.
   */
  public long getCurrentSyncLatencyNanos() {
    long nowNanos = scheduler.getNanoTime();
    long recentNanos = nowNanos - lastCommitNanos < CURRENT_LATENCY_NANOS ? currentLatencyNanos : 0;
    long runningNanos = flushedSequence > durableSequence ? nowNanos - commitStartNanos : 0;
    // The age of a young write says nothing about its latency.
    return runningNanos > (recentNanos == 0 ? CURRENT_LATENCY_NANOS : recentNanos)
        ? Math.max(runningNanos, currentLatencyNanos)
        : recentNanos;
  }

  /** Returns the age of the running sync of the marker on the state disk, or 0. */
  public long getMarkerSyncAgeNanos() {
    return markerSyncStartNanos == null ? 0 : scheduler.getNanoTime() - markerSyncStartNanos;
  }

  /** Returns the times to write and sync each batch since the log was opened. */
  public DurationHistogram copySyncLatencies() {
    return syncLatencies.createCopy();
  }

  /**
   * Returns the {@link TimeWeightedLatency} of the {@linkplain WriteTimer slowest steps} of the
   * batches that have ended since the previous call, or 0 if there is none.
   */
  public long takeStepLatencyNanos() {
    return stepLatency.takeMeanNanos();
  }

  private void submitCommit() {
    WalIdentity currentIdentity = identity;
    long submitNanos = scheduler.getNanoTime();
    writeExecutor.submit(
        () -> commitBatch(currentIdentity, submitNanos),
        commit -> commit.ifPresent(this::completeCommit));
  }

  /** Runs on the WAL thread. The marker is written before any acknowledgment can leave. */
  private Optional<Commit> commitBatch(WalIdentity currentIdentity, long submitNanos)
      throws IOException {
    CommitQueue.Batch batch = commitQueue.getBatch(options.maxBatchBytes());
    if (batch.records().isEmpty()) {
      return Optional.empty();
    }
    writeTimer.startBatch(submitNanos);
    UsedFile file = writer.writeBatch(currentIdentity, batch.records(), batch.payloadBytes());
    commitQueue.removeBatch();
    long sequence = writer.getDurableSequence();
    marker.writeMapped(currentIdentity, sequence);
    // Measured here, so that it excludes the delays of a busy node thread.
    long latencyNanos = writeTimer.finishBatch();
    return Optional.of(
        new Commit(sequence, batch.payloadBytes(), file, commitQueue.hasBacklog(), latencyNanos));
  }

  private void completeCommit(Commit commit) {
    durableSequence = commit.durableSequence();
    pendingBytes -= commit.payloadBytes();
    stepLatency.recordLatency(commit.latencyNanos());
    if (commit.hasBacklog()) {
      submitCommit();
    }
    long intervalNanos = Math.min(scheduler.getNanoTime() - lastCommitNanos, CURRENT_LATENCY_NANOS);
    lastCommitNanos = scheduler.getNanoTime();
    long latencyNanos = lastCommitNanos - commitStartNanos;
    currentLatencyNanos +=
        currentLatencyNanos == 0
            ? latencyNanos
            : (latencyNanos - currentLatencyNanos) * intervalNanos / CURRENT_LATENCY_NANOS;
    syncLatencies.recordDuration(latencyNanos);
    averageLatencyNanos +=
        averageLatencyNanos == 0
            ? latencyNanos
            : (latencyNanos - averageLatencyNanos) / LATENCY_SMOOTHING_DIVISOR;
    commitStartNanos = lastCommitNanos;
    filePool.updateFile(commit.file());
    // A release has kept the file that was the last one then.
    if (commit.file().firstSequence() == releasedSequence) {
      filePool.releaseFiles(identity, releasedSequence);
    }
    durableListener.accept(durableSequence);
  }

  private void addSpareFile(SpareFile file) {
    IoActions.submitAction(writeExecutor, () -> writer.addSpareFile(file));
  }

  /** The next sync is scheduled when this one completes, so a slow state disk builds no queue. */
  private void syncMarker() {
    var value = new MarkerFile.Value(identity, durableSequence, markerConfirmed);
    if (!value.isNewerThan(syncedMarkerValue)) {
      scheduleMarkerSync();
      return;
    }
    markerSyncStartNanos = scheduler.getNanoTime();
    markerExecutor.submit(
        () -> {
          marker.writeSynced(value);
          return value;
        },
        syncedValue -> {
          markerSyncStartNanos = null;
          syncedMarkerValue = syncedValue;
          scheduleMarkerSync();
        });
  }

  private void scheduleMarkerSync() {
    scheduler.schedule(options.markerSyncIntervalNanos(), this::syncMarker);
  }
}
