package io.flotilla.node.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.ProducerScan;
import io.flotilla.storage.segment.ReadResult;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * On the leader: reads the partitions whose producer state a recovery has lost, and commits that
 * state. They are read-only until then, so a scan cannot miss a batch.
 */
final class ProducerRestorer {
  private static final int MAX_CONCURRENT_SCANS = 4;
  private static final int READ_BYTES = 1 << 20;
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final SegmentReads segmentReads;
  private final Replica replica;
  private final Supplier<GroupState> state;
  private final Set<Integer> runningIds = new HashSet<>();

  /** The partitions whose last read has failed. They do not occupy one of the concurrent scans. */
  private final Set<Integer> delayedIds = new HashSet<>();

  ProducerRestorer(
      Scheduler scheduler, SegmentReads segmentReads, Replica replica, Supplier<GroupState> state) {
    this.scheduler = scheduler;
    this.segmentReads = segmentReads;
    this.replica = replica;
    this.state = state;
  }

  void startScans() {
    for (int partitionId : List.copyOf(state.get().getRecovery().getIncompletePartitionIds())) {
      OwnedPartition partition = state.get().findPartition(partitionId);
      if (partition != null
          && replica.isLeading()
          && runningIds.size() - delayedIds.size() < MAX_CONCURRENT_SCANS
          && runningIds.add(partitionId)) {
        scheduleRead(partition, new ProducerScan(), /* offset= */ 0, /* delayNanos= */ 0);
      }
    }
  }

  private void scheduleRead(
      OwnedPartition partition, ProducerScan scan, long offset, long delayNanos) {
    scheduler.schedule(
        delayNanos,
        () -> readBatches(partition, scan, Math.max(offset, partition.getOriginalStartOffset())));
  }

  private void readBatches(OwnedPartition partition, ProducerScan scan, long offset) {
    int partitionId = partition.getPartitionId();
    if (!replica.isLeading() || !partition.equals(state.get().findPartition(partitionId))) {
      finishScan(partitionId);
    } else if (offset >= partition.getEndOffset()) {
      replica.propose(
          scan.createCommand(state.get(), partition).encode(),
          applied -> {
            finishScan(partitionId);
            if (applied) {
              startScans();
            }
          });
    } else {
      segmentReads.readBatches(
          replica,
          partition,
          offset,
          READ_BYTES,
          result -> {
            if (result.status() == ReadResult.Status.DATA) {
              delayedIds.remove(partitionId);
              scan.addBatches(result.batches());
              scheduleRead(partition, scan, result.nextOffset(), /* delayNanos= */ 0);
            } else {
              delayedIds.add(partitionId);
              scheduleRead(partition, scan, offset, RETRY_DELAY_NANOS);
            }
          });
    }
  }

  private void finishScan(int partitionId) {
    runningIds.remove(partitionId);
    delayedIds.remove(partitionId);
  }
}
