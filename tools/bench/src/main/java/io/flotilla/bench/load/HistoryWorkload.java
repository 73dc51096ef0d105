package io.flotilla.bench.load;

import io.flotilla.bench.history.ReadRecorder;
import io.flotilla.client.ClientException;
import io.flotilla.client.Partition;
import io.flotilla.client.ReadRange;
import io.flotilla.client.Reader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Scans all partitions from their start, again and again, in paced chunks. */
final class HistoryWorkload implements Runnable {
  /** With the default record sizes, a chunk takes 0.2 s at the reader's rate. */
  private static final int CHUNK_RECORDS_PER_MEGABYTE_PER_SECOND = 400;

  private static final int UNPACED_CHUNK_RECORD_COUNT = 200_000;

  private static final long PASS_PAUSE_MICROS = 1_000_000;
  private static final long UNPACED_PASS_PAUSE_MICROS = 10_000;

  private final RunContext context;
  private final ReadRecorder recorder;
  private final int megabytesPerSecond;
  private final long maxChunkRecordCount;
  private final int firstPartitionIndex;
  private final Map<Partition, Integer> chunkPartitionIndexes = new HashMap<>();
  private final List<ReadRange> chunk = new ArrayList<>();
  private long chunkRecordCount;
  private long chunkBytes;

  HistoryWorkload(RunContext context, int historyReaderIndex) {
    this.context = context;
    this.recorder =
        new ReadRecorder(
            context.options.tailReaderCount + historyReaderIndex, context.history::addEvent);
    megabytesPerSecond = context.options.historyMegabytesPerSecond;
    maxChunkRecordCount =
        megabytesPerSecond == 0
            ? UNPACED_CHUNK_RECORD_COUNT
            : (long) CHUNK_RECORDS_PER_MEGABYTE_PER_SECOND * megabytesPerSecond;
    // Readers that started together would read each other's pages from the cache.
    firstPartitionIndex =
        historyReaderIndex * context.partitions.size() / context.options.historyReaderCount;
  }

  @Override
  public void run() {
    long pauseMicros = megabytesPerSecond == 0 ? UNPACED_PASS_PAUSE_MICROS : PASS_PAUSE_MICROS;
    while (context.timeline.sleepUntil(context.timeline.getNowMicros() + pauseMicros)) {
      try {
        scanPartitions();
      } catch (ClientException exception) {
        context.recordReadError(exception);
      }
    }
  }

  private void scanPartitions() {
    long[] startOffsets =
        ClientException.awaitResult(context.client.fetchStartOffsets(context.partitions));
    long[] endOffsets =
        ClientException.awaitResult(context.client.fetchEndOffsets(context.partitions));
    for (int step = 0; step < startOffsets.length; step++) {
      int index = (firstPartitionIndex + step) % startOffsets.length;
      for (long offset = startOffsets[index];
          offset < endOffsets[index] && context.timeline.isRunning(); ) {
        long endOffset =
            Math.min(endOffsets[index], offset + maxChunkRecordCount - chunkRecordCount);
        chunk.add(new ReadRange(context.partitions.get(index), offset, endOffset));
        chunkPartitionIndexes.put(context.partitions.get(index), index);
        recorder.recordSeek(index, offset);
        chunkRecordCount += endOffset - offset;
        offset = endOffset;
        if (chunkRecordCount == maxChunkRecordCount) {
          readChunk();
        }
      }
    }
    readChunk();
  }

  private void readChunk() {
    long startMicros = context.timeline.getNowMicros();
    chunkBytes = 0;
    try (Reader reader = context.client.startReader(chunk, this::handleRecord)) {
      ClientException.awaitResult(reader.getCompletion());
    } finally {
      recorder.flush();
      chunk.clear();
      chunkRecordCount = 0;
    }
    if (megabytesPerSecond > 0) {
      context.timeline.sleepUntil(startMicros + chunkBytes / megabytesPerSecond);
    }
  }

  private void handleRecord(Partition partition, long offset, ByteBuffer value) {
    recorder.recordValue(
        Objects.requireNonNull(chunkPartitionIndexes.get(partition)), offset, value);
    context.historyRecordCount.increment();
    if (context.timeline.isMeasuring()) {
      context.historyBytes.add(value.remaining());
    }
    chunkBytes += value.remaining();
  }
}
