package io.flotilla.bench.verify;

import io.flotilla.bench.history.HistoryEvent;
import io.flotilla.bench.history.Payload;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** Checks the events of one partition against its stored log. */
final class PartitionChecker {
  private final StoredPartition stored;
  private final Findings findings;
  private final RealTimeChecker realTimeChecker;
  private final BitSet acknowledgedIndexes = new BitSet();
  private final LongOpenHashSet acknowledgedOffsetsOutsideLog = new LongOpenHashSet();
  private final Long2LongOpenHashMap nextOffsetsByReader = new Long2LongOpenHashMap();

  PartitionChecker(StoredPartition stored, List<ProcessLedger> ledgers, Findings findings) {
    this.stored = stored;
    this.findings = findings;
    this.realTimeChecker = new RealTimeChecker(stored, ledgers, findings);
  }

  void checkEvent(ProcessLedger ledger, HistoryEvent event) {
    switch (event) {
      case HistoryEvent.Append append -> {
        if (append.outcome() == HistoryEvent.Outcome.ACKNOWLEDGED) {
          checkAcknowledgment(ledger, append);
        }
      }
      case HistoryEvent.Probe probe -> realTimeChecker.addProbe(ledger, probe);
      case HistoryEvent.Seek seek ->
          nextOffsetsByReader.put(
              StoredPartition.createId(ledger.index, seek.reader()), seek.offset());
      case HistoryEvent.Read read -> checkRead(ledger, read);
      case HistoryEvent.ReaderFailure failure ->
          findings.addViolation(
              Violation.READER_FAILED,
              () ->
                  "reader %d of %s: %s"
                      .formatted(failure.reader(), ledger.file.getFileName(), failure.reason()));
    }
  }

  void finishEvents() {
    realTimeChecker.checkOrder();
  }

  private void checkAcknowledgment(ProcessLedger ledger, HistoryEvent.Append append) {
    long offset = append.offset();
    Supplier<String> subject =
        () ->
            "%s was acknowledged at %s"
                .formatted(ledger.describeAppend(append.sequence()), stored.describeOffset(offset));
    if (!markAcknowledged(offset)) {
      findings.addViolation(
          Violation.OFFSET_ACKNOWLEDGED_TWICE, () -> subject.get() + ", and so was another append");
    }
    long appendId = StoredPartition.createId(ledger.index, append.sequence());
    if (stored.getAppendId(offset) == appendId) {
      realTimeChecker.addAcknowledgment(append);
      return;
    }
    long storedOffset = stored.findOffset(appendId);
    if (storedOffset >= 0) {
      findings.addViolation(
          Violation.WRONG_OFFSET, () -> subject.get() + " but is stored at offset " + storedOffset);
    } else {
      findings.addViolation(
          Violation.LOST_APPEND,
          () ->
              "%s but is not in the log [%d, %d)"
                  .formatted(subject.get(), stored.startOffset, stored.endOffset));
    }
  }

  /** Returns false if {@code offset} was already marked. */
  private boolean markAcknowledged(long offset) {
    if (!stored.containsOffset(offset)) {
      return acknowledgedOffsetsOutsideLog.add(offset);
    }
    int index = stored.findIndex(offset);
    boolean marked = acknowledgedIndexes.get(index);
    acknowledgedIndexes.set(index);
    return !marked;
  }

  private void checkRead(ProcessLedger ledger, HistoryEvent.Read read) {
    findings.readRecordCount.add(read.recordCount());
    long endOffset = read.startOffset() + read.recordCount();
    long expectedOffset =
        nextOffsetsByReader.put(StoredPartition.createId(ledger.index, read.reader()), endOffset);
    Supplier<String> subject =
        () ->
            "reader %d of %s received %s offsets [%d, %d)"
                .formatted(
                    read.reader(),
                    ledger.file.getFileName(),
                    stored.name,
                    read.startOffset(),
                    endOffset);
    if (read.startOffset() != stored.skipRecoveryGap(expectedOffset)) {
      findings.addViolation(
          read.startOffset() > expectedOffset ? Violation.READ_SKIPPED : Violation.READ_REPEATED,
          () -> subject.get() + " but expected offset " + expectedOffset);
    }
    if (!stored.containsOffset(read.startOffset())
        || !stored.containsOffset(endOffset - 1)
        || computeDigest(read.startOffset(), endOffset) != read.digest()) {
      findings.addViolation(
          Violation.READ_MISMATCH, () -> subject.get() + ", which differ from the stored records");
    }
  }

  private long computeDigest(long startOffset, long endOffset) {
    long digest = 0;
    for (long offset = startOffset; offset < endOffset; offset++) {
      digest = Payload.extendDigest(digest, stored.getChecksum(offset));
    }
    return digest;
  }
}
