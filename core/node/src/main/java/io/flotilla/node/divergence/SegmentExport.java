package io.flotilla.node.divergence;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.node.divergence.ExportFiles.LogFile;
import io.flotilla.storage.segment.SegmentRange;
import io.flotilla.storage.segment.SegmentStore;
import java.util.List;

/**
 * Copies the batches of one stored segment to {@code logFile}, and then runs {@code callback}. With
 * {@code keepsSegment} no space is freed afterwards, so the copy does not use the reserve.
 */
record SegmentExport(
    Scheduler scheduler,
    SegmentStore store,
    DiskSpaceMonitor diskMonitor,
    ExportFiles files,
    IoExecutor executor,
    LogFile logFile,
    boolean keepsSegment,
    Runnable callback) {
  /** Bounds the dirty pages of one fsync, which those of the WAL have to wait for. */
  private static final int CHUNK_BYTES = 1 << 20;

  private static final long FULL_DISK_RETRY_NANOS = SECONDS.toNanos(1);

  void start() {
    executor.submit(
        () -> files.prepareLogFile(logFile), exists -> copyChunk(exists ? logFile.sizeBytes() : 0));
  }

  private void copyChunk(long position) {
    int lengthBytes = (int) Math.min(CHUNK_BYTES, logFile.sizeBytes() - position);
    if (lengthBytes == 0) {
      callback.run();
    } else if (keepsSegment ? diskMonitor.isDiskFull() : diskMonitor.isReserveExhausted()) {
      scheduler.schedule(FULL_DISK_RETRY_NANOS, () -> copyChunk(position));
    } else {
      store.readRanges(
          List.of(new SegmentRange(logFile.segmentId(), position, lengthBytes)),
          chunks -> writeChunk(position, chunks.getFirst()));
    }
  }

  /** {@code bytes} is empty if the disk has lost the segment since the export began. */
  private void writeChunk(long position, byte[] bytes) {
    executor.submit(
        () -> {
          files.writeChunk(logFile, position, bytes);
          return bytes.length == 0 ? logFile.sizeBytes() : position + bytes.length;
        },
        this::copyChunk);
  }
}
