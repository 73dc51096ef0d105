package io.flotilla.storage.segment;

import io.flotilla.common.runtime.OpenFileLimits;
import java.util.random.RandomGenerator;

/**
 * Limits of a {@link SegmentStore}. None affects the bytes of a segment, so nodes can differ.
 *
 * @param pageBytes the allocation unit of buffers
 * @param bufferBytes direct memory for unwritten bytes and recent tails together
 * @param maxUnwrittenBytes the part of {@code bufferBytes} above which the store is overloaded
 * @param flushBytes the unwritten bytes of one segment that start a write
 * @param writebackBytes the unsynced bytes of one file that start an fsync without a request, which
 *     bounds what a device with a write cache has to flush at once
 * @param syncPauseRatio the pause after a paced fsync, as a multiple of its duration
 * @param indexCacheBytes memory for the block indexes of closed segments
 * @param maxOpenFiles the files that stay open for writing
 * @param maxPendingReads the reads that can wait for the disk
 */
public record SegmentStoreOptions(
    int pageBytes,
    long bufferBytes,
    long maxUnwrittenBytes,
    int flushBytes,
    long writebackBytes,
    double syncPauseRatio,
    long indexCacheBytes,
    int maxOpenFiles,
    int maxPendingReads) {
  public static SegmentStoreOptions createDefault(long maxHeapBytes) {
    return createDefault(maxHeapBytes, new OpenFileLimits(Long.MAX_VALUE));
  }

  public static SegmentStoreOptions createDefault(long maxHeapBytes, OpenFileLimits openFiles) {
    long bufferBytes = Math.clamp(maxHeapBytes / 8, 8L << 20, 512L << 20);
    return new SegmentStoreOptions(
        4096,
        bufferBytes,
        bufferBytes / 4 * 3,
        256 << 10,
        8 << 20,
        1.0,
        bufferBytes / 8,
        openFiles.getSegmentFileCount(),
        8192);
  }

  /** Returns limits that a simulation reaches with a few kilobytes of data. */
  public static SegmentStoreOptions createSmall(RandomGenerator random) {
    long bufferBytes = 8192L << random.nextInt(5);
    return new SegmentStoreOptions(
        32 << random.nextInt(5),
        bufferBytes,
        bufferBytes / 4 * 3,
        256 << random.nextInt(5),
        1024L << random.nextInt(5),
        random.nextDouble(1.0),
        256L << random.nextInt(5),
        1 + random.nextInt(8),
        256);
  }
}
