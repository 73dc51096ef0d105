package io.flotilla.raft;

import java.util.ArrayList;
import java.util.List;

/** Replays the writes that followed {@link RaftReplica#captureState} on the captured state. */
public final class RaftStateBuilder {
  private final RaftState captured;
  private final List<Entry> entries;
  private HardState hardState;

  public RaftStateBuilder(RaftState captured) {
    this.captured = captured;
    this.entries = new ArrayList<>(captured.entries());
    this.hardState = captured.hardState();
  }

  public void setHardState(HardState hardState) {
    this.hardState = hardState;
  }

  /** Appends {@code entry} after removing the entries at and after its index. */
  public void addEntry(Entry entry) {
    long retainedCount = entry.index() - captured.snapshotIndex() - 1;
    if (retainedCount < 0 || retainedCount > entries.size()) {
      throw new RaftInvariantError(
          "Replayed entry does not connect to the log: index=%d snapshotIndex=%d entryCount=%d"
              .formatted(entry.index(), captured.snapshotIndex(), entries.size()));
    }
    entries.subList((int) retainedCount, entries.size()).clear();
    entries.add(entry);
  }

  public RaftState buildState() {
    return new RaftState(
        hardState,
        captured.snapshotIndex(),
        captured.snapshotTerm(),
        captured.configuration(),
        entries);
  }
}
