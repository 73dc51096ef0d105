package io.flotilla.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Owns the term and vote, turns changes into writes, and tracks which of them are durable. */
final class LogWriter {
  private static final class PendingWrite {
    final long sequence;
    final long startNanos;
    long lastIndex;

    PendingWrite(long sequence, long startNanos, long lastIndex) {
      this.sequence = sequence;
      this.startNanos = startNanos;
      this.lastIndex = lastIndex;
    }
  }

  private final RaftLog log;
  private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private HardState hardState;
  private long nextSequence = 1;
  private long durableSequence;
  private long lastWriteNanos;
  private long lastWriteStartNanos = Long.MIN_VALUE;

  /** The write that carries {@code hardState}; {@code nextSequence} until it is emitted. */
  private long hardStateSequence;

  /** The log up to this index has been emitted in its current form. */
  private long writtenIndex;

  /** The log up to this index is durable in its current form. */
  private long durableIndex;

  LogWriter(RaftLog log, HardState hardState) {
    this.log = log;
    this.hardState = hardState;
    this.writtenIndex = log.getLastIndex();
    this.durableIndex = log.getLastIndex();
  }

  HardState getHardState() {
    return hardState;
  }

  void setHardState(HardState next) {
    if (next.term() < hardState.term()) {
      throw new RaftInvariantError("Term decreases: current=%s next=%s".formatted(hardState, next));
    }
    if (!next.equals(hardState)) {
      hardState = next;
      hardStateSequence = nextSequence;
    }
  }

  long getHardStateSequence() {
    return hardStateSequence;
  }

  long getDurableSequence() {
    return durableSequence;
  }

  boolean isHardStateDurable() {
    return hardStateSequence <= durableSequence;
  }

  long getWrittenIndex() {
    return writtenIndex;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  /** Returns the age of the oldest pending write, or 0. */
  long getPendingNanos(long nowNanos) {
    return pendingWrites.isEmpty() ? 0 : nowNanos - pendingWrites.getFirst().startNanos;
  }

  /** Returns how long the last durable write took. */
  long getLastWriteNanos() {
    return lastWriteNanos;
  }

  /** Returns whether a write that began at or after {@code startNanos} is durable. */
  boolean hasDurableWriteSince(long startNanos) {
    return lastWriteStartNanos >= startNanos;
  }

  /** Removes the entries after {@code index}. Pending writes no longer verify those indexes. */
  void truncateAfter(long index) {
    log.truncateAfter(index);
    writtenIndex = Math.min(writtenIndex, index);
    durableIndex = Math.min(durableIndex, index);
    pendingWrites.forEach(write -> write.lastIndex = Math.min(write.lastIndex, index));
  }

  /** Installs a snapshot that the host makes durable before the next input or flush. */
  void installSnapshot(EntryId snapshot, Configuration configuration) {
    if (!log.containsEntry(snapshot)) {
      truncateAfter(log.getCommitIndex());
    }
    log.installSnapshot(snapshot, configuration);
    writtenIndex = Math.max(writtenIndex, snapshot.index());
    durableIndex = Math.max(durableIndex, snapshot.index());
  }

  boolean hasUnwrittenChanges() {
    return hardStateSequence == nextSequence || writtenIndex < log.getLastIndex();
  }

  void emitWrite(RaftOutput output, long nowNanos) {
    if (!hasUnwrittenChanges()) {
      return;
    }
    long sequence = nextSequence++;
    List<Entry> entries = log.listEntries(writtenIndex, log.getLastIndex());
    writtenIndex = log.getLastIndex();
    pendingWrites.addLast(new PendingWrite(sequence, nowNanos, writtenIndex));
    output.writeLog(sequence, hardStateSequence == sequence ? hardState : null, entries);
  }

  void handleWriteDurable(long sequence, long nowNanos) {
    if (sequence >= nextSequence) {
      throw new RaftInvariantError(
          "Completion of an unknown write: sequence=%d nextSequence=%d"
              .formatted(sequence, nextSequence));
    }
    while (!pendingWrites.isEmpty() && pendingWrites.getFirst().sequence <= sequence) {
      lastWriteNanos = getPendingNanos(nowNanos);
      lastWriteStartNanos = pendingWrites.getFirst().startNanos;
      durableIndex = Math.max(durableIndex, pendingWrites.removeFirst().lastIndex);
    }
    durableSequence = Math.max(durableSequence, sequence);
  }
}
