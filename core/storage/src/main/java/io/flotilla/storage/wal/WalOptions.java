package io.flotilla.storage.wal;

import static io.flotilla.common.runtime.DiskFile.BLOCK_BYTES;

import java.util.concurrent.TimeUnit;

/**
 * Sizes and intervals of a {@link Wal}. File and buffer sizes are multiples of 4096.
 *
 * @param minFileBytes the size of new files while little is retained; an idle node has three
 * @param maxFileBytes the size up to which new files grow with the retained bytes
 * @param maxSpareBytes the most bytes of released files that are kept for reuse
 * @param maxBatchBytes the most bytes per fsync, unless a single record is larger
 * @param bufferBytes the size of one read or write system call
 */
public record WalOptions(
    int minFileBytes,
    int maxFileBytes,
    long maxSpareBytes,
    int maxBatchBytes,
    int bufferBytes,
    long markerSyncIntervalNanos) {
  public WalOptions {
    checkBlockMultiple("minFileBytes", minFileBytes);
    checkBlockMultiple("maxFileBytes", maxFileBytes);
    checkBlockMultiple("bufferBytes", bufferBytes);
    if (minFileBytes > maxFileBytes) {
      throw new IllegalArgumentException(
          "minFileBytes=%d exceeds maxFileBytes=%d".formatted(minFileBytes, maxFileBytes));
    }
  }

  public static WalOptions createDefault() {
    return new WalOptions(
        1 << 20, 32 << 20, 1L << 30, 4 << 20, 512 << 10, TimeUnit.SECONDS.toNanos(1));
  }

  /** Returns options with which a few records roll and recycle files, for simulations. */
  public static WalOptions createSmall() {
    return new WalOptions(
        16 << 10, 64 << 10, 128 << 10, 16 << 10, 8 << 10, TimeUnit.MILLISECONDS.toNanos(200));
  }

  private static void checkBlockMultiple(String name, int value) {
    if (value <= 0 || value % BLOCK_BYTES != 0) {
      throw new IllegalArgumentException(
          "%s=%d is not a positive multiple of %d".formatted(name, value, BLOCK_BYTES));
    }
  }
}
