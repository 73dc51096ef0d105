package io.flotilla.node.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.PollMemory;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.log.Route;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.NodeMetrics;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.partition.OwnedPartition;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LogReader}. A poll first confirms the leadership of the groups that it reads from, then
 * looks only at the queued cursors: those that moved, or whose partition changed.
 */
final class PollingReader implements LogReader {
  /** How often a waiting poll looks again at held cursors, or at less data than its minimum. */
  private static final long RECHECK_NANOS = MILLISECONDS.toNanos(10);

  private static final class Poll {
    final int minBytes;
    final int maxBytes;
    final long startNanos;
    final long deadlineNanos;
    final PollMemory memory;
    final Consumer<List<PartitionData>> callback;

    /** The outcome of the ReadIndex check of each group, made after the poll began. */
    final Map<ServingGroup, Boolean> confirmations = new LinkedHashMap<>();

    int pendingConfirmationCount;

    boolean latencyRecorded;

    /** Whether a change of a partition should resume the poll. */
    boolean idle;

    Scheduler.@Nullable Timer timer;

    /** The attempt whose reads are pending. */
    @Nullable PollResponse response;

    Poll(
        int minBytes,
        int maxBytes,
        long startNanos,
        long maxWaitNanos,
        PollMemory memory,
        Consumer<List<PartitionData>> callback) {
      this.memory = memory;
      this.minBytes = minBytes;
      this.maxBytes = maxBytes;
      this.startNanos = startNanos;
      this.deadlineNanos = startNanos + maxWaitNanos;
      this.callback = callback;
    }
  }

  private final Scheduler scheduler;
  private final NodeTuning tuning;
  private final NodeMetrics metrics;
  private final SegmentReads segmentReads;
  private final PartitionRouter router;
  private final ReadService service;
  private final Int2ObjectMap<Cursor> cursors = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<Cursor> queue = new ArrayDeque<>();

  /** The local leaders of the cursors' partitions. */
  private final Set<ServingGroup> groups = new LinkedHashSet<>();

  private @Nullable Poll currentPoll;

  PollingReader(
      Scheduler scheduler,
      NodeTuning tuning,
      NodeMetrics metrics,
      SegmentReads segmentReads,
      PartitionRouter router,
      ReadService service) {
    this.scheduler = scheduler;
    this.tuning = tuning;
    this.metrics = metrics;
    this.segmentReads = segmentReads;
    this.router = router;
    this.service = service;
  }

  @Override
  public void setPosition(int partitionId, long offset, int maxBytes, int expectedLeaderEpoch) {
    Cursor cursor = cursors.get(partitionId);
    if (cursor == null) {
      cursor = new Cursor(this, partitionId);
      cursors.put(partitionId, cursor);
      service.registerCursor(cursor);
    }
    cursor.offset = offset;
    cursor.maxBytes = maxBytes;
    cursor.expectedLeaderEpoch = expectedLeaderEpoch;
    enqueueCursor(cursor);
  }

  @Override
  public void rejectPredecessorPositions(int partitionId) {
    requireNonNull(cursors.get(partitionId)).rejectsPredecessorPositions = true;
  }

  @Override
  public void removePartition(int partitionId) {
    Cursor cursor = cursors.remove(partitionId);
    if (cursor != null) {
      cursor.removed = true;
      service.unregisterCursor(cursor);
    }
  }

  @Override
  public void poll(
      int minBytes,
      int maxBytes,
      long maxWaitNanos,
      PollMemory memory,
      Consumer<List<PartitionData>> callback) {
    currentPoll =
        new Poll(minBytes, maxBytes, scheduler.getNanoTime(), maxWaitNanos, memory, callback);
    advancePoll(currentPoll);
  }

  @Override
  public void close() {
    if (currentPoll != null) {
      if (currentPoll.timer != null) {
        currentPoll.timer.cancel();
      }
      if (currentPoll.response != null) {
        currentPoll.response.discardResults();
      }
      currentPoll.memory.releaseBytes();
    }
    currentPoll = null;
    cursors.values().forEach(service::unregisterCursor);
    cursors.clear();
  }

  void wakeCursor(Cursor cursor) {
    enqueueCursor(cursor);
    Poll poll = currentPoll;
    if (poll != null && poll.idle) {
      poll.idle = false;
      requireNonNull(poll.timer).cancel();
      // Deferred, so that one response carries the whole burst.
      scheduler.execute(() -> advancePoll(poll));
    }
  }

  private void enqueueCursor(Cursor cursor) {
    if (!cursor.queued) {
      cursor.queued = true;
      queue.add(cursor);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isCurrent(Poll poll) {
    return currentPoll == poll;
  }

  private void advancePoll(Poll poll) {
    if (!isCurrent(poll) || startConfirmations(poll)) {
      return;
    }
    PollResponse response = new PollResponse(segmentReads, poll.maxBytes, poll.memory);
    poll.response = response;
    List<Cursor> served = new ArrayList<>();
    for (int count = queue.size(); count > 0; count--) {
      Cursor cursor = queue.removeFirst();
      if (cursor.removed) {
        continue;
      }
      switch (examineCursor(cursor, poll, response)) {
        case CURRENT -> cursor.queued = false;
        case WAITING -> queue.add(cursor);
        // Behind the others, so that a full response starves no partition.
        case SERVED -> served.add(cursor);
      }
    }
    queue.addAll(served);
    response.awaitReads(() -> finishPoll(poll, response));
  }

  /** Returns whether ReadIndex checks were started; the last one to end resumes the poll. */
  private boolean startConfirmations(Poll poll) {
    for (Cursor cursor : queue) {
      ServingGroup group = router.findServingGroup(cursor.partitionId);
      if (group != null) {
        groups.add(group);
      }
    }
    groups.removeIf(group -> !group.getReplica().isLeading());
    List<ServingGroup> unconfirmed =
        groups.stream().filter(group -> !poll.confirmations.containsKey(group)).toList();
    poll.pendingConfirmationCount = unconfirmed.size();
    if (!unconfirmed.isEmpty()) {
      // A leader without a quorum answers late.
      poll.memory.releaseBytes();
    }
    for (ServingGroup group : unconfirmed) {
      group
          .getReplica()
          .confirmRead(
              confirmed -> {
                poll.confirmations.put(group, confirmed);
                if (--poll.pendingConfirmationCount == 0) {
                  // Deferred, so that it delays no response to the appends of the same commit.
                  scheduler.execute(() -> advancePoll(poll));
                }
              });
    }
    return !unconfirmed.isEmpty();
  }

  private enum CursorState {
    CURRENT,
    WAITING,
    SERVED
  }

  private CursorState examineCursor(Cursor cursor, Poll poll, PollResponse response) {
    ServingGroup group = router.findServingGroup(cursor.partitionId);
    if (group == null || !poll.confirmations.getOrDefault(group, false)) {
      return examineUnservedCursor(cursor, response);
    }
    cursor.held = false;
    OwnedPartition partition = requireNonNull(group.getState().findPartition(cursor.partitionId));
    Route route = group.getRoute(cursor.partitionId);
    LogError error = ReadService.checkLeaderEpoch(route, cursor.expectedLeaderEpoch);
    if (error != LogError.NONE) {
      response.addError(cursor, error, route);
      return CursorState.SERVED;
    }
    long gapEndOffset =
        cursor.rejectsPredecessorPositions ? findRecreationGapEnd(group, partition) : 0;
    if (!isInRange(cursor, partition) || (cursor.offset > 0 && cursor.offset <= gapEndOffset)) {
      response.addBounds(cursor, LogError.OFFSET_OUT_OF_RANGE, partition);
      return CursorState.SERVED;
    }
    // The empty batch of a partition that has only that gap would advance the client to its end.
    boolean readable = Math.max(cursor.offset, gapEndOffset) < partition.getEndOffset();
    if (readable
        && response.hasRoom()
        && response.tryAddRecords(cursor, group.getReplica(), partition)) {
      return CursorState.SERVED;
    }
    if (!cursor.reported) {
      response.addBounds(cursor, LogError.NONE, partition);
      return CursorState.WAITING;
    }
    return readable ? CursorState.WAITING : CursorState.CURRENT;
  }

  private static boolean isInRange(Cursor cursor, OwnedPartition partition) {
    // Such a client has copied no record yet. It must not get deleted ones of a retained segment.
    long offset =
        cursor.rejectsPredecessorPositions && cursor.offset == 0
            ? SegmentReads.findRecordOffset(partition, 0)
            : cursor.offset;
    return offset >= partition.getStartOffset() && offset <= partition.getEndOffset();
  }

  /**
   * Returns the end of the leading gap of a recreated topic, or 0 if there is none or a recovery or
   * an import can have caused it. Compaction keeps the base offset of the first segment.
   */
  private static long findRecreationGapEnd(ServingGroup group, OwnedPartition partition) {
    boolean isOriginalLog =
        partition.getStartOffset() == 0
            && !partition.isImporting()
            && !ResumeOffsets.endsAtResumeOffset(new OffsetRange(0, partition.getEndOffset()))
            && group.getState().getRecovery().getFenceEpoch() == 0;
    return isOriginalLog ? SegmentReads.findRecordOffset(partition, 0) : 0;
  }

  private CursorState examineUnservedCursor(Cursor cursor, PollResponse response) {
    long nowNanos = scheduler.getNanoTime();
    if (!cursor.held) {
      cursor.held = true;
      cursor.holdStartNanos = nowNanos;
    }
    if (cursor.reported
        && router.shouldHold(cursor.partitionId)
        && nowNanos - cursor.holdStartNanos < tuning.holdTimeoutNanos()) {
      response.markHeld();
      return CursorState.WAITING;
    }
    response.addError(cursor, LogError.NOT_LEADER, router.findRemoteRoute(cursor.partitionId));
    return CursorState.SERVED;
  }

  private void finishPoll(Poll poll, PollResponse response) {
    if (!isCurrent(poll)) {
      return;
    }
    poll.response = null;
    if (response.isBlocked() && !response.hasRecords()) {
      poll.memory.awaitBytes(response.getMaxHeldBytes(), () -> advancePoll(poll));
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    if (!poll.latencyRecorded) {
      // Later passes follow a wait for new records, which is not latency.
      poll.latencyRecorded = true;
      metrics.recordReadLatency(nowNanos - poll.startNanos);
    }
    long remainingNanos = poll.deadlineNanos - nowNanos;
    // An empty response would tell the client that a held partition has no new records.
    boolean mustWait = response.hasHeldCursor() && !response.hasRecords();
    if (mustWait
        ? response.hasError()
        : remainingNanos <= 0 || response.isSufficient(poll.minBytes)) {
      currentPoll = null;
      List<PartitionData> partitions = response.collectPartitions();
      // A cursor whose records did not fit keeps its turn.
      SequencedSet<Cursor> deferred = response.getDeferredCursors();
      if (!deferred.isEmpty()) {
        queue.removeAll(deferred);
        deferred.reversed().forEach(queue::addFirst);
      }
      for (PartitionData partition : partitions) {
        metrics.recordReadResult(partition.error(), partition.batches().length);
      }
      poll.callback.accept(partitions);
      return;
    }
    poll.memory.releaseBytes();
    poll.idle = !response.hasRecords();
    boolean recheck = response.hasRecords() || response.hasHeldCursor();
    poll.timer =
        scheduler.schedule(
            recheck && (mustWait || remainingNanos > RECHECK_NANOS)
                ? RECHECK_NANOS
                : remainingNanos,
            () -> {
              poll.idle = false;
              advancePoll(poll);
            });
  }
}
