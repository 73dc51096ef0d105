package io.flotilla.partition;

import static io.flotilla.partition.ProducerTable.FIRST_BATCH_WORD;
import static io.flotilla.partition.ProducerTable.ROW_WORDS;
import static io.flotilla.partition.ProducerTable.SEQUENCE_WORD;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a partition keeps of the producers whose rows have expired. The latest ones have an entry,
 * which decides as a row does. The entries of the others were dropped, and only the log has their
 * state. Immutable.
 *
 * @param entries in the order of their IDs, three words of each row: the ID, the epoch with the
 *     last sequence, and the newest batch
 * @param highestDroppedIds by the ID of the issuing group, whose producer IDs rise
 * @param droppedEndOffset all batches of the dropped entries begin below this offset
 */
public record ExpiredProducers(
    long[] entries, Map<Integer, Long> highestDroppedIds, long droppedEndOffset) {
  private static final int ENTRY_WORDS = 3;

  int getEntryCount() {
    return entries.length / ENTRY_WORDS;
  }

  /** Returns the words of a row with the producer's newest batch, or null without an entry. */
  long @Nullable [] findRow(long producerId) {
    int start = findEntryStart(producerId);
    if (!hasEntry(start, producerId)) {
      return null;
    }
    long[] row = new long[ROW_WORDS];
    row[0] = producerId;
    row[SEQUENCE_WORD] = entries[start + 1];
    row[FIRST_BATCH_WORD] = entries[start + 2];
    return row;
  }

  boolean mayHaveDropped(long producerId) {
    return producerId <= highestDroppedIds.getOrDefault(getIssuerId(producerId), -1L);
  }

  /** Returns whether one of the producers can have appended at or after {@code offset}. */
  boolean hasBatchSince(long offset, long endOffset) {
    return droppedEndOffset > offset
        || IntStream.range(0, getEntryCount())
            .anyMatch(index -> getBaseOffset(index, endOffset) >= offset);
  }

  /** Returns a copy in which {@code rows} have added or replaced entries. */
  ExpiredProducers addRows(List<long[]> rows) {
    if (rows.isEmpty()) {
      return this;
    }
    var merged = new LongArrayList(entries.length + rows.size() * ENTRY_WORDS);
    int copiedEnd = 0;
    for (long[] row : rows.stream().sorted(Comparator.comparingLong(words -> words[0])).toList()) {
      int start = findEntryStart(row[0]);
      merged.addElements(merged.size(), entries, copiedEnd, start - copiedEnd);
      merged.add(row[0]);
      merged.add(row[SEQUENCE_WORD]);
      merged.add(row[FIRST_BATCH_WORD]);
      copiedEnd = hasEntry(start, row[0]) ? start + ENTRY_WORDS : start;
    }
    merged.addElements(merged.size(), entries, copiedEnd, entries.length - copiedEnd);
    return new ExpiredProducers(merged.toLongArray(), highestDroppedIds, droppedEndOffset);
  }

  /** Above {@code maxEntryCount}, keeps the newest 7/8 of that number, so that it rarely sorts. */
  ExpiredProducers dropOldestEntries(int maxEntryCount, long endOffset) {
    if (getEntryCount() <= maxEntryCount) {
      return this;
    }
    long[] offsets =
        IntStream.range(0, getEntryCount())
            .mapToLong(index -> getBaseOffset(index, endOffset))
            .sorted()
            .toArray();
    long limitOffset = offsets[offsets.length - maxEntryCount / 8 * 7 - 1] + 1;
    var kept = new LongArrayList();
    Map<Integer, Long> droppedIds = new TreeMap<>(highestDroppedIds);
    for (int index = 0; index < offsets.length; index++) {
      long producerId = entries[index * ENTRY_WORDS];
      if (getBaseOffset(index, endOffset) < limitOffset) {
        droppedIds.merge(getIssuerId(producerId), producerId, Math::max);
      } else {
        kept.addElements(kept.size(), entries, index * ENTRY_WORDS, ENTRY_WORDS);
      }
    }
    return new ExpiredProducers(
        kept.toLongArray(), droppedIds, Math.max(droppedEndOffset, limitOffset));
  }

  private static int getIssuerId(long producerId) {
    return (int) (producerId % GroupState.PRODUCER_ID_STRIDE);
  }

  private long getBaseOffset(int entryIndex, long endOffset) {
    return ProducerTable.getBaseOffset(entries[entryIndex * ENTRY_WORDS + 2], endOffset);
  }

  private boolean hasEntry(int start, long producerId) {
    return start < entries.length && entries[start] == producerId;
  }

  /** Returns the word index of the first entry whose ID is at least {@code producerId}. */
  private int findEntryStart(long producerId) {
    int low = 0;
    int high = getEntryCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries[middle * ENTRY_WORDS] < producerId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * ENTRY_WORDS;
  }
}
