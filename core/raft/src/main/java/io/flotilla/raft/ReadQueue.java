package io.flotilla.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Pending ReadIndex requests. A read waits for a quorum to repeat a round number that was first
 * sent after the read arrived, and then for its read index to be applied.
 */
final class ReadQueue {
  /** The read index of a read that has failed. */
  private static final long FAILED = 0;

  private record PendingRead(long round, long readIndex, ReadCallback callback) {}

  private final Deque<PendingRead> unconfirmedReads = new ArrayDeque<>();
  private final Deque<PendingRead> decidedReads = new ArrayDeque<>();
  private long round;

  /** Returns the latest round that has started. */
  long getRound() {
    return round;
  }

  boolean hasUnconfirmedReads() {
    return !unconfirmedReads.isEmpty();
  }

  void addRead(long readIndex, ReadCallback callback) {
    unconfirmedReads.addLast(new PendingRead(round + 1, readIndex, callback));
  }

  void addFailedRead(ReadCallback callback) {
    decidedReads.addLast(new PendingRead(round, FAILED, callback));
  }

  /** Starts one round for all reads that arrived since the previous one. */
  void startRoundIfNeeded() {
    if (hasUnconfirmedReads()) {
      round = unconfirmedReads.getLast().round;
    }
  }

  /** The confirmed reads also wait for {@code commitIndex}, so that they return its records. */
  void confirmReads(long confirmedRound, long commitIndex) {
    while (hasUnconfirmedReads() && unconfirmedReads.getFirst().round <= confirmedRound) {
      PendingRead read = unconfirmedReads.removeFirst();
      decidedReads.addLast(
          new PendingRead(read.round, Math.max(read.readIndex, commitIndex), read.callback));
    }
  }

  /** Fails all reads. Even a confirmed read index can name an entry that is now overwritten. */
  void failReads() {
    List<PendingRead> reads =
        Stream.concat(decidedReads.stream(), unconfirmedReads.stream()).toList();
    decidedReads.clear();
    unconfirmedReads.clear();
    reads.forEach(read -> addFailedRead(read.callback));
  }

  void completeReads(long appliedIndex) {
    while (!decidedReads.isEmpty() && decidedReads.getFirst().readIndex <= appliedIndex) {
      PendingRead read = decidedReads.removeFirst();
      read.callback.handleReadResult(read.readIndex != FAILED);
    }
  }
}
