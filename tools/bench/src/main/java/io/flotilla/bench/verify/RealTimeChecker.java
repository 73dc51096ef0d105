package io.flotilla.bench.verify;

import io.flotilla.bench.history.HistoryEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Checks that one partition's appends and probes are linearizable, within each process.
 *
 * <p>Offsets fix the order of all operations: a probe with end offset n lies between the appends at
 * n - 1 and n. No operation may then end before one that precedes it in this order has started.
 */
final class RealTimeChecker {
  private record ProcessProbe(int processIndex, HistoryEvent.Probe probe) {}

  /** The operation with the latest start among those of one process that were visited so far. */
  private static final class LatestStart {
    long startMicros = Long.MIN_VALUE;
    long offset;
    boolean probe;
  }

  private final StoredPartition stored;
  private final List<ProcessLedger> ledgers;
  private final Findings findings;
  private final List<ProcessProbe> probes = new ArrayList<>();
  private final BitSet acknowledgedIndexes = new BitSet();
  private final long[] sentMicros;
  private final long[] completedMicros;
  private final LatestStart[] latestStarts;

  RealTimeChecker(StoredPartition stored, List<ProcessLedger> ledgers, Findings findings) {
    this.stored = stored;
    this.ledgers = ledgers;
    this.findings = findings;
    sentMicros = new long[stored.getOffsetCount()];
    completedMicros = new long[sentMicros.length];
    latestStarts = ledgers.stream().map(_ -> new LatestStart()).toArray(LatestStart[]::new);
  }

  /** {@code append} must be stored at its offset. */
  void addAcknowledgment(HistoryEvent.Append append) {
    int index = stored.findIndex(append.offset());
    acknowledgedIndexes.set(index);
    sentMicros[index] = append.sentMicros();
    completedMicros[index] = append.completedMicros();
  }

  void addProbe(ProcessLedger ledger, HistoryEvent.Probe probe) {
    findings.probeCount.increment();
    probes.add(new ProcessProbe(ledger.index, probe));
    if (probe.endOffset() > stored.endOffset) {
      findings.addViolation(
          Violation.FUTURE_READ,
          () ->
              "a probe of %s returned end offset %d, but the log ends at %d"
                  .formatted(stored.name, probe.endOffset(), stored.endOffset));
    }
  }

  void checkOrder() {
    probes.sort(
        Comparator.<ProcessProbe>comparingLong(entry -> entry.probe().endOffset())
            .thenComparingLong(entry -> entry.probe().startMicros()));
    int index = acknowledgedIndexes.nextSetBit(0);
    for (ProcessProbe entry : probes) {
      HistoryEvent.Probe probe = entry.probe();
      index = visitAppends(index, probe.endOffset());
      visitOperation(
          entry.processIndex(),
          probe.startMicros(),
          probe.endMicros(),
          probe.endOffset(),
          /* probe= */ true);
    }
    var _ = visitAppends(index, stored.endOffset);
  }

  /** Visits the appends before {@code endOffset}, and returns the index of the next one or -1. */
  private int visitAppends(int firstIndex, long endOffset) {
    int index = firstIndex;
    for (;
        index >= 0 && stored.getOffset(index) < endOffset;
        index = acknowledgedIndexes.nextSetBit(index + 1)) {
      long offset = stored.getOffset(index);
      visitOperation(
          StoredPartition.getProcessIndex(stored.getAppendId(offset)),
          sentMicros[index],
          completedMicros[index],
          offset,
          /* probe= */ false);
    }
    return index;
  }

  private void visitOperation(
      int processIndex, long startMicros, long endMicros, long offset, boolean probe) {
    LatestStart latest = latestStarts[processIndex];
    if (endMicros < latest.startMicros) {
      Violation violation =
          latest.probe
              ? Violation.STALE_READ
              : probe ? Violation.FUTURE_READ : Violation.REAL_TIME_ORDER;
      findings.addViolation(
          violation,
          () ->
              "%s in %s: %s started %d us after %s had finished"
                  .formatted(
                      stored.name,
                      ledgers.get(processIndex).file.getFileName(),
                      describeOperation(latest.offset, latest.probe),
                      latest.startMicros - endMicros,
                      describeOperation(offset, probe)));
    }
    if (startMicros > latest.startMicros) {
      latest.startMicros = startMicros;
      latest.offset = offset;
      latest.probe = probe;
    }
  }

  private static String describeOperation(long offset, boolean probe) {
    return (probe ? "a probe with end offset " : "the append at offset ") + offset;
  }
}
