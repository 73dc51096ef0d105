package io.flotilla.node.append;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.ProducerTraits;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.NodeMetrics;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.ProducerWindow;
import io.flotilla.storage.segment.ReadResult;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The slow path of an append, for the batches that the state in memory cannot identify: those of a
 * producer whose state is only in the log, and the first one of a new epoch, which a client can
 * have renumbered. Such a batch is proposed only when the log has shown that it is new. A producer
 * without any batch in the log is resumed at its oldest unacknowledged one.
 */
final class DuplicateFilter {
  /** A longer check continues after the answer, so that a later attempt finds its result. */
  private static final long ANSWER_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Each search holds its batch and one read, of up to 1 MiB each. */
  private static final int MAX_SEARCH_COUNT = 16;

  private record Key(int partitionId, long producerId) {}

  private final Scheduler scheduler;
  private final NodeMetrics metrics;
  private final Messenger messenger;
  private final SegmentReads segmentReads;
  private final AppendService service;

  /** The producers with a running check. Their later batches must not overtake it. */
  private final Set<Key> checkedProducers = new HashSet<>();

  private int searchCount;

  DuplicateFilter(
      Scheduler scheduler,
      NodeMetrics metrics,
      Messenger messenger,
      SegmentReads segmentReads,
      AppendService service) {
    this.scheduler = scheduler;
    this.metrics = metrics;
    this.messenger = messenger;
    this.segmentReads = segmentReads;
    this.service = service;
  }

  /** Returns true if it will answer the append itself, or resume it later. */
  boolean tryTakeAppend(
      ServingGroup group, int partitionId, byte[] batch, LogService.AppendCallback callback) {
    long producerId = RecordBatches.getProducerId(batch, 0);
    if (producerId <= RecordBatches.NO_PRODUCER_ID) {
      return false;
    }
    if (!checkedProducers.isEmpty()
        && checkedProducers.contains(new Key(partitionId, producerId))) {
      refuseAppend(callback, LogError.UNAVAILABLE);
      return true;
    }
    OwnedPartition partition = group.getState().findPartition(partitionId);
    if (partition == null) {
      return false;
    }
    if (!needsCheck(partition, batch, callback.getProducerTraits())) {
      return false;
    }
    if (service.getQueue(group).mayApplyFormerEpoch(partitionId, batch)) {
      // That append can be the original, which the comparison would miss.
      refuseAppend(callback, LogError.UNAVAILABLE);
    } else {
      new Check(group, partition, batch, callback).loadWindow();
    }
    return true;
  }

  private boolean needsCheck(OwnedPartition partition, byte[] batch, ProducerTraits traits) {
    long producerId = RecordBatches.getProducerId(batch, 0);
    if (partition.needsProducerSearch(producerId) || needsResumption(partition, batch, traits)) {
      return true;
    }
    if (RecordBatches.getBaseSequence(batch, 0) != 0) {
      return false;
    }
    // Before format version 4, a proposed retry is stored if an expiry precedes it in the log.
    boolean checksRetries = messenger.getFormatVersion() < 4;
    if (!checksRetries && !beginsEpoch(batch, /* formerEpoch= */ 0)) {
      return false;
    }
    ProducerWindow window = partition.getProducerWindow(producerId);
    return (!traits.atLeastOnce() && beginsEpoch(batch, Math.max(0, window.getEpoch())))
        || (checksRetries && window.hasUsedSequence(ProducerWindow.Batch.readHeader(batch, 0)));
  }

  private boolean needsResumption(OwnedPartition partition, byte[] batch, ProducerTraits traits) {
    return traits.oldestUnacknowledged()
        && messenger.getFormatVersion() >= ProducerTraits.FORMAT_VERSION
        && partition.canResumeProducer(RecordBatches.getProducerId(batch, 0));
  }

  private static boolean beginsEpoch(byte[] batch, int formerEpoch) {
    return RecordBatches.getBaseSequence(batch, 0) == 0
        && RecordBatches.getProducerEpoch(batch, 0) > formerEpoch;
  }

  /**
   * librdkafka repeats a suffix of {@code storedBatch} when its leading records have timed out.
   * After a retriable error it waits until the suffix has too, and then sends the new records
   * alone. But a steady producer's next records are about to time out by then, so their batch is
   * stored without an acknowledgment, and the cycle repeats. A stored batch that has itself begun
   * an epoch shows that state, and a permanent error ends it by failing the backlog.
   */
  private static LogError selectOverlapError(byte[] storedBatch) {
    return beginsEpoch(storedBatch, /* formerEpoch= */ 0)
        ? LogError.POSSIBLE_DUPLICATE
        : LogError.OUTCOME_UNKNOWN;
  }

  private void refuseAppend(LogService.AppendCallback callback, LogError error) {
    metrics.recordAppendErrors(error, 1);
    callback.completeAppend(error, -1, -1, null);
  }

  /** Keeps the comparisons of an append that has had its answer. */
  private record AnsweredCallback(LogService.AppendCallback original)
      implements LogService.AppendCallback {
    @Override
    public void completeAppend(
        LogError error, long baseOffset, long startOffset, @Nullable Route route) {}

    @Override
    public void detectOverlap(byte[] batch, byte[] storedBatch, Consumer<Boolean> resultHandler) {
      original.detectOverlap(batch, storedBatch, resultHandler);
    }
  }

  private final class Check {
    private final ServingGroup group;
    private final OwnedPartition partition;
    private final LogScanner log;
    private final byte[] batch;
    private final Key key;
    private final ProducerTraits traits;
    private LogService.AppendCallback callback;

    Check(
        ServingGroup group,
        OwnedPartition partition,
        byte[] batch,
        LogService.AppendCallback callback) {
      this.group = group;
      this.partition = partition;
      this.batch = batch;
      this.callback = callback;
      traits = callback.getProducerTraits();
      log = new LogScanner(scheduler, segmentReads, group, partition);
      key = new Key(partition.getPartitionId(), RecordBatches.getProducerId(batch, 0));
      checkedProducers.add(key);
    }

    void loadWindow() {
      ProducerWindow window = partition.getProducerWindow(key.producerId);
      if (partition.needsProducerSearch(key.producerId)) {
        searchLog(window, partition.getProducerSearchLimit(), this::restoreProducer);
      } else if (window.isComplete() || window.batches().isEmpty()) {
        checkBatch(window);
      } else {
        searchLog(window, window.batches().getLast().baseOffset(), this::checkBatch);
      }
    }

    private void searchLog(
        ProducerWindow knownWindow, long limitOffset, Consumer<ProducerWindow> resultHandler) {
      if (searchCount == MAX_SEARCH_COUNT) {
        failAppend(LogError.UNAVAILABLE);
        return;
      }
      searchCount++;
      Scheduler.Timer timer = scheduler.schedule(ANSWER_TIMEOUT_NANOS, this::reportUnknownOutcome);
      new ProducerSearch(
              log,
              key.producerId,
              knownWindow,
              window -> {
                searchCount--;
                timer.cancel();
                if (window == null || !log.isCurrent()) {
                  failAppend(LogError.UNAVAILABLE);
                } else {
                  resultHandler.accept(window);
                }
              })
          .searchLog(limitOffset);
    }

    private void reportUnknownOutcome() {
      refuseAppend(callback, LogError.OUTCOME_UNKNOWN);
      callback = new AnsweredCallback(callback);
    }

    /** No batch of the producer is stored before the command, so {@code window} stays current. */
    private void restoreProducer(ProducerWindow window) {
      if (partition.keepsExpiredProducers()) {
        addProducerRow(
            new GroupCommand.RestoreProducer(partition.getOwnership(), key.producerId, window),
            () -> checkBatch(window));
      } else {
        checkBatch(window);
      }
    }

    private void addProducerRow(GroupCommand command, Runnable onApplied) {
      if (!group.getReplica().hasDiskSpace()
          || !service.getQueue(group).getProducerLimiter().admitProducer(key.partitionId)) {
        failAppend(LogError.UNAVAILABLE);
      } else {
        group
            .getReplica()
            .propose(
                command.encode(),
                applied -> {
                  if (applied) {
                    onApplied.run();
                  } else {
                    failAppend(LogError.UNAVAILABLE);
                  }
                });
      }
    }

    private void checkBatch(ProducerWindow window) {
      if (!traits.atLeastOnce() && beginsEpoch(batch, window.getEpoch())) {
        compareBatches(window.batches().iterator());
      } else if (window.hasUsedSequence(ProducerWindow.Batch.readHeader(batch, 0))) {
        checkedProducers.remove(key);
        long limitOffset = window.batches().getFirst().baseOffset() + 1;
        service.verifyRetry(
            new RetriedAppend(key.partitionId, batch, limitOffset, /* late= */ true, callback));
      } else if (needsResumption(partition, batch, traits)) {
        addProducerRow(
            new GroupCommand.ResumeProducer(
                partition.getOwnership(),
                key.producerId,
                RecordBatches.getProducerEpoch(batch, 0),
                RecordBatches.getBaseSequence(batch, 0)),
            this::resumeAppend);
      } else {
        resumeAppend();
      }
    }

    /**
     * Refuses the batch if it overlaps one of {@code storedBatches}. It never gets that one's
     * offset, because an application can send equal records with equal timestamps.
     */
    private void compareBatches(Iterator<ProducerWindow.Batch> storedBatches) {
      long offset = storedBatches.hasNext() ? storedBatches.next().baseOffset() : -1;
      // The offsets descend, so retention has deleted the rest too.
      if (offset < partition.getOriginalStartOffset()) {
        resumeAppend();
        return;
      }
      segmentReads.readBatches(
          group.getReplica(),
          partition,
          offset,
          /* maxBytes= */ 1,
          stored -> compareBatch(stored, () -> compareBatches(storedBatches)));
    }

    private void compareBatch(ReadResult stored, Runnable onDistinct) {
      if (stored.status() != ReadResult.Status.DATA) {
        failAppend(LogError.UNAVAILABLE);
      } else if (RecordBatches.haveEqualRecordBytes(batch, stored.batches())) {
        failAppend(LogError.POSSIBLE_DUPLICATE);
      } else if (traits.fixedBatches()
          || RecordBatches.getBaseTimestamp(batch, 0)
              > RecordBatches.getMaxTimestamp(stored.batches(), 0)) {
        onDistinct.run();
      } else {
        callback.detectOverlap(
            batch,
            stored.batches(),
            overlapping -> {
              if (overlapping) {
                failAppend(selectOverlapError(stored.batches()));
              } else {
                onDistinct.run();
              }
            });
      }
    }

    private void failAppend(LogError error) {
      checkedProducers.remove(key);
      refuseAppend(callback, error);
    }

    /** Another leader can have stored batches that the check has not seen. */
    private void resumeAppend() {
      checkedProducers.remove(key);
      if (log.isCurrent()) {
        service.resumeAppend(key.partitionId, batch, callback);
      } else {
        service.redirectAppend(key.partitionId, batch, callback);
      }
    }
  }
}
