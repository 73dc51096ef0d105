package io.flotilla.partition;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.RecordBatches;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sequence state of a partition's idempotent producers, packed at 64 bytes per producer.
 *
 * <p>The words of a row are: producer ID; epoch (high 32 bits) and last sequence; time of the last
 * append; and the five newest batches, newest first, each as the low 40 bits of its base offset and
 * its record count (24 bits), or 0.
 */
final class ProducerTable {
  static final int NO_ROW = -1;
  static final int ROW_WORDS = 8;

  /**
   * Without {@link #expired}, expiry runs when a new producer finds a multiple of this many rows.
   */
  static final int EXPIRY_STEP_ROWS = 1024;

  /** Above this, the least recent producers expire early, so that restarts do not fill the heap. */
  static final int TARGET_ROWS = 8 * EXPIRY_STEP_ROWS;

  static final int MAX_ROWS = 64 * EXPIRY_STEP_ROWS;
  static final long EXPIRY_MILLIS = HOURS.toMillis(24);

  /** Expiry above {@link #TARGET_ROWS}: still above every client's default delivery timeout. */
  static final long EARLY_EXPIRY_MILLIS = MINUTES.toMillis(15);

  static final int SEQUENCE_WORD = 1;
  private static final int TIME_WORD = 2;
  static final int FIRST_BATCH_WORD = 3;
  static final int COUNT_BITS = 24;
  private static final long OFFSET_MASK = (1L << 40) - 1;

  private long[] words;
  private int rowCount;

  /** Open-addressing hash index: row + 1, or 0 for a free slot. At most half full. */
  private int[] slots = {};

  /** Whether a captured state refers to {@code words}, which must then be copied before a write. */
  private boolean shared;

  private long highestExpiredId;
  private @Nullable ExpiredProducers expired;

  /** No row has an earlier time. It only saves scans, so replicas can differ in it. */
  private long minTimeMillis;

  ProducerTable(ProducerRows rows) {
    words = rows.unpackRows();
    rowCount = rows.rowCount();
    highestExpiredId = rows.highestExpiredId();
    expired = rows.expired();
    minTimeMillis = findMinTimeMillis();
    rebuildIndex();
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns an upper bound that is exact after an expiry, or 0 if the table is empty. */
  long getMaxIdleMillis(long nowMillis) {
    return rowCount == 0 ? 0 : nowMillis - minTimeMillis;
  }

  int getSizeBytes() {
    return (rowCount * ROW_WORDS + (expired == null ? 0 : expired.entries().length)) * Long.BYTES;
  }

  int getExpiredCount() {
    return expired == null ? 0 : expired.getEntryCount();
  }

  boolean keepsExpiredProducers() {
    return expired != null;
  }

  /** Returns whether the table has too many entries, or must begin to keep them. */
  boolean needsEntryLimit(int maxEntryCount) {
    return expired == null
        ? rowCount >= EXPIRY_STEP_ROWS / 2 || highestExpiredId > RecordBatches.NO_PRODUCER_ID
        : expired.getEntryCount() > maxEntryCount;
  }

  /** From now on, rows expire only by command, and become entries. */
  void keepExpiredProducers(long endOffset) {
    if (expired == null) {
      long droppedEndOffset = highestExpiredId > RecordBatches.NO_PRODUCER_ID ? endOffset : 0;
      expired = new ExpiredProducers(new long[0], Map.of(), droppedEndOffset);
    }
  }

  void limitEntries(int maxEntryCount, long endOffset) {
    expired = requireNonNull(expired).dropOldestEntries(maxEntryCount, endOffset);
  }

  int findRow(long producerId) {
    return slots[findSlot(producerId)] - 1;
  }

  /** Returns NONE if the batch is the next one of the producer at {@code row}. */
  LogError checkSequence(int row, long producerId, short epoch, int baseSequence) {
    if (row == NO_ROW) {
      if (baseSequence == 0) {
        return LogError.NONE;
      }
      return producerId <= highestExpiredId ? LogError.UNKNOWN_PRODUCER : LogError.SEQUENCE_GAP;
    }
    if (epoch < getEpoch(row)) {
      return LogError.INVALID_PRODUCER_EPOCH;
    }
    if (epoch > getEpoch(row)) {
      return baseSequence == 0 ? LogError.NONE : LogError.SEQUENCE_GAP;
    }
    int distance = RecordBatches.subtractSequences(baseSequence, getLastSequence(row) + 1);
    if (distance == 0) {
      return LogError.NONE;
    }
    return distance > 0 ? LogError.SEQUENCE_GAP : LogError.SEQUENCE_CONFLICT;
  }

  /** Returns the base offset of the retained batch with these sequences, or -1. */
  long findBaseOffset(int row, int baseSequence, int recordCount, long endOffset) {
    int sequence = addSequences(getLastSequence(row), 1);
    for (int word = FIRST_BATCH_WORD; word < ROW_WORDS; word++) {
      long batch = words[row * ROW_WORDS + word];
      int count = (int) (batch & RecordBatches.MAX_RECORD_COUNT);
      sequence = addSequences(sequence, -count);
      if (sequence == baseSequence && count == recordCount) {
        return getBaseOffset(batch, endOffset);
      }
    }
    return -1;
  }

  /**
   * Returns the base offset of the oldest retained batch if {@code baseSequence} precedes it and
   * the epoch can have earlier batches, or -1.
   */
  long findWindowStartOffset(int row, int baseSequence, long endOffset) {
    List<ProducerWindow.Batch> batches = readWindow(copyRow(row), endOffset).batches();
    if (batches.isEmpty()) {
      return -1;
    }
    ProducerWindow.Batch oldest = batches.getLast();
    return (oldest.baseSequence() != 0 || batches.size() == ProducerWindow.MAX_BATCH_COUNT)
            && RecordBatches.subtractSequences(baseSequence, oldest.baseSequence()) < 0
        ? oldest.baseOffset()
        : -1;
  }

  /** Returns the base offset of the retained batch that has the used {@code sequence}, or -1. */
  long findOverlappedOffset(int row, int sequence, long endOffset) {
    return readWindow(copyRow(row), endOffset).batches().stream()
        .filter(batch -> RecordBatches.subtractSequences(sequence, batch.baseSequence()) >= 0)
        .mapToLong(ProducerWindow.Batch::baseOffset)
        .findFirst()
        .orElse(-1);
  }

  /** Returns the batches of the producer's row, or else of its entry. */
  ProducerWindow getWindow(long producerId, long endOffset) {
    int row = findRow(producerId);
    long[] rowWords = row == NO_ROW ? findExpiredRow(producerId) : copyRow(row);
    return rowWords == null ? ProducerWindow.EMPTY : readWindow(rowWords, endOffset);
  }

  /** Returns whether the producer has neither a row nor an entry, and can have had one. */
  boolean mayHaveDropped(long producerId) {
    return findRow(producerId) == NO_ROW
        && (producerId <= highestExpiredId
            || (expired != null && expired.mayHaveDropped(producerId)))
        && findExpiredRow(producerId) == null;
  }

  /** Returns an offset above the batches of all producers whose state has been dropped. */
  long getDroppedEndOffset(long endOffset) {
    if (expired != null) {
      return Math.min(expired.droppedEndOffset(), endOffset);
    }
    return highestExpiredId > RecordBatches.NO_PRODUCER_ID ? endOffset : 0;
  }

  /** Returns whether the producer has an entry and no row. */
  boolean isExpired(long producerId) {
    return getExpiredCount() > 0
        && findRow(producerId) == NO_ROW
        && findExpiredRow(producerId) != null;
  }

  /** Adds a row for a producer without one, unless the table is full. */
  void restoreProducer(long producerId, ProducerWindow window, long nowMillis) {
    if (rowCount >= MAX_ROWS) {
      return;
    }
    int row = appendRow(producerId);
    // Every epoch exceeds -1, so a row without batches accepts only sequence 0.
    words[row * ROW_WORDS + SEQUENCE_WORD] = -1;
    words[row * ROW_WORDS + TIME_WORD] = nowMillis;
    minTimeMillis = Math.min(minTimeMillis, nowMillis);
    for (ProducerWindow.Batch batch : window.batches().reversed()) {
      recordBatch(
          row,
          (short) batch.epoch(),
          batch.baseSequence(),
          batch.recordCount(),
          batch.baseOffset(),
          nowMillis);
    }
  }

  /** Sets the next sequence of a producer without batches, unless the table is full. */
  void resumeProducer(long producerId, short epoch, int nextSequence, long nowMillis) {
    if (findRow(producerId) == NO_ROW) {
      restoreProducer(producerId, ProducerWindow.EMPTY, nowMillis);
    }
    int row = findRow(producerId);
    if (row != NO_ROW) {
      unshareWords();
      words[row * ROW_WORDS + SEQUENCE_WORD] =
          ((long) epoch << 32) | addSequences(nextSequence, -1);
    }
  }

  /** Adds a row for a new producer. Returns NO_ROW if the table is full of recent producers. */
  int addProducer(long producerId, long nowMillis) {
    if (expired == null && rowCount >= MAX_ROWS) {
      expireProducers(nowMillis - EARLY_EXPIRY_MILLIS);
    } else if (expired == null && rowCount % EXPIRY_STEP_ROWS == 0) {
      expireProducers(Math.max(nowMillis - EXPIRY_MILLIS, findEarlyCutoffMillis(nowMillis)));
    }
    return rowCount >= MAX_ROWS ? NO_ROW : appendRow(producerId);
  }

  void recordBatch(
      int row, short epoch, int baseSequence, int recordCount, long baseOffset, long nowMillis) {
    unshareWords();
    int start = row * ROW_WORDS;
    int firstBatch = start + FIRST_BATCH_WORD;
    if (epoch == getEpoch(row)) {
      System.arraycopy(words, firstBatch, words, firstBatch + 1, ROW_WORDS - FIRST_BATCH_WORD - 1);
    } else {
      Arrays.fill(words, firstBatch, start + ROW_WORDS, 0);
    }
    words[start + SEQUENCE_WORD] =
        ((long) epoch << 32) | addSequences(baseSequence, recordCount - 1);
    words[start + TIME_WORD] = nowMillis;
    minTimeMillis = Math.min(minTimeMillis, nowMillis);
    words[firstBatch] = (baseOffset << COUNT_BITS) | recordCount;
  }

  /** Fixes the current rows in constant time. The supplier can run on any thread. */
  Supplier<ProducerRows> captureRows() {
    shared = true;
    long[] capturedWords = words;
    int capturedRowCount = rowCount;
    long capturedExpiredId = highestExpiredId;
    ExpiredProducers capturedExpired = expired;
    return () ->
        ProducerRows.packRows(capturedWords, capturedRowCount, capturedExpiredId)
            .withExpired(capturedExpired);
  }

  ProducerRows getAllRows() {
    return ProducerRows.packRows(words, rowCount, highestExpiredId).withExpired(expired);
  }

  /**
   * Returns the rows of the producers that have appended at or after {@code offset}, or the whole
   * table if one of them has expired.
   */
  ProducerRows getRowsSince(long offset, long endOffset) {
    if (expired != null && expired.hasBatchSince(offset, endOffset)) {
      return getAllRows();
    }
    LongArrayList changed = new LongArrayList();
    for (int start = 0; start < rowCount * ROW_WORDS; start += ROW_WORDS) {
      if (getBaseOffset(words[start + FIRST_BATCH_WORD], endOffset) >= offset) {
        changed.addElements(changed.size(), words, start, ROW_WORDS);
      }
    }
    return ProducerRows.packRows(changed.elements(), changed.size() / ROW_WORDS, highestExpiredId);
  }

  /** Adds or replaces the producers in {@code rows}. A whole table replaces this one. */
  void mergeRows(ProducerRows rows) {
    if (rows.expired() != null) {
      expired = rows.expired();
      rowCount = 0;
      rebuildIndex();
    }
    unshareWords();
    long[] newWords = rows.unpackRows();
    for (int start = 0; start < newWords.length; start += ROW_WORDS) {
      int row = findRow(newWords[start]);
      if (row == NO_ROW) {
        row = appendRow(newWords[start]);
      }
      System.arraycopy(newWords, start, words, row * ROW_WORDS, ROW_WORDS);
      minTimeMillis = Math.min(minTimeMillis, newWords[start + TIME_WORD]);
    }
    highestExpiredId = Math.max(highestExpiredId, rows.highestExpiredId());
  }

  /** Sequences wrap from 2^31 - 1 to 0. */
  private static int addSequences(int sequence, int increment) {
    return (sequence + increment) & Integer.MAX_VALUE;
  }

  private static ProducerWindow readWindow(long[] row, long endOffset) {
    List<ProducerWindow.Batch> batches = new ArrayList<>();
    int epoch = (short) (row[SEQUENCE_WORD] >> 32);
    int sequence = addSequences((int) row[SEQUENCE_WORD], 1);
    for (int word = FIRST_BATCH_WORD; word < ROW_WORDS && row[word] != 0; word++) {
      int count = (int) (row[word] & RecordBatches.MAX_RECORD_COUNT);
      sequence = addSequences(sequence, -count);
      batches.add(
          new ProducerWindow.Batch(epoch, sequence, count, getBaseOffset(row[word], endOffset)));
    }
    return new ProducerWindow(batches);
  }

  private long[] copyRow(int row) {
    return Arrays.copyOfRange(words, row * ROW_WORDS, (row + 1) * ROW_WORDS);
  }

  private long @Nullable [] findExpiredRow(long producerId) {
    return expired == null ? null : expired.findRow(producerId);
  }

  static long getBaseOffset(long batch, long endOffset) {
    return expandOffset(batch >>> COUNT_BITS, endOffset);
  }

  /** Returns the highest value up to {@code maxOffset} that a row stores like {@code offset}. */
  static long expandOffset(long offset, long maxOffset) {
    return maxOffset - ((maxOffset - offset) & OFFSET_MASK);
  }

  short getEpoch(int row) {
    return (short) (words[row * ROW_WORDS + SEQUENCE_WORD] >> 32);
  }

  private int getLastSequence(int row) {
    return (int) words[row * ROW_WORDS + SEQUENCE_WORD];
  }

  private int findSlot(long producerId) {
    int mask = slots.length - 1;
    int slot = (int) HashCommon.murmurHash3(producerId) & mask;
    while (slots[slot] != 0 && words[(slots[slot] - 1) * ROW_WORDS] != producerId) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private int appendRow(long producerId) {
    int start = rowCount * ROW_WORDS;
    if (start == words.length) {
      resizeWords();
    }
    unshareWords();
    Arrays.fill(words, start, start + ROW_WORDS, 0);
    words[start] = producerId;
    rowCount++;
    if (2 * rowCount > slots.length) {
      rebuildIndex();
    } else {
      slots[findSlot(producerId)] = rowCount;
    }
    return rowCount - 1;
  }

  /** Returns the time before which idle producers must expire to get back to the target size. */
  private long findEarlyCutoffMillis(long nowMillis) {
    int excessRowCount = rowCount - TARGET_ROWS;
    if (excessRowCount <= 0) {
      return Long.MIN_VALUE;
    }
    long latestCutoffMillis = nowMillis - EARLY_EXPIRY_MILLIS;
    long[] idleTimes =
        IntStream.range(0, rowCount)
            .mapToLong(row -> words[row * ROW_WORDS + TIME_WORD])
            .filter(millis -> millis < latestCutoffMillis)
            .sorted()
            .toArray();
    return idleTimes.length <= excessRowCount
        ? latestCutoffMillis
        : idleTimes[excessRowCount - 1] + 1;
  }

  /** Removes the rows of the producers whose last append was before {@code cutoffMillis}. */
  void expireProducers(long cutoffMillis) {
    if (minTimeMillis >= cutoffMillis) {
      return;
    }
    List<long[]> expiredRows = new ArrayList<>();
    int keptCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (words[row * ROW_WORDS + TIME_WORD] < cutoffMillis) {
        expiredRows.add(copyRow(row));
        continue;
      }
      if (keptCount != row) {
        unshareWords();
        System.arraycopy(words, row * ROW_WORDS, words, keptCount * ROW_WORDS, ROW_WORDS);
      }
      keptCount++;
    }
    if (expired == null) {
      expiredRows.forEach(row -> highestExpiredId = Math.max(highestExpiredId, row[0]));
    } else {
      expired = expired.addRows(expiredRows);
    }
    if (keptCount != rowCount) {
      rowCount = keptCount;
      if (words.length > getTargetWordCount()) {
        resizeWords();
      }
      rebuildIndex();
    }
    minTimeMillis = findMinTimeMillis();
  }

  private long findMinTimeMillis() {
    long minMillis = Long.MAX_VALUE;
    for (int row = 0; row < rowCount; row++) {
      minMillis = Math.min(minMillis, words[row * ROW_WORDS + TIME_WORD]);
    }
    return minMillis;
  }

  /** The spare capacity is small, because a node's memory budget counts only rows. */
  private int getTargetWordCount() {
    return (rowCount + rowCount / 8 + 2) * ROW_WORDS;
  }

  private void resizeWords() {
    words = Arrays.copyOf(words, getTargetWordCount());
    shared = false;
  }

  private void rebuildIndex() {
    slots = new int[HashCommon.nextPowerOfTwo(2 * rowCount + 2)];
    for (int row = 0; row < rowCount; row++) {
      slots[findSlot(words[row * ROW_WORDS])] = row + 1;
    }
  }

  private void unshareWords() {
    if (shared) {
      words = words.clone();
      shared = false;
    }
  }
}
