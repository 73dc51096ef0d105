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
import java.util.concurrent.atomic.LongAdder;

/** Scans all partitions from their start, again and again, in paced chunks. */
final class HistoryWorkload implements Runnable {
  private static final int CHUNK_RECORD_COUNT = 4_000;

  /** 10 MB/s. */
  private static final int BYTES_PER_MICROSECOND = 10;

  private static final long PASS_PAUSE_MICROS = 1_000_000;

  private final RunContext context;
  private final ReadRecorder recorder;
  private final LongAdder recordCount;
  private final Map<Partition, Integer> chunkPartitionIndexes = new HashMap<>();
  private final List<ReadRange> chunk = new ArrayList<>();
  private long chunkRecordCount;
  private long chunkBytes;

  HistoryWorkload(RunContext context, int readerIndex, LongAdder recordCount) {
    this.context = context;
    this.recorder = new ReadRecorder(readerIndex, context.history::addEvent);
    this.recordCount = recordCount;
  }

  @Override
  public void run() {
    while (context.timeline.sleepUntil(context.timeline.getNowMicros() + PASS_PAUSE_MICROS)) {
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
    for (int index = 0; index < startOffsets.length; index++) {
      for (long offset = startOffsets[index];
          offset < endOffsets[index] && context.timeline.isRunning(); ) {
        long endOffset =
            Math.min(endOffsets[index], offset + CHUNK_RECORD_COUNT - chunkRecordCount);
        chunk.add(new ReadRange(context.partitions.get(index), offset, endOffset));
        chunkPartitionIndexes.put(context.partitions.get(index), index);
        recorder.recordSeek(index, offset);
        chunkRecordCount += endOffset - offset;
        offset = endOffset;
        if (chunkRecordCount == CHUNK_RECORD_COUNT) {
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
    context.timeline.sleepUntil(startMicros + chunkBytes / BYTES_PER_MICROSECOND);
  }

  private void handleRecord(Partition partition, long offset, ByteBuffer value) {
    recorder.recordValue(
        Objects.requireNonNull(chunkPartitionIndexes.get(partition)), offset, value);
    recordCount.increment();
    chunkBytes += value.remaining();
  }
}
