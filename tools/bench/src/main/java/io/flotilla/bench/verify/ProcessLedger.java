package io.flotilla.bench.verify;

import io.flotilla.bench.history.HistoryEvent;
import io.flotilla.bench.history.HistoryHeader;
import io.flotilla.bench.history.HistoryReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.Supplier;

/** One bit per append of a process for the checks that span partitions. */
final class ProcessLedger {
  final int index;
  final Path file;
  final HistoryHeader header;
  private final Findings findings;
  private final BitSet recordedSequences = new BitSet();
  private final BitSet refusedSequences = new BitSet();
  private final BitSet storedSequences = new BitSet();
  boolean truncated;
  boolean hasAcknowledgment;
  long acknowledgedCount;
  long refusedCount;
  long unknownCount;
  long maxLatencyMicros;

  ProcessLedger(int index, Path file, Findings findings) throws IOException {
    this.index = index;
    this.file = file;
    this.header = HistoryReader.readHeader(file);
    this.findings = findings;
  }

  /** All appends are recorded, by one thread, before the first stored record. */
  void recordAppend(HistoryEvent.Append append) {
    int sequence = Math.toIntExact(append.sequence());
    recordedSequences.set(sequence);
    switch (append.outcome()) {
      case ACKNOWLEDGED -> {
        acknowledgedCount++;
        maxLatencyMicros =
            Math.max(maxLatencyMicros, append.completedMicros() - append.scheduledMicros());
      }
      case REFUSED -> {
        refusedCount++;
        refusedSequences.set(sequence);
      }
      case UNKNOWN -> unknownCount++;
    }
  }

  synchronized void checkStoredRecord(int sequence, Supplier<String> location) {
    Violation violation = null;
    if (storedSequences.get(sequence)) {
      violation = Violation.DUPLICATE_RECORD;
    } else if (refusedSequences.get(sequence)) {
      violation = Violation.REFUSED_APPEND_STORED;
    } else if (!truncated && !recordedSequences.get(sequence)) {
      violation = Violation.UNEXPECTED_RECORD;
    }
    storedSequences.set(sequence);
    if (violation != null) {
      findings.addViolation(violation, () -> location.get() + " holds " + describeAppend(sequence));
    }
  }

  String describeAppend(long sequence) {
    return "append %d of %s".formatted(sequence, file.getFileName());
  }
}
