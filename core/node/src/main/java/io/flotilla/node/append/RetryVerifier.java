package io.flotilla.node.append;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.NodeMetrics;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.partition.HistoryRange;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.ProducerWindow;
import io.flotilla.storage.segment.ReadResult;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledges a retry only if the stored batch has the same records, because some clients reuse
 * sequences for other records. For the other clients, the sequences decide once that batch is
 * deleted. The stored batch is committed, so reading it needs no quorum.
 */
final class RetryVerifier {
  /** Per queue. Each read holds up to 1 MiB. */
  private static final int MAX_CONCURRENT_READS = 8;

  private static final long QUEUE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private static final long SEARCH_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private static final int MAX_FOUND_OFFSET_COUNT = 4096;

  private record BatchKey(int partitionId, long producerId, short epoch, int baseSequence) {
    BatchKey(int partitionId, byte[] batch) {
      this(
          partitionId,
          RecordBatches.getProducerId(batch, 0),
          RecordBatches.getProducerEpoch(batch, 0),
          RecordBatches.getBaseSequence(batch, 0));
    }
  }

  private record QueuedRetry(RetriedAppend retry, long deadlineNanos) {}

  private final Scheduler scheduler;
  private final NodeMetrics metrics;
  private final SegmentReads segmentReads;
  private final PartitionRouter router;
  private final OverlapResolver overlapResolver;
  private final ReadQueue localReads = new ReadQueue();

  /** Separate, so that an unreachable holder of history delays no other retry. */
  private final ReadQueue remoteReads = new ReadQueue();

  /** Separate, because a search of the log can take many reads. */
  private final ReadQueue searches = new ReadQueue();

  /** The results of recent searches, which can take longer than a client waits for one attempt. */
  private final SequencedMap<BatchKey, Long> foundOffsets = new LinkedHashMap<>();

  private final class ReadQueue {
    private final ArrayDeque<QueuedRetry> retries = new ArrayDeque<>();
    private int runningCount;

    /** Prevents recursion, because a read from memory completes before it returns. */
    private boolean starting;

    void addRetry(RetriedAppend retry) {
      retries.add(new QueuedRetry(retry, scheduler.getNanoTime() + QUEUE_TIMEOUT_NANOS));
      startReads();
    }

    private void startReads() {
      if (starting) {
        return;
      }
      starting = true;
      while (!retries.isEmpty() && runningCount < MAX_CONCURRENT_READS) {
        QueuedRetry next = retries.removeFirst();
        if (next.deadlineNanos - scheduler.getNanoTime() <= 0) {
          failRetry(next.retry, LogError.OUTCOME_UNKNOWN);
        } else {
          readStoredBatch(next.retry);
        }
      }
      starting = false;
    }

    private void readStoredBatch(RetriedAppend retry) {
      ServingGroup group = router.findServingGroup(retry.partitionId());
      OwnedPartition partition = findPartition(retry);
      long maxOffset = retry.baseOffset() - (retry.late() ? 1 : 0);
      if (group == null || partition == null || maxOffset >= partition.getEndOffset()) {
        failRetry(retry, LogError.OUTCOME_UNKNOWN);
      } else if (maxOffset < partition.getOriginalStartOffset()) {
        answerWithoutOriginal(retry, partition);
      } else if (retry.late()) {
        runningCount++;
        searchLog(retry, group, partition);
      } else {
        runningCount++;
        segmentReads.readBatches(
            group.getReplica(),
            partition,
            retry.baseOffset(),
            /* maxBytes= */ 1,
            stored -> compareBatches(retry, partition, stored));
      }
    }

    private void searchLog(RetriedAppend retry, ServingGroup group, OwnedPartition partition) {
      long deadlineNanos = scheduler.getNanoTime() + SEARCH_TIMEOUT_NANOS;
      var log = new LogScanner(scheduler, segmentReads, group, partition);
      SequenceSearch.BatchSource source =
          (offset, callback) -> {
            if (deadlineNanos - scheduler.getNanoTime() <= 0) {
              callback.accept(ReadResult.createFailure(ReadResult.Status.MISSING));
            } else {
              log.readBatches(offset, callback);
            }
          };
      var key = new BatchKey(retry.partitionId(), retry.batch());
      Long foundOffset = foundOffsets.get(key);
      SequenceSearch.findBatch(
          source,
          foundOffset == null ? partition.getOriginalStartOffset() : foundOffset,
          foundOffset == null ? retry.baseOffset() : Math.min(foundOffset + 1, retry.baseOffset()),
          retry.batch(),
          stored -> {
            recordSearchResult(key, stored);
            compareBatches(retry, partition, stored);
          });
    }

    private void compareBatches(RetriedAppend retry, OwnedPartition partition, ReadResult stored) {
      if (stored.status() != ReadResult.Status.DATA) {
        finishRead(retry, partition, stored, LogError.OUTCOME_UNKNOWN);
      } else if (RecordBatches.haveEqualContents(retry.batch(), stored.batches())) {
        finishRead(retry, partition, stored, LogError.NONE);
      } else if (!haveEqualSequences(retry.batch(), stored.batches())) {
        overlapResolver.resolveOverlap(
            retry, stored.batches(), partition.getStartOffset(), this::releaseRead);
      } else {
        retry
            .callback()
            .compareRecords(
                retry.batch(),
                stored.batches(),
                equal ->
                    finishRead(
                        retry,
                        partition,
                        stored,
                        equal ? LogError.NONE : LogError.SEQUENCE_CONFLICT));
      }
    }

    private void finishRead(
        RetriedAppend retry, OwnedPartition partition, ReadResult stored, LogError error) {
      if (error == LogError.NONE) {
        acknowledgeRetry(retry, partition, RecordBatches.getBaseOffset(stored.batches(), 0));
      } else {
        failRetry(retry, error);
      }
      releaseRead();
    }

    private void releaseRead() {
      runningCount--;
      startReads();
    }
  }

  RetryVerifier(
      Scheduler scheduler,
      NodeMetrics metrics,
      SegmentReads segmentReads,
      PartitionRouter router,
      OverlapResolver overlapResolver) {
    this.overlapResolver = overlapResolver;
    this.scheduler = scheduler;
    this.metrics = metrics;
    this.segmentReads = segmentReads;
    this.router = router;
  }

  void verifyRetry(RetriedAppend retry) {
    OwnedPartition partition = findPartition(retry);
    List<HistoryRange> history = partition == null ? List.of() : partition.getRemoteHistory();
    boolean remote =
        !history.isEmpty()
            && retry.baseOffset() < history.getLast().segments().getLast().endOffset();
    (retry.late() ? searches : remote ? remoteReads : localReads).addRetry(retry);
  }

  private static boolean haveEqualSequences(byte[] first, byte[] second) {
    return RecordBatches.getBaseSequence(first, 0) == RecordBatches.getBaseSequence(second, 0)
        && RecordBatches.getRecordCount(first, 0) == RecordBatches.getRecordCount(second, 0);
  }

  /**
   * Retention or the cleaner has removed the batch, so the records cannot be compared. A refusal
   * would make correct clients store it again.
   */
  private void answerWithoutOriginal(RetriedAppend retry, OwnedPartition partition) {
    var header = ProducerWindow.Batch.readHeader(retry.batch(), 0);
    var original =
        new ProducerWindow.Batch(
            header.epoch(), header.baseSequence(), header.recordCount(), retry.baseOffset());
    long producerId = RecordBatches.getProducerId(retry.batch(), 0);
    if (retry.callback().getProducerTraits().uniqueSequences()
        && partition.getProducerWindow(producerId).batches().contains(original)) {
      acknowledgeRetry(retry, partition, retry.baseOffset());
    } else {
      failRetry(retry, LogError.OUTCOME_UNKNOWN, partition.getStartOffset());
    }
  }

  private void recordSearchResult(BatchKey key, ReadResult stored) {
    foundOffsets.remove(key);
    if (stored.status() == ReadResult.Status.DATA) {
      foundOffsets.put(key, RecordBatches.getBaseOffset(stored.batches(), 0));
    }
    if (foundOffsets.size() > MAX_FOUND_OFFSET_COUNT) {
      foundOffsets.pollFirstEntry();
    }
  }

  private @Nullable OwnedPartition findPartition(RetriedAppend retry) {
    ServingGroup group = router.findServingGroup(retry.partitionId());
    return group == null ? null : group.getState().findPartition(retry.partitionId());
  }

  private static void acknowledgeRetry(
      RetriedAppend retry, OwnedPartition partition, long baseOffset) {
    retry.callback().completeAppend(LogError.NONE, baseOffset, partition.getStartOffset(), null);
  }

  private void failRetry(RetriedAppend retry, LogError error) {
    failRetry(retry, error, /* startOffset= */ -1);
  }

  private void failRetry(RetriedAppend retry, LogError error, long startOffset) {
    metrics.recordAppendErrors(error, 1);
    retry.callback().completeAppend(error, -1, startOffset, null);
  }
}
