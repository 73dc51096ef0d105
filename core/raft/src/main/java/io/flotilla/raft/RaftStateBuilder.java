package io.flotilla.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Replays the writes that followed {@link RaftReplica#captureState} on the captured state. */
public final class RaftStateBuilder {
  /** A direct buffer takes more of the heap than a much smaller command. */
  private static final int MIN_OFF_HEAP_BYTES = 512;

  private static final Payload EMPTY_COMMAND = new Payload.Command(new byte[0]);

  private final NavigableMap<Long, ByteBuffer> offHeapCommands = new TreeMap<>();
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

  public long getLastIndex() {
    return captured.snapshotIndex() + entries.size();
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
    offHeapCommands.tailMap(entry.index()).clear();
    entries.add(entry);
  }

  /** Like {@link #addEntry}, but keeps a large command in direct memory until it is needed. */
  public void addOffHeapEntry(Entry entry) {
    if (entry.payload() instanceof Payload.Command(byte[] data)
        && data.length >= MIN_OFF_HEAP_BYTES) {
      addEntry(new Entry(entry.term(), entry.index(), EMPTY_COMMAND));
      offHeapCommands.put(entry.index(), ByteBuffer.allocateDirect(data.length).put(data));
    } else {
      addEntry(entry);
    }
  }

  public RaftState buildState() {
    return new RaftState(
        hardState,
        captured.snapshotIndex(),
        captured.snapshotTerm(),
        captured.configuration(),
        OffHeapEntries.createList(entries, offHeapCommands),
        captured.snapshotLeadershipId());
  }
}
