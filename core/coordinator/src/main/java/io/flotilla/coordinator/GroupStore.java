package io.flotilla.coordinator;

import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Topic;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A loaded partition of the offsets topic. A record takes effect in memory at once and is appended
 * later, so every response waits for {@link #confirmState}. If an append or a confirmation fails,
 * the memory may differ from the log: the store closes, and the partition must be loaded again.
 *
 * <p>One flush runs at a time, with one append in flight. A flush carries everything that was
 * written during the previous one.
 */
final class GroupStore {
  /** The size at which an entry takes no more records, and a flush no more compacted groups. */
  private static final int ENTRY_BYTES = 128 << 10;

  private static final long NOT_COMPACTING = -1;

  private final CoordinatorContext context;
  private final CoordinatorMemory memory;
  private final int partitionId;
  private final GroupTable table;
  private final int leaderEpoch;
  private final Runnable onClose;
  private final PendingSubscriptions pendingSubscriptions = new PendingSubscriptions();

  private ArrayDeque<byte[]> queuedRecords = new ArrayDeque<>();
  private List<Consumer<Boolean>> queuedWaiters = new ArrayList<>();
  private boolean flushing;
  private boolean closed;
  private long endOffset;

  /**
   * The expected offset of an append with an unknown outcome. While the log ends there, that append
   * can still commit, so only another one confirms the state.
   */
  private long unresolvedOffset;

  /** The log that was loaded, or appended since the last compaction began. */
  private long logBytes;

  /** The end offset when the running compaction began, and the groups that it has yet to write. */
  private long compactionOffset = NOT_COMPACTING;

  private final ArrayDeque<String> uncompactedGroupIds = new ArrayDeque<>();

  GroupStore(
      CoordinatorContext context,
      CoordinatorMemory memory,
      int partitionId,
      LogLoader.LoadedLog log,
      long unresolvedOffset,
      Runnable onClose) {
    this.context = context;
    this.memory = memory;
    this.partitionId = partitionId;
    this.unresolvedOffset = unresolvedOffset;
    this.onClose = onClose;
    table = log.table();
    leaderEpoch = log.leaderEpoch();
    endOffset = log.endOffset();
    logBytes = log.logBytes();
  }

  GroupTable getTable() {
    return table;
  }

  PendingSubscriptions getPendingSubscriptions() {
    return pendingSubscriptions;
  }

  int getLeaderEpoch() {
    return leaderEpoch;
  }

  long getUnresolvedOffset() {
    return unresolvedOffset;
  }

  /** Returns whether the state may grow by {@code growthBytes}. It may always shrink. */
  boolean hasRoom(long growthBytes) {
    return growthBytes <= 0
        || (getMemoryBytes() + growthBytes <= context.limits().maxStateBytes()
            && growthBytes <= memory.getFreeBytes());
  }

  int getUsedPercent() {
    return (int) (100 * getMemoryBytes() / context.limits().maxStateBytes());
  }

  /** Without an offset, most consumers would continue at the end of the new topic. */
  void storeInitialOffsets(StoredGroup group, Topic topic) {
    var initialOffset = new CommittedOffset(0, LogService.ANY_LEADER_EPOCH, "");
    Map<PartitionKey, CommittedOffset> offsets = new LinkedHashMap<>();
    for (int index = 0; index < topic.partitionIds().length; index++) {
      var key = new PartitionKey(topic.topicId(), index);
      CommittedOffset committed = group.getOffsets().findOffset(key);
      // After OFFSET_OUT_OF_RANGE, kafkajs commits -1 for the end of the log.
      if (committed == null || committed.offset() < 0) {
        offsets.put(key, initialOffset);
      }
    }
    if (hasRoom(offsets.size() * StoredGroup.estimateBytes(initialOffset))) {
      StoredGroup.createOffsetRecords(group.getSummary().groupId(), offsets)
          .forEach(this::writeRecord);
    }
  }

  /** A failure can keep any prefix of the written records, so each prefix must be a valid state. */
  void writeRecord(GroupRecord record) {
    table.applyRecord(record);
    queuedRecords.add(GroupRecord.CODEC.encode(record));
    requestFlush();
  }

  /**
   * Passes true to {@code waiter} once the current state is committed, and the log is known to have
   * had no entry of another coordinator at the time of this call.
   */
  void confirmState(Consumer<Boolean> waiter) {
    if (closed) {
      waiter.accept(false);
    } else {
      queuedWaiters.add(waiter);
      requestFlush();
    }
  }

  void close() {
    if (!closed) {
      closed = true;
      memory.releaseTable(table);
      onClose.run();
      queuedWaiters.forEach(waiter -> waiter.accept(false));
    }
  }

  private long getMemoryBytes() {
    return table.getMemoryBytes();
  }

  private void requestFlush() {
    if (!flushing) {
      flushing = true;
      context.scheduler().execute(this::startFlush);
    }
  }

  private void startFlush() {
    if (closed) {
      return;
    }
    advanceCompaction();
    ArrayDeque<byte[]> records = queuedRecords;
    List<Consumer<Boolean>> waiters = queuedWaiters;
    queuedRecords = new ArrayDeque<>();
    queuedWaiters = new ArrayList<>();
    Consumer<Boolean> callback = confirmed -> finishFlush(waiters, confirmed);
    if (records.isEmpty() && endOffset != unresolvedOffset) {
      confirmEndOffset(callback);
    } else {
      appendRecords(records, callback);
    }
  }

  private void confirmEndOffset(Consumer<Boolean> callback) {
    context
        .logService()
        .getOffsets(
            partitionId,
            LogService.ANY_LEADER_EPOCH,
            bounds ->
                callback.accept(
                    bounds.error() == LogError.NONE && bounds.endOffset() == endOffset));
  }

  private void appendRecords(ArrayDeque<byte[]> records, Consumer<Boolean> callback) {
    List<byte[]> entryRecords = new ArrayList<>();
    for (int sizeBytes = 0; sizeBytes < ENTRY_BYTES && !records.isEmpty(); ) {
      entryRecords.add(records.removeFirst());
      sizeBytes += entryRecords.getLast().length;
    }
    byte[] batch =
        new LogEntry(endOffset, entryRecords).encodeBatch(context.scheduler().getWallClockMillis());
    logBytes += batch.length;
    context
        .logService()
        .append(
            partitionId,
            batch,
            // The callback runs while a replica applies its log, which must not be reentered.
            (error, baseOffset, _, _) ->
                context
                    .scheduler()
                    .execute(() -> finishAppend(error, baseOffset, records, callback)));
  }

  private void finishAppend(
      LogError error,
      long baseOffset,
      ArrayDeque<byte[]> remainingRecords,
      Consumer<Boolean> callback) {
    boolean committed = error == LogError.NONE && baseOffset == endOffset;
    if (error == LogError.OUTCOME_UNKNOWN) {
      unresolvedOffset = endOffset;
    }
    endOffset++;
    if (committed && !remainingRecords.isEmpty()) {
      appendRecords(remainingRecords, callback);
    } else {
      callback.accept(committed);
    }
  }

  private void finishFlush(List<Consumer<Boolean>> waiters, boolean confirmed) {
    if (!confirmed) {
      close();
    } else if (compactionOffset != NOT_COMPACTING && uncompactedGroupIds.isEmpty()) {
      context.trimmer().trimLog(partitionId, compactionOffset);
      compactionOffset = NOT_COMPACTING;
    }
    flushing = false;
    waiters.forEach(waiter -> waiter.accept(confirmed));
    if (!queuedRecords.isEmpty() || !queuedWaiters.isEmpty() || !uncompactedGroupIds.isEmpty()) {
      requestFlush();
    }
  }

  /**
   * A compaction writes every group again, a few per flush. Once all are committed, the log before
   * its start is redundant.
   */
  private void advanceCompaction() {
    if (compactionOffset == NOT_COMPACTING
        && logBytes > context.limits().minCompactionBytes() + 2 * table.getEncodedBytes()) {
      compactionOffset = endOffset;
      logBytes = 0;
      uncompactedGroupIds.addAll(table.getGroupIds());
    }
    for (long sizeBytes = 0; sizeBytes < ENTRY_BYTES && !uncompactedGroupIds.isEmpty(); ) {
      StoredGroup group = table.findGroup(uncompactedGroupIds.removeFirst());
      if (group != null) {
        group.listRecords().forEach(record -> queuedRecords.add(GroupRecord.CODEC.encode(record)));
        sizeBytes += group.getSizeBytes();
      }
    }
  }
}
