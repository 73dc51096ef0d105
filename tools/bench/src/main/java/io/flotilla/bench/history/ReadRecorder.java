package io.flotilla.bench.history;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Condenses what one reader receives into history events. Used by one thread at a time. */
public final class ReadRecorder {
  private static final int MAX_RUN_RECORDS = 256;

  private static final class Run {
    long startOffset;
    int recordCount;
    long digest;
  }

  private final int reader;
  private final Consumer<HistoryEvent> history;
  private final Int2ObjectOpenHashMap<Run> runs = new Int2ObjectOpenHashMap<>();

  public ReadRecorder(int reader, Consumer<HistoryEvent> history) {
    this.reader = reader;
    this.history = history;
  }

  /** Must precede the first record of {@code partition}. */
  public void recordSeek(int partition, long offset) {
    Run previous = runs.put(partition, new Run());
    if (previous != null) {
      endRun(partition, previous);
    }
    history.accept(new HistoryEvent.Seek(partition, reader, offset));
  }

  public void recordValue(int partition, long offset, ByteBuffer value) {
    Run run = runs.get(partition);
    if (offset != run.startOffset + run.recordCount || run.recordCount == MAX_RUN_RECORDS) {
      endRun(partition, run);
      run.startOffset = offset;
    }
    run.recordCount++;
    run.digest = Payload.extendDigest(run.digest, Payload.computeChecksum(value));
  }

  public void recordFailure(String reason) {
    history.accept(
        new HistoryEvent.ReaderFailure(runs.keySet().intStream().min().orElse(0), reader, reason));
  }

  public void flush() {
    runs.forEach(this::endRun);
  }

  private void endRun(int partition, Run run) {
    if (run.recordCount > 0) {
      history.accept(
          new HistoryEvent.Read(partition, reader, run.startOffset, run.recordCount, run.digest));
    }
    run.recordCount = 0;
    run.digest = 0;
  }
}
