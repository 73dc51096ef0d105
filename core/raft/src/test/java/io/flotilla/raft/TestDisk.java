package io.flotilla.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;

/** The disk of one replica. Writes complete in order, and a power loss keeps a prefix of them. */
final class TestDisk {
  private record Write(long sequence, HardState hardState, List<Entry> entries, long dueMillis) {}

  private final Deque<Write> pendingWrites = new ArrayDeque<>();
  private RaftStateBuilder durableState;

  /** The last write that the manifest supersedes. */
  private long manifestSequence;

  TestDisk(RaftState state) {
    durableState = new RaftStateBuilder(state);
  }

  RaftState getDurableState() {
    return durableState.buildState();
  }

  boolean containsEntry(Entry entry) {
    RaftState state = getDurableState();
    long position = entry.index() - state.snapshotIndex() - 1;
    return position < 0
        || (position < state.entries().size()
            && state.entries().get((int) position).term() == entry.term());
  }

  void addWrite(long sequence, HardState hardState, List<Entry> entries, long dueMillis) {
    pendingWrites.addLast(new Write(sequence, hardState, entries, dueMillis));
  }

  void writeManifest(RaftState state) {
    durableState = new RaftStateBuilder(state);
    manifestSequence = pendingWrites.isEmpty() ? 0 : pendingWrites.getLast().sequence;
  }

  /** Completes the oldest write if it is due, and returns its sequence or 0. */
  long completeWrite(long nowMillis) {
    if (pendingWrites.isEmpty() || pendingWrites.getFirst().dueMillis > nowMillis) {
      return 0;
    }
    Write write = pendingWrites.removeFirst();
    persistWrite(write, write.entries.size());
    return write.sequence;
  }

  void losePower(RandomGenerator random) {
    while (!pendingWrites.isEmpty() && random.nextBoolean()) {
      Write write = pendingWrites.removeFirst();
      int entryCount = random.nextInt(write.entries.size() + 1);
      persistWrite(write, entryCount);
      if (entryCount < write.entries.size()) {
        break;
      }
    }
    pendingWrites.clear();
    manifestSequence = 0;
  }

  private void persistWrite(Write write, int entryCount) {
    if (write.sequence > manifestSequence) {
      if (write.hardState != null) {
        durableState.setHardState(write.hardState);
      }
      write.entries.subList(0, entryCount).forEach(durableState::addEntry);
    }
  }
}
