package io.flotilla.raft;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of recovered entries, some of whose commands are in direct memory. Each access
 * to such an entry copies its command, so a caller should not retain many of them.
 */
final class OffHeapEntries extends AbstractList<Entry> {
  private final List<Entry> storedEntries;
  private final Map<Long, ByteBuffer> commandsByIndex;

  private OffHeapEntries(List<Entry> storedEntries, Map<Long, ByteBuffer> commandsByIndex) {
    this.storedEntries = List.copyOf(storedEntries);
    this.commandsByIndex = Map.copyOf(commandsByIndex);
  }

  /** The payload of a stored entry is ignored if {@code commandsByIndex} has its index. */
  static List<Entry> createList(List<Entry> storedEntries, Map<Long, ByteBuffer> commandsByIndex) {
    return commandsByIndex.isEmpty()
        ? List.copyOf(storedEntries)
        : new OffHeapEntries(storedEntries, commandsByIndex);
  }

  /** Returns {@code storedEntry} with a copy of {@code command}, or unchanged if that is null. */
  static Entry loadEntry(Entry storedEntry, @Nullable ByteBuffer command) {
    if (command == null) {
      return storedEntry;
    }
    byte[] data = new byte[command.capacity()];
    command.get(0, data);
    return new Entry(storedEntry.term(), storedEntry.index(), new Payload.Command(data));
  }

  List<Entry> getStoredEntries() {
    return storedEntries;
  }

  Map<Long, ByteBuffer> getCommandsByIndex() {
    return commandsByIndex;
  }

  @Override
  public Entry get(int position) {
    Entry storedEntry = storedEntries.get(position);
    return loadEntry(storedEntry, commandsByIndex.get(storedEntry.index()));
  }

  @Override
  public int size() {
    return storedEntries.size();
  }
}
