package io.flotilla.kafka.fetch;

import io.flotilla.common.log.LogReader.PartitionData;
import io.flotilla.kafka.network.Connection;
import io.flotilla.kafka.network.MemoryBudget;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the records that the polls of one event loop have read and not yet sent. A poll reserves
 * little, because its first batch has no known size, so many that end together could exhaust the
 * memory. Their records are dropped instead: the client gets only the partitions' bounds, and
 * fetches again. Thread-safe.
 */
public final class FetchResultGate {
  /** A result of at most this size always passes, so that readers of the tail are not delayed. */
  static final int UNLIMITED_BYTES = 16 * 1024;

  interface ResultConsumer {
    /** {@code budgeted} is true if the poll has read more than {@link #UNLIMITED_BYTES}. */
    void acceptResults(List<PartitionData> results, boolean budgeted);
  }

  /** The bytes between the node thread and the event loop. */
  private final AtomicLong transitBytes = new AtomicLong();

  /**
   * Called on the node thread. Passes {@code results}, or only their bounds, to {@code consumer} on
   * the event loop, also if the connection has closed.
   */
  void passResults(Connection connection, List<PartitionData> results, ResultConsumer consumer) {
    long sizeBytes = sumBytes(results);
    if (sizeBytes <= UNLIMITED_BYTES) {
      connection.submitFromNodeThread(() -> consumer.acceptResults(results, /* budgeted= */ false));
      return;
    }
    MemoryBudget budget = connection.getResponseBudget();
    if (transitBytes.get() >= budget.getCapacityBytes()) {
      List<PartitionData> bounds = dropRecords(results);
      connection.submitFromNodeThread(() -> consumer.acceptResults(bounds, /* budgeted= */ true));
      return;
    }
    transitBytes.addAndGet(sizeBytes);
    connection.submitFromNodeThread(
        () -> {
          transitBytes.addAndGet(-sizeBytes);
          consumer.acceptResults(
              budget.isExhausted() ? dropRecords(results) : results, /* budgeted= */ true);
        });
  }

  private static long sumBytes(List<PartitionData> results) {
    long sizeBytes = 0;
    for (PartitionData result : results) {
      sizeBytes += result.batches().length;
    }
    return sizeBytes;
  }

  private static List<PartitionData> dropRecords(List<PartitionData> results) {
    byte[] noBatches = {};
    return results.stream()
        .map(
            data ->
                new PartitionData(
                    data.partitionId(),
                    data.error(),
                    data.startOffset(),
                    data.endOffset(),
                    noBatches,
                    data.route()))
        .toList();
  }
}
