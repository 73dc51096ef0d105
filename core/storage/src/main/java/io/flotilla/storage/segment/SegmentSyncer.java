package io.flotilla.storage.segment;

import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Makes segments and their deletions durable, one short step at a time, so that an urgent request
 * waits for at most one step. A step writes a few files, syncs the files of a request, or commits
 * the inventory. Owned by the node thread.
 */
final class SegmentSyncer {
  /** A longer step was a stall of the disk or the process, which a pause must not repeat. */
  private static final long MAX_PACED_STEP_NANOS = 100_000_000;

  private final SegmentStoreOptions options;
  private final Scheduler scheduler;
  private final IoExecutor executor;
  private final SegmentFiles files;
  private final Inventory inventory;
  private final LongSupplier clusterId;
  private final SegmentWriter writer;
  private final Consumer<StoredSegment> fileRemover;
  private final Runnable syncListener;

  private final ArrayDeque<SyncRequest> urgentRequests = new ArrayDeque<>();
  private final ArrayDeque<SyncRequest> pacedRequests = new ArrayDeque<>();

  /** Segments with enough written, unsynced bytes for an fsync that nobody requested. */
  private final SequencedSet<StoredSegment> writebackSegments = new LinkedHashSet<>();

  /** The content of the next commit. */
  private final SequencedSet<StoredSegment> syncedSegments = new LinkedHashSet<>();

  private final List<StoredSegment> deletedSegments = new ArrayList<>();
  private final List<SyncRequest> syncedRequests = new ArrayList<>();

  private boolean urgentCommit;
  private boolean lastPacedStepWasCommit;
  private boolean stepRunning;
  private boolean paused;

  /** {@code fileRemover} gets the deleted segments that the durable inventory no longer lists. */
  SegmentSyncer(
      SegmentStoreOptions options,
      Scheduler scheduler,
      IoExecutor executor,
      SegmentFiles files,
      Inventory inventory,
      LongSupplier clusterId,
      SegmentWriter writer,
      Consumer<StoredSegment> fileRemover,
      Runnable syncListener) {
    this.options = options;
    this.scheduler = scheduler;
    this.executor = executor;
    this.files = files;
    this.inventory = inventory;
    this.clusterId = clusterId;
    this.writer = writer;
    this.fileRemover = fileRemover;
    this.syncListener = syncListener;
  }

  void submit(SyncRequest request, boolean urgent) {
    if (request.hasTargets()) {
      (urgent ? urgentRequests : pacedRequests).add(request);
      startNextStep();
    } else {
      scheduler.execute(request::complete);
    }
  }

  void handleWrite(StoredSegment segment) {
    if (needsWriteback(segment) && writebackSegments.add(segment)) {
      startNextStep();
    }
  }

  void commitDeletions(List<StoredSegment> segments) {
    deletedSegments.addAll(segments);
    startNextStep();
  }

  /** Runs {@code callback} when all deletions that were passed so far are durable. */
  void syncDeletions(Runnable callback) {
    syncedRequests.add(new SyncRequest(0, callback));
    startNextStep();
  }

  boolean needsWriteback(StoredSegment segment) {
    return !segment.deleted
        && segment.writtenLength - segment.syncedLength >= options.writebackBytes();
  }

  private void startNextStep() {
    if (stepRunning) {
      return;
    }
    boolean commitNeeded = !syncedRequests.isEmpty() || !deletedSegments.isEmpty();
    if (urgentCommit) {
      commitInventory(false);
    } else if (!urgentRequests.isEmpty()) {
      advanceRequest(urgentRequests, false);
    } else if (!paused && commitNeeded && (!lastPacedStepWasCommit || pacedRequests.isEmpty())) {
      lastPacedStepWasCommit = true;
      commitInventory(true);
    } else if (!paused && !pacedRequests.isEmpty()) {
      lastPacedStepWasCommit = false;
      advanceRequest(pacedRequests, true);
    } else {
      startWriteback();
    }
  }

  private void startWriteback() {
    while (!writebackSegments.isEmpty()) {
      StoredSegment segment = writebackSegments.removeFirst();
      if (needsWriteback(segment)) {
        stepRunning = true;
        syncFiles(List.of(segment), false, () -> {});
        return;
      }
    }
  }

  /**
   * Writes the next files of the first request, which then goes to the end of {@code queue}. Its
   * last step syncs all its files together.
   */
  private void advanceRequest(ArrayDeque<SyncRequest> queue, boolean paced) {
    stepRunning = true;
    SyncRequest request = queue.remove();
    List<StoredSegment> segments = request.pollSegments(options.flushBytes());
    segments.forEach(writer::flush);
    long startNanos = scheduler.getNanoTime();
    long nextStepNanos = startNanos + request.getDurationNanos(segments.size());
    writer.runAfterWrites(
        () -> {
          if (!request.hasTargets()) {
            syncFiles(
                request.listUnsyncedSegments(),
                paced,
                () -> {
                  syncedRequests.add(request);
                  urgentCommit |= !paced;
                });
            return;
          }
          long delayNanos = nextStepNanos - scheduler.getNanoTime();
          if (delayNanos > 0) {
            scheduler.schedule(delayNanos, () -> submit(request, !paced));
          } else {
            queue.add(request);
          }
          finishStep(startNanos, paced);
        });
  }

  private void syncFiles(List<StoredSegment> segments, boolean paced, Runnable callback) {
    // A segment that was deleted before its first write has no file, and must not get one.
    List<StoredSegment> live = segments.stream().filter(segment -> !segment.deleted).toList();
    long[] lengths = live.stream().mapToLong(segment -> segment.writtenLength).toArray();
    long startNanos = scheduler.getNanoTime();
    executor.submit(
        () -> {
          files.sync(live);
          return live;
        },
        _ -> {
          for (int i = 0; i < lengths.length; i++) {
            live.get(i).syncedLength = lengths[i];
          }
          syncedSegments.addAll(live);
          callback.run();
          finishStep(startNanos, paced);
          syncListener.run();
        });
  }

  private void commitInventory(boolean paced) {
    stepRunning = true;
    urgentCommit = false;
    List<StoredSegment> updated = syncedSegments.stream().filter(s -> !s.deleted).toList();
    List<Inventory.Entry> updates =
        updated.stream().map(s -> new Inventory.Entry(s.id, s.fileId, s.syncedLength)).toList();
    List<StoredSegment> deletions = List.copyOf(deletedSegments);
    List<SyncRequest> requests = List.copyOf(syncedRequests);
    syncedSegments.clear();
    deletedSegments.clear();
    syncedRequests.clear();
    long currentClusterId = clusterId.getAsLong();
    long startNanos = scheduler.getNanoTime();
    executor.submit(
        () -> {
          inventory.commit(currentClusterId, updates, deletions);
          return updates;
        },
        _ -> {
          // No fsync ran during the commit, so the synced lengths are the recorded ones.
          updated.forEach(segment -> segment.durableLength = segment.syncedLength);
          deletions.forEach(fileRemover);
          finishStep(startNanos, paced);
          requests.forEach(SyncRequest::complete);
        });
  }

  /** The pause grows with the step, so processes that share a busy disk all slow down. */
  private void finishStep(long startNanos, boolean paced) {
    stepRunning = false;
    if (paced) {
      paused = true;
      long stepNanos = scheduler.getNanoTime() - startNanos;
      scheduler.schedule(
          (long) (Math.min(stepNanos, MAX_PACED_STEP_NANOS) * options.syncPauseRatio()),
          () -> {
            paused = false;
            startNextStep();
          });
    }
    startNextStep();
  }
}
