package io.flotilla.bench.verify;

import io.flotilla.bench.history.Payload;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A summary of one partition's log, 12 bytes per record, and the checks of the log alone. */
final class StoredPartition {
  /** The append ID of an offset whose record is absent, corrupt or from another run. */
  static final long NO_APPEND = 0;

  final String name;
  final long startOffset;
  final long endOffset;
  private final Map<Long, ProcessLedger> ledgersByProcessId;
  private final Findings findings;
  private final long[] appendIds;
  private final int[] checksums;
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
    appendIds = new long[Math.toIntExact(endOffset - startOffset)];
    checksums = new int[appendIds.length];
  }

  /** Combines a process with one of its sequence or client numbers into a non-zero ID. */
  static long createId(int processIndex, long number) {
    return (processIndex + 1L) << 32 | number;
  }

  static int getProcessIndex(long appendId) {
    return (int) (appendId >>> 32) - 1;
  }

  boolean containsOffset(long offset) {
    return offset >= startOffset && offset < endOffset;
  }

  long getAppendId(long offset) {
    return containsOffset(offset) ? appendIds[(int) (offset - startOffset)] : NO_APPEND;
  }

  int getChecksum(long offset) {
    return checksums[(int) (offset - startOffset)];
  }

  /** Returns -1 if the append is not stored here. The index is built only after a violation. */
  long findOffset(long appendId) {
    if (offsetsByAppendId == null) {
      offsetsByAppendId = new Long2LongOpenHashMap();
      for (long offset = startOffset; offset < endOffset; offset++) {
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
    if (!containsOffset(offset)) {
      return;
    }
    findings.storedRecordCount.increment();
    checksums[(int) (offset - startOffset)] = Payload.computeChecksum(value);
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
    lastSequencesByClient = new Long2LongOpenHashMap();
  }

  private void addAppend(ProcessLedger ledger, long offset, int client, int sequence) {
    appendIds[(int) (offset - startOffset)] = createId(ledger.index, sequence);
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

  private void checkNextOffset(long offset) {
    if (offset != nextOffset) {
      findings.addViolation(
          Violation.NON_DENSE_OFFSETS,
          () -> "%s continues at offset %d instead of %d".formatted(name, offset, nextOffset));
    }
  }
}
