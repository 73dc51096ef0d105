package io.flotilla.kafka.api;

import java.time.Duration;

/**
 * Bounds on the work that a request can cause.
 *
 * @param maxControlRequestBytes for every API but Produce; parsing multiplies a request's size
 * @param maxFetchBytes the most batch bytes in one Fetch response, apart from its first batch. A
 *     reader that is behind and has a long round trip gets a multiple of it
 * @param maxSessionPartitionCount the partitions of all fetch sessions together
 * @param sequenceGapTimeout how long a sequence gap is reported as a retriable error
 */
public record ApiLimits(
    int maxControlRequestBytes,
    int maxDecompressedBatchBytes,
    int maxFetchBytes,
    int maxSessionPartitionCount,
    Duration sequenceGapTimeout) {
  private static final int MIB = 1 << 20;

  /** Leaves room for partition headers within 1 MiB, above which Netty does not pool a buffer. */
  private static final int DEFAULT_FETCH_BYTES = 896 << 10;

  /** Returns the most array elements, at all levels together, of a request other than Produce. */
  int getMaxElementCount() {
    return Math.min(maxControlRequestBytes / 10, 250_000);
  }

  public static ApiLimits createDefault(long maxHeapBytes) {
    return new ApiLimits(
        /* maxControlRequestBytes= */ Math.clamp(maxHeapBytes / 256, MIB, 8 * MIB),
        /* maxDecompressedBatchBytes= */ 64 * MIB,
        /* maxFetchBytes= */ DEFAULT_FETCH_BYTES,
        /* maxSessionPartitionCount= */ Math.clamp(maxHeapBytes / 4096, 32_768, 4_194_304),
        /* sequenceGapTimeout= */ Duration.ofSeconds(5));
  }
}
