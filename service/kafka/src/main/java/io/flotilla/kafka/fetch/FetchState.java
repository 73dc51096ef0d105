package io.flotilla.kafka.fetch;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader.PartitionData;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.kafka.api.TopicLookup;
import io.flotilla.kafka.network.MemoryBudget;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The fetch session of one connection, and the size of its next response.
 *
 * <p>Clients ask for up to 50 MB and mostly wait for a few hundred bytes, so reserving what they
 * ask for would exhaust the response budget. Instead the allowance follows the size of the recent
 * responses: it stays at the minimum for a tail reader and grows quickly for a history reader.
 */
public final class FetchState {
  /** Granted without a reservation. */
  private static final int MIN_ALLOWANCE_BYTES = 128 * 1024;

  private static final int GROWTH_FACTOR = 4;

  /**
   * Read first by the next full request, so that a client without a session starves no partition.
   */
  int deferredPartitionId = TopicLookup.NO_PARTITION;

  /** Whether the latest poll has read so little that its result needed no response budget. */
  boolean readingTail;

  /**
   * Whether the latest response has left no records unread, so that the next poll is not urgent.
   */
  boolean caughtUp;

  private final Supplier<MemoryBudget> responseBudgets;
  private final int maxFetchBytes;
  private @Nullable FetchSession session;
  private int allowanceBytes = MIN_ALLOWANCE_BYTES;
  private MemoryBudget responseBudget;
  private long reservedBytes;
  private boolean longPolling;

  public FetchState(Supplier<MemoryBudget> responseBudgets, int maxFetchBytes) {
    this.responseBudgets = responseBudgets;
    responseBudget = responseBudgets.get();
    this.maxFetchBytes = maxFetchBytes;
  }

  @Nullable FetchSession getSession() {
    return session;
  }

  void replaceSession(FetchSession replacement) {
    closeSession();
    session = replacement;
  }

  public void closeSession() {
    if (session != null) {
      session.close();
      session = null;
    }
  }

  boolean isLongPolling() {
    return longPolling;
  }

  /** Reserves memory for a poll, and returns its byte limit. */
  int startPoll(int requestedBytes, int maxWaitMillis) {
    longPolling = maxWaitMillis > 0;
    responseBudget = responseBudgets.get();
    int desiredBytes = Math.clamp(requestedBytes, 0, Math.min(allowanceBytes, maxFetchBytes));
    // Half of what is left at most, so that waiting polls alone never exhaust the budget.
    reservedBytes =
        Math.clamp(desiredBytes - MIN_ALLOWANCE_BYTES, 0L, responseBudget.getAvailableBytes() / 2);
    responseBudget.charge(reservedBytes);
    return (int) Math.min(desiredBytes, MIN_ALLOWANCE_BYTES + reservedBytes);
  }

  /**
   * Returns whether {@code results} reach the end of their partitions. One that fills half of its
   * limit does not count, because further partitions can have been left out.
   */
  static boolean isCaughtUp(List<PartitionData> results, int maxBytes) {
    long sizeBytes = 0;
    for (PartitionData result : results) {
      byte[] batches = result.batches();
      sizeBytes += batches.length;
      if (result.error() != LogError.NONE
          || sizeBytes >= Math.min(maxBytes, MIN_ALLOWANCE_BYTES) / 2
          || (batches.length > 0 && getEndOffset(batches) < result.endOffset())) {
        return false;
      }
    }
    return true;
  }

  private static long getEndOffset(byte[] batches) {
    int position = 0;
    while (position + RecordBatches.getSizeBytes(batches, position) < batches.length) {
      position += RecordBatches.getSizeBytes(batches, position);
    }
    return RecordBatches.getEndOffset(batches, position);
  }

  void finishPoll(long returnedBytes) {
    longPolling = false;
    responseBudget.release(reservedBytes);
    reservedBytes = 0;
    long targetBytes = Math.max(GROWTH_FACTOR * returnedBytes, allowanceBytes / 2);
    allowanceBytes = (int) Math.max(MIN_ALLOWANCE_BYTES, Math.min(targetBytes, maxFetchBytes));
  }
}
