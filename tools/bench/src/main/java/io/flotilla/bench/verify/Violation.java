package io.flotilla.bench.verify;

import java.util.Locale;

/**
 * The ways in which a history can contradict the promises. docs/development/benchmarking.md defines
 * them.
 */
public enum Violation {
  EMPTY_HISTORY,
  LOST_APPEND,
  WRONG_OFFSET,
  DUPLICATE_RECORD,
  CORRUPT_RECORD,
  OFFSET_ACKNOWLEDGED_TWICE,
  NON_DENSE_OFFSETS,
  REFUSED_APPEND_STORED,
  UNEXPECTED_RECORD,
  PRODUCER_ORDER,
  REAL_TIME_ORDER,
  READ_MISMATCH,
  READ_SKIPPED,
  READ_REPEATED,
  READER_FAILED,
  STALE_READ,
  FUTURE_READ,
  LATENCY_EXCEEDED;

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
