package io.flotilla.node.append;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Route;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.storage.segment.ReadResult;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks in the log, before a batch is proposed, for the retries that the producer state would take
 * for new batches: those of a producer that has expired, and those that a client has renumbered.
 */
final class DuplicateFilter {
  /**
   * No producer expires within 15 minutes, so an affected retry has old timestamps. The clocks only
   * decide whether to search.
   */
  private static final long MIN_RETRY_AGE_MILLIS = MINUTES.toMillis(10);

  private record Key(int partitionId, long producerId) {}

  private final NodeContext context;
  private final AppendService service;
  private final RetryVerifier verifier;

  /** The producers with a running check. Their later batches must not overtake it. */
  private final Set<Key> checkedProducers = new HashSet<>();

  DuplicateFilter(NodeContext context, AppendService service, RetryVerifier verifier) {
    this.context = context;
    this.service = service;
    this.verifier = verifier;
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
    if (partition.mayHaveExpiredProducer(producerId) && isOld(batch)) {
      new Check(group, partition, batch, callback).searchOriginal();
      return true;
    }
    if (RecordBatches.getBaseSequence(batch, 0) == 0 && partition.hasNewEpoch(batch)) {
      if (service.getQueue(group).mayApplyFormerEpoch(partitionId, batch)) {
        // That append can be the original, which the comparison would miss.
        refuseAppend(callback, LogError.UNAVAILABLE);
        return true;
      }
      new Check(group, partition, batch, callback)
          .compareBatches(partition.findBatchesOfFormerEpoch(batch).iterator());
      return true;
    }
    return false;
  }

  private boolean isOld(byte[] batch) {
    return RecordBatches.getMaxTimestamp(batch, 0)
        < context.getScheduler().getWallClockMillis() - MIN_RETRY_AGE_MILLIS;
  }

  private void refuseAppend(LogService.AppendCallback callback, LogError error) {
    context.getMetrics().recordAppendErrors(error, 1);
    callback.completeAppend(error, -1, -1, null);
  }

  private final class Check implements LogService.AppendCallback {
    private final ServingGroup group;
    private final OwnedPartition partition;
    private final byte[] batch;
    private final LogService.AppendCallback callback;
    private final Key key;

    Check(
        ServingGroup group,
        OwnedPartition partition,
        byte[] batch,
        LogService.AppendCallback callback) {
      this.group = group;
      this.partition = partition;
      this.batch = batch;
      this.callback = callback;
      key = new Key(partition.getPartitionId(), RecordBatches.getProducerId(batch, 0));
      checkedProducers.add(key);
    }

    void searchOriginal() {
      verifier.verifyRetry(
          new RetriedAppend(
              key.partitionId, batch, partition.getEndOffset(), /* late= */ true, this));
    }

    /** Takes the result of the search. Most batches that are not found are new. */
    @Override
    public void completeAppend(
        LogError error, long baseOffset, long startOffset, @Nullable Route route) {
      if (error == LogError.NONE) {
        checkedProducers.remove(key);
        callback.completeAppend(error, baseOffset, startOffset, route);
      } else {
        resumeAppend();
      }
    }

    @Override
    public void compareRecords(byte[] retry, byte[] storedBatch, Consumer<Boolean> resultHandler) {
      callback.compareRecords(retry, storedBatch, resultHandler);
    }

    /**
     * Refuses the batch if it overlaps one at {@code offsets}. It is never acknowledged in its
     * place, because an application can send equal records with equal timestamps.
     */
    void compareBatches(LongIterator offsets) {
      long offset = offsets.hasNext() ? offsets.nextLong() : -1;
      // The offsets descend, so retention has deleted the rest too.
      if (offset < partition.getStartOffset()) {
        resumeAppend();
        return;
      }
      SegmentReads.readBatches(
          context,
          group.getReplica(),
          partition,
          offset,
          /* maxBytes= */ 1,
          stored -> {
            if (stored.status() != ReadResult.Status.DATA) {
              failAppend(LogError.UNAVAILABLE);
            } else {
              checkOverlap(
                  stored.batches(),
                  overlapping -> {
                    if (overlapping) {
                      failAppend(LogError.POSSIBLE_DUPLICATE);
                    } else {
                      compareBatches(offsets);
                    }
                  });
            }
          });
    }

    /** librdkafka forms another batch if the leading records of the original have expired. */
    private void checkOverlap(byte[] storedBatch, Consumer<Boolean> resultHandler) {
      if (RecordBatches.haveEqualRecordBytes(batch, storedBatch)) {
        resultHandler.accept(true);
      } else if (RecordBatches.getBaseTimestamp(batch, 0)
          > RecordBatches.getMaxTimestamp(storedBatch, 0)) {
        resultHandler.accept(false);
      } else {
        callback.detectOverlap(batch, storedBatch, resultHandler);
      }
    }

    private void failAppend(LogError error) {
      checkedProducers.remove(key);
      refuseAppend(callback, error);
    }

    private void resumeAppend() {
      checkedProducers.remove(key);
      service.resumeAppend(key.partitionId, batch, callback);
    }
  }
}
