package io.flotilla.bench.history;

/** An observation of one process. Times are on its monotonic clock, in microseconds. */
public sealed interface HistoryEvent {
  int partition();

  /** The order of the constants is part of the file format. */
  enum Outcome {
    ACKNOWLEDGED,
    REFUSED,
    UNKNOWN
  }

  /** {@code sequence} is unique in the process. {@code offset} is 0 unless acknowledged. */
  record Append(
      int partition,
      Outcome outcome,
      long sequence,
      long scheduledMicros,
      long sentMicros,
      long completedMicros,
      long offset)
      implements HistoryEvent {}

  /** A linearizable read of the end offset. */
  record Probe(int partition, long startMicros, long endMicros, long endOffset)
      implements HistoryEvent {}

  /** The reader asked for the records from {@code offset} on. */
  record Seek(int partition, int reader, long offset) implements HistoryEvent {}

  /** The reader received {@code recordCount} records with consecutive offsets. */
  record Read(int partition, int reader, long startOffset, int recordCount, long digest)
      implements HistoryEvent {}

  /** The reader stopped with an error. {@code partition} is one of those that it read. */
  record ReaderFailure(int partition, int reader, String reason) implements HistoryEvent {}
}
