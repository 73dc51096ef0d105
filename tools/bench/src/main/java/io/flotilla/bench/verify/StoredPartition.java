package io.flotilla.bench.verify;

import io.flotilla.bench.history.Payload;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A summary of one partition's log, 12 bytes per record, and the checks of the log alone. */
final class StoredPartition {
  /** The append ID of an offset whose record is absent, corrupt or from another run. */
  static final long NO_APPEND = 0;

  /** Only a recovery skips this many offsets. */
  private static final long MIN_RECOVERY_GAP_LENGTH = 1L << 31;

  final String name;
  final long startOffset;
  final long endOffset;
  private final Map<Long, ProcessLedger> ledgersByProcessId;
  private final Findings findings;
  private final LongArrayList appendIds = new LongArrayList();
  private final IntArrayList checksums = new IntArrayList();

  /**
   * The index in those lists of the start offset, and of each offset at which a recovery resumed.
   */
  private final NavigableMap<Long, Integer> indexesByFirstOffset = new TreeMap<>();

  private Long2LongOpenHashMap lastSequencesByClient = new Long2LongOpenHashMap();
  private @Nullable Long2LongOpenHashMap offsetsByAppendId;
  private long nextOffset;

  StoredPartition(
      StoredLog.Range range, Map<Long, ProcessLedger> ledgersByProcessId, Findings findings) {
    name = range.partition().topic() + ":" + range.partition().partition();
    startOffset = range.startOffset();
    endOffset = range.endOffset();
    nextOffset = startOffset;
    this.ledgersByProcessId = ledgersByProcessId;
    this.findings = findings;
    indexesByFirstOffset.put(startOffset, 0);
  }

  /** Combines a process with one of its sequence or client numbers into a non-zero ID. */
  static long createId(int processIndex, long number) {
    return (processIndex + 1L) << 32 | number;
  }

  static int getProcessIndex(long appendId) {
    return (int) (appendId >>> 32) - 1;
  }

  /** Returns -1 if {@code offset} is outside the log, or if a recovery has skipped it. */
  int findIndex(long offset) {
    Map.Entry<Long, Integer> run = indexesByFirstOffset.floorEntry(offset);
    if (run == null) {
      return -1;
    }
    Map.Entry<Long, Integer> nextRun = indexesByFirstOffset.higherEntry(offset);
    long index = run.getValue() + offset - run.getKey();
    return index < (nextRun == null ? appendIds.size() : nextRun.getValue()) ? (int) index : -1;
  }

  /** Returns the number of offsets that have an index. */
  int getOffsetCount() {
    return appendIds.size();
  }

  long getOffset(int index) {
    long offset = startOffset + index;
    for (Map.Entry<Long, Integer> run : indexesByFirstOffset.entrySet()) {
      if (run.getValue() <= index) {
        offset = run.getKey() + index - run.getValue();
      }
    }
    return offset;
  }

  boolean containsOffset(long offset) {
    return findIndex(offset) >= 0;
  }

  /** Returns the offset at which a reader continues from {@code offset}. */
  long skipRecoveryGap(long offset) {
    Long resumeOffset = indexesByFirstOffset.higherKey(offset);
    return offset < startOffset || resumeOffset == null || containsOffset(offset)
        ? offset
        : resumeOffset;
  }

  long getAppendId(long offset) {
    int index = findIndex(offset);
    return index < 0 ? NO_APPEND : appendIds.getLong(index);
  }

  int getChecksum(long offset) {
    return checksums.getInt(findIndex(offset));
  }

  /** Returns -1 if the append is not stored here. The index is built only after a violation. */
  long findOffset(long appendId) {
    if (offsetsByAppendId == null) {
      offsetsByAppendId = new Long2LongOpenHashMap();
      for (long offset = skipRecoveryGap(startOffset);
          offset < endOffset;
          offset = skipRecoveryGap(offset + 1)) {
        offsetsByAppendId.put(getAppendId(offset), offset);
      }
    }
    return offsetsByAppendId.getOrDefault(appendId, -1);
  }

  String describeOffset(long offset) {
    return "%s offset %d".formatted(name, offset);
  }

  void addRecord(long offset, ByteBuffer value) {
    checkNextOffset(offset);
    nextOffset = offset + 1;
    extendLists(nextOffset);
    if (!containsOffset(offset)) {
      return;
    }
    findings.storedRecordCount.increment();
    checksums.set(findIndex(offset), Payload.computeChecksum(value));
    ProcessLedger ledger = ledgersByProcessId.get(Payload.getProcessId(value));
    if (ledger == null) {
      findings.foreignRecordCount.increment();
    } else if (Payload.isIntact(value)) {
      addAppend(
          ledger, offset, Payload.getClient(value), Math.toIntExact(Payload.getSequence(value)));
    } else {
      findings.addViolation(
          Violation.CORRUPT_RECORD, () -> describeOffset(offset) + " does not match its checksum");
    }
  }

  void finishRecords() {
    checkNextOffset(endOffset);
    extendLists(endOffset);
    lastSequencesByClient = new Long2LongOpenHashMap();
  }

  private void addAppend(ProcessLedger ledger, long offset, int client, int sequence) {
    appendIds.set(findIndex(offset), createId(ledger.index, sequence));
    ledger.checkStoredRecord(sequence, () -> describeOffset(offset));
    long previousSequence = lastSequencesByClient.put(createId(ledger.index, client), sequence);
    if (sequence < previousSequence) {
      findings.addViolation(
          Violation.PRODUCER_ORDER,
          () ->
              "%s holds %s, after append %d of the same client %d"
                  .formatted(
                      describeOffset(offset),
                      ledger.describeAppend(sequence),
                      previousSequence,
                      client));
    }
  }

  private void extendLists(long limitOffset) {
    Map.Entry<Long, Integer> run = indexesByFirstOffset.lastEntry();
    long size = run.getValue() + Math.min(limitOffset, endOffset) - run.getKey();
    while (appendIds.size() < size) {
      appendIds.add(NO_APPEND);
      checksums.add(0);
    }
  }

  private void checkNextOffset(long offset) {
    // A topic with the name of a deleted one begins with a gap.
    if (offset - nextOffset >= MIN_RECOVERY_GAP_LENGTH
        || (appendIds.isEmpty() && offset > nextOffset)) {
      indexesByFirstOffset.put(offset, appendIds.size());
    } else if (offset != nextOffset) {
      findings.addViolation(
          Violation.NON_DENSE_OFFSETS,
          () -> "%s continues at offset %d instead of %d".formatted(name, offset, nextOffset));
    }
  }
}
