package io.flotilla.raft;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory tail of the log. The base is the last entry that was trimmed or that a snapshot
 * includes, and {@code baseIndex <= appliedIndex <= commitIndex <= lastIndex}.
 */
final class RaftLog {
  private static final int INITIAL_CAPACITY = 16;

  /** The configuration at the base, then that of each later configuration entry. */
  private final List<Configuration> configurations = new ArrayList<>();

  /** The recovered commands that {@link #entries} has only as empty ones, by index. */
  private final NavigableMap<Long, ByteBuffer> offHeapCommands = new TreeMap<>();

  /** The base, then each later no-op: the entries that determine a leadership ID. */
  private final List<EntryId> termStarts = new ArrayList<>();

  // Ring buffers with a power-of-two capacity. An end position is the running total of entry sizes.
  private @Nullable Entry[] entries = new Entry[INITIAL_CAPACITY];
  private long[] endPositions = new long[INITIAL_CAPACITY];
  private long baseIndex;
  private long baseTerm;
  private long baseEndPosition;
  private long lastIndex;
  private long commitIndex;
  private long appliedIndex;

  RaftLog(RaftState state) {
    baseIndex = lastIndex = commitIndex = appliedIndex = state.snapshotIndex();
    baseTerm = state.snapshotTerm();
    configurations.add(state.configuration());
    termStarts.add(state.getSnapshotEntry());
    if (state.entries() instanceof OffHeapEntries recovered) {
      offHeapCommands.putAll(recovered.getCommandsByIndex());
      recovered.getStoredEntries().forEach(this::appendEntry);
    } else {
      state.entries().forEach(this::appendEntry);
    }
  }

  long getBaseIndex() {
    return baseIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns whether the replica has no snapshot yet. */
  boolean isEmpty() {
    return lastIndex == 0;
  }

  Entry getEntry(long index) {
    return OffHeapEntries.loadEntry(getStoredEntry(index), findOffHeapCommand(index));
  }

  private @Nullable ByteBuffer findOffHeapCommand(long index) {
    return offHeapCommands.isEmpty() ? null : offHeapCommands.get(index);
  }

  private Entry getStoredEntry(long index) {
    if (index <= baseIndex || index > lastIndex) {
      throw new RaftInvariantError(
          "No such entry: index=%d baseIndex=%d lastIndex=%d"
              .formatted(index, baseIndex, lastIndex));
    }
    return requireNonNull(entries[getSlot(index)]);
  }

  long getTerm(long index) {
    return index == baseIndex ? baseTerm : getStoredEntry(index).term();
  }

  EntryId getEntryId(long index) {
    int position = termStarts.size() - 1;
    while (position > 0 && termStarts.get(position).index() > index) {
      position--;
    }
    EntryId start = termStarts.get(position);
    long term = getTerm(index);
    return new EntryId(
        term, index, start.term() == term ? start.leadershipId() : EntryId.NO_LEADERSHIP_ID);
  }

  EntryId getLastEntryId() {
    return getEntryId(lastIndex);
  }

  /**
   * Returns whether the log has {@code id}. Entries before the base are committed, so they match.
   */
  boolean containsEntry(EntryId id) {
    return id.index() < baseIndex
        || (id.index() <= lastIndex
            && getTerm(id.index()) == id.term()
            && !getEntryId(id.index()).reusesTermOf(id));
  }

  /** Returns the highest index at which a log that contains {@code id} can match this one. */
  long findPossibleMatch(EntryId id) {
    long index = Math.min(id.index(), lastIndex);
    while (index >= baseIndex
        && (getTerm(index) > id.term() || getEntryId(index).reusesTermOf(id))) {
      index--;
    }
    return index;
  }

  /** Returns the entries after {@code afterIndex}, up to and including {@code toIndex}. */
  List<Entry> listEntries(long afterIndex, long toIndex) {
    Entry[] result = new Entry[Math.toIntExact(toIndex - afterIndex)];
    Arrays.setAll(result, i -> getStoredEntry(afterIndex + 1 + i));
    return offHeapCommands.isEmpty()
        ? List.of(result)
        : OffHeapEntries.createList(
            List.of(result), offHeapCommands.subMap(afterIndex + 1, toIndex + 1));
  }

  /** Returns the size of those entries in {@code (afterIndex, toIndex]} that are in memory. */
  long countBytes(long afterIndex, long toIndex) {
    return getEndPosition(toIndex) - getEndPosition(afterIndex);
  }

  Configuration getConfiguration() {
    return configurations.getLast();
  }

  Configuration getConfigurationAt(long index) {
    int position = configurations.size() - 1;
    while (position > 0 && configurations.get(position).index() > index) {
      position--;
    }
    return configurations.get(position);
  }

  boolean isConfigurationCommitted() {
    return getConfiguration().index() <= commitIndex;
  }

  void appendEntry(Entry entry) {
    if (entry.index() != lastIndex + 1 || entry.term() < getTerm(lastIndex)) {
      throw new RaftInvariantError(
          "Entry does not extend the log: index=%d term=%d lastEntry=%s"
              .formatted(entry.index(), entry.term(), getLastEntryId()));
    }
    if (lastIndex - baseIndex == entries.length) {
      doubleCapacity();
    }
    ByteBuffer offHeapCommand = findOffHeapCommand(entry.index());
    int sizeBytes = entry.getSizeBytes() + (offHeapCommand == null ? 0 : offHeapCommand.capacity());
    endPositions[getSlot(entry.index())] = getEndPosition(lastIndex) + sizeBytes;
    entries[getSlot(entry.index())] = entry;
    lastIndex++;
    if (entry.payload() instanceof Payload.ConfigurationChange change) {
      configurations.add(change.configuration());
    } else if (entry.payload() instanceof Payload.NoOp noOp) {
      termStarts.add(new EntryId(entry.term(), entry.index(), noOp.leadershipId()));
    }
  }

  void truncateAfter(long index) {
    if (index < commitIndex) {
      throw new RaftInvariantError(
          "Truncation of committed entries: index=%d commitIndex=%d".formatted(index, commitIndex));
    }
    for (; lastIndex > index; lastIndex--) {
      entries[getSlot(lastIndex)] = null;
    }
    offHeapCommands.tailMap(index + 1).clear();
    configurations.removeIf(configuration -> configuration.index() > index);
    termStarts.removeIf(start -> start.index() > index);
  }

  void advanceCommitIndex(long index) {
    if (index > lastIndex) {
      throw new RaftInvariantError(
          "Commit beyond the log: index=%d lastIndex=%d".formatted(index, lastIndex));
    }
    commitIndex = Math.max(commitIndex, index);
  }

  /** Marks the next committed entry as applied and returns it. */
  Entry takeCommittedEntry() {
    return getEntry(++appliedIndex);
  }

  /** Drops applied entries up to {@code maxIndex} while the tail exceeds {@code maxBytes}. */
  void trimEntries(long maxIndex, long maxBytes) {
    while (baseIndex < Math.min(maxIndex, appliedIndex)
        && countBytes(baseIndex, lastIndex) > maxBytes) {
      dropFirstEntry();
    }
  }

  /** Moves the base to {@code snapshot}. The caller has truncated entries that conflict with it. */
  void installSnapshot(EntryId snapshot, Configuration configuration) {
    while (baseIndex < Math.min(snapshot.index(), lastIndex)) {
      dropFirstEntry();
    }
    configurations.set(0, configuration);
    termStarts.set(0, snapshot);
    baseIndex = commitIndex = appliedIndex = snapshot.index();
    baseTerm = snapshot.term();
    lastIndex = Math.max(lastIndex, baseIndex);
  }

  private void dropFirstEntry() {
    Entry entry = getStoredEntry(baseIndex + 1);
    if (!offHeapCommands.isEmpty()) {
      offHeapCommands.remove(entry.index());
    }
    baseEndPosition = getEndPosition(entry.index());
    entries[getSlot(entry.index())] = null;
    baseIndex = entry.index();
    baseTerm = entry.term();
    if (entry.payload() instanceof Payload.ConfigurationChange) {
      configurations.removeFirst();
    } else if (entry.payload() instanceof Payload.NoOp) {
      termStarts.removeFirst();
    }
  }

  private long getEndPosition(long index) {
    return index <= baseIndex ? baseEndPosition : endPositions[getSlot(index)];
  }

  private int getSlot(long index) {
    return (int) (index & (entries.length - 1));
  }

  private void doubleCapacity() {
    // The slot of an index either stays or moves by the old capacity, so both halves get a copy.
    int capacity = entries.length;
    @Nullable Entry[] oldEntries = entries;
    entries = new Entry[2 * capacity];
    endPositions = Arrays.copyOf(endPositions, 2 * capacity);
    System.arraycopy(endPositions, 0, endPositions, capacity, capacity);
    for (long index = baseIndex + 1; index <= lastIndex; index++) {
      entries[getSlot(index)] = oldEntries[(int) (index & (capacity - 1))];
    }
  }
}
