package io.flotilla.storage.segment;

import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Buffers appended bytes and decides when they go to the write thread. Owned by the node thread.
 *
 * <p>The WAL makes the bytes durable and reads see the buffers. A segment is written when it has
 * enough for a large write, when memory is short, or for a sync. Bytes also leave the buffers
 * within 10 s, because a backup that copies the segments before the WAL can miss the WAL files.
 */
final class SegmentWriter {
  /** The full-size writes that can be queued before bulk writers wait. */
  private static final int BACKLOG_WRITE_COUNT = 16;

  private static final long MIN_WRITE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(7_750);
  private static final long SWEEP_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * Segments that become dirty together are written in this many steps, so that no burst delays the
   * WAL.
   */
  private static final int SWEEP_STEP_COUNT = 8;

  private final Scheduler scheduler;
  private final SegmentStoreOptions options;
  private final IoExecutor executor;
  private final SegmentFiles files;
  private final FileAppender appender;
  private final LongSupplier clusterId;
  private final PagePool pool;
  private final Supplier<ByteBuffer> pageAllocator;
  private final Consumer<StoredSegment> writeListener;

  /** The segments with unsubmitted bytes. */
  private final List<StoredSegment> dirtySegments = new ArrayList<>();

  private long unsubmittedBytes;
  private boolean sweepScheduled;

  /** The memory of submitted, unfinished writes. */
  private long inFlightBytes;

  /** {@code writeListener} is called after the written length of a live segment has grown. */
  SegmentWriter(
      Scheduler scheduler,
      SegmentStoreOptions options,
      IoExecutor executor,
      SegmentFiles files,
      LongSupplier clusterId,
      Consumer<StoredSegment> writeListener) {
    this.scheduler = scheduler;
    this.options = options;
    this.executor = executor;
    this.files = files;
    this.appender = new FileAppender(files, options);
    this.clusterId = clusterId;
    this.pool = new PagePool(options);
    this.pageAllocator = pool::allocatePage;
    this.writeListener = writeListener;
  }

  boolean isOverloaded() {
    return getDirtyBytes() + inFlightBytes > options.maxUnwrittenBytes();
  }

  boolean hasWriteBacklog() {
    return isOverloaded()
        || inFlightBytes
            > Math.min(
                (long) BACKLOG_WRITE_COUNT * options.flushBytes(), options.maxUnwrittenBytes() / 4);
  }

  int getDirtySegmentCount() {
    return dirtySegments.size();
  }

  long getBufferBytes() {
    return pool.getAllocatedBytes();
  }

  void append(StoredSegment segment, byte[] source, int sourcePosition, int lengthBytes) {
    segment.tail.append(source, sourcePosition, lengthBytes, pageAllocator);
    handleAppend(segment, lengthBytes);
  }

  /** See {@link TailBuffer#appendBorrowed}. */
  void appendBorrowed(StoredSegment segment, ByteBuffer source) {
    segment.tail.appendBorrowed(source, pageAllocator);
    handleAppend(segment, source.remaining());
  }

  private void handleAppend(StoredSegment segment, int lengthBytes) {
    unsubmittedBytes += lengthBytes;
    if (segment.dirtyIndex == StoredSegment.NOT_DIRTY) {
      segment.dirtyIndex = dirtySegments.size();
      dirtySegments.add(segment);
      segment.writeDeadlineNanos =
          scheduler.getNanoTime()
              + MIN_WRITE_DELAY_NANOS
              + segment.fileId % SWEEP_STEP_COUNT * SWEEP_STEP_NANOS;
      scheduleSweep();
    }
    if (segment.getUnsubmittedBytes() >= options.flushBytes()) {
      flush(segment);
    }
    while (getDirtyBytes() > options.maxUnwrittenBytes() / 2) {
      flushLargestSegments();
    }
  }

  /** Submits the unsubmitted bytes of {@code segment}, if it has any. */
  void flush(StoredSegment segment) {
    if (segment.dirtyIndex == StoredSegment.NOT_DIRTY) {
      return;
    }
    TailBuffer.View view = segment.tail.createView(segment.submittedLength);
    markClean(segment);
    long memoryBytes = (long) view.pages().length * options.pageBytes();
    inFlightBytes += memoryBytes;
    long currentClusterId = clusterId.getAsLong();
    executor.submit(
        () -> {
          appender.append(segment, currentClusterId, view);
          return view;
        },
        _ -> {
          inFlightBytes -= memoryBytes;
          segment.writtenLength = view.position() + view.lengthBytes();
          pool.markWritten(segment.tail, segment.writtenLength);
          if (!segment.deleted) {
            writeListener.accept(segment);
          }
        });
  }

  /** Runs {@code task} between two writes, which then see what it has changed in the file. */
  void repairFile(StoredSegment segment, IoExecutor.IoTask<?> task, Runnable callback) {
    executor.submit(
        () -> {
          appender.closeFile(segment);
          return task.run();
        },
        _ -> callback.run());
  }

  /** Runs {@code callback} when all submitted writes have finished. */
  void runAfterWrites(Runnable callback) {
    executor.submit(() -> true, _ -> callback.run());
  }

  /**
   * Writes the buffers of {@code segments}, drops them and the cached pages, and runs {@code
   * callback}.
   */
  void evictBuffers(List<StoredSegment> segments, Runnable callback) {
    segments.forEach(this::flush);
    executor.submit(
        () -> {
          segments.forEach(files::evictCache);
          return segments;
        },
        _ -> {
          segments.forEach(segment -> pool.releasePagesBelow(segment.tail, segment.writtenLength));
          callback.run();
        });
  }

  /** Drops the buffers of deleted segments. {@code callback} runs when their files are closed. */
  void discard(List<StoredSegment> segments, Runnable callback) {
    for (StoredSegment segment : segments) {
      if (segment.dirtyIndex != StoredSegment.NOT_DIRTY) {
        markClean(segment);
      }
    }
    executor.submit(
        () -> {
          for (StoredSegment segment : segments) {
            appender.closeFile(segment);
          }
          return segments;
        },
        _ -> {
          segments.forEach(segment -> pool.releaseAllPages(segment.tail));
          callback.run();
        });
  }

  private void scheduleSweep() {
    if (!sweepScheduled && !dirtySegments.isEmpty()) {
      sweepScheduled = true;
      scheduler.schedule(SWEEP_STEP_NANOS, this::flushOldSegments);
    }
  }

  private void flushOldSegments() {
    long nowNanos = scheduler.getNanoTime();
    dirtySegments.stream()
        .filter(segment -> nowNanos - segment.writeDeadlineNanos >= 0)
        .toList()
        .forEach(this::flush);
    sweepScheduled = false;
    scheduleSweep();
  }

  /** Each dirty segment also occupies the unused part of a page. */
  private long getDirtyBytes() {
    return unsubmittedBytes + (long) dirtySegments.size() * options.pageBytes();
  }

  /** Flushes the segments of at least average size, which free the most memory per system call. */
  private void flushLargestSegments() {
    long averageBytes = unsubmittedBytes / dirtySegments.size();
    // Descending, because a flush moves the last element to the flushed one's index.
    for (int i = dirtySegments.size() - 1; i >= 0; i--) {
      if (dirtySegments.get(i).getUnsubmittedBytes() >= averageBytes) {
        flush(dirtySegments.get(i));
      }
    }
  }

  private void markClean(StoredSegment segment) {
    StoredSegment last = dirtySegments.removeLast();
    if (last.dirtyIndex != segment.dirtyIndex) {
      last.dirtyIndex = segment.dirtyIndex;
      dirtySegments.set(last.dirtyIndex, last);
    }
    segment.dirtyIndex = StoredSegment.NOT_DIRTY;
    unsubmittedBytes -= segment.getUnsubmittedBytes();
    segment.submittedLength = segment.getLength();
  }
}
