package io.flotilla.kafka.fetch;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader.PartitionData;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.kafka.api.TopicLookup;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The fetch session of one connection, and the size limit of its next response. */
public final class FetchState {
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

  private final FetchAllowance allowance;
  private @Nullable FetchSession session;
  private boolean longPolling;
  private long pollStartNanos;

  public FetchState(int maxFetchBytes) {
    allowance = new FetchAllowance(maxFetchBytes);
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

  /** Returns the byte limit of the poll. */
  int startPoll(int requestedBytes, int maxWaitMillis) {
    longPolling = maxWaitMillis > 0;
    pollStartNanos = System.nanoTime();
    return Math.clamp(requestedBytes, 0, allowance.getBytes());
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
          || sizeBytes >= Math.min(maxBytes, FetchAllowance.MIN_BYTES) / 2
          || (batches.length > 0 && getEndOffset(batches) < result.endOffset())) {
        return false;
      }
    }
    return true;
  }

  private static long getEndOffset(byte[] batches) {
    return RecordBatches.getEndOffset(batches, findLastPosition(batches));
  }

  /** Returns the position of the last batch. {@code batches} is not empty. */
  static int findLastPosition(byte[] batches) {
    int position = 0;
    while (position + RecordBatches.getSizeBytes(batches, position) < batches.length) {
      position += RecordBatches.getSizeBytes(batches, position);
    }
    return position;
  }

  void finishPoll(long returnedBytes, LongSupplier roundTripNanos) {
    longPolling = false;
    allowance.recordResponse(
        returnedBytes, () -> System.nanoTime() - pollStartNanos + roundTripNanos.getAsLong());
  }
}
