package io.flotilla.kafka.network;

import io.flotilla.common.runtime.OpenFileLimits;
import java.time.Duration;

/**
 * Bounds on what connections can make the server hold.
 *
 * @param maxPendingRequestCount per connection: requests whose response is not yet written
 * @param maxPendingBytes per connection: pending appends and unwritten responses together
 * @param budgetBytes for the whole server, the size of each of three budgets: incomplete requests,
 *     pending appends and unwritten responses
 * @param minAppendWindowBytes the lowest size of each event loop's {@link AppendWindow}
 * @param stallTimeout how long a client may pause within a request or a response while the budget
 *     that it uses is exhausted
 */
public record ConnectionLimits(
    int maxConnectionCount,
    int maxConnectionCountPerAddress,
    int maxRequestBytes,
    int maxPendingRequestCount,
    int maxPendingBytes,
    long budgetBytes,
    long minAppendWindowBytes,
    Duration stallTimeout) {
  private static final int MIB = 1 << 20;

  /**
   * A connection can hold 96 KiB of direct memory outside the budgets. The JVM limits that memory
   * to the size of the heap, and the budgets and the segment buffers can take a quarter of it.
   */
  private static final int HEAP_BYTES_PER_CONNECTION = 150 * 1024;

  public static ConnectionLimits createDefault(long maxHeapBytes) {
    int connectionCount =
        Math.clamp(
            Math.min(
                maxHeapBytes / HEAP_BYTES_PER_CONNECTION,
                OpenFileLimits.PROCESS.getClientConnectionCount()),
            1,
            65_536);
    return new ConnectionLimits(
        connectionCount,
        computeAddressShare(connectionCount),
        /* maxRequestBytes= */ Math.clamp(maxHeapBytes / 32, 4 * MIB, 100 * MIB),
        /* maxPendingRequestCount= */ 1024,
        /* maxPendingBytes= */ 8 * MIB,
        /* budgetBytes= */ Math.clamp(maxHeapBytes / 16, 8 * MIB, 512 * MIB),
        /* minAppendWindowBytes= */ MIB,
        /* stallTimeout= */ Duration.ofSeconds(2));
  }

  /** Returns the default limit per address, which leaves a quarter of the connections to others. */
  public static int computeAddressShare(int maxConnectionCount) {
    return maxConnectionCount - maxConnectionCount / 4;
  }
}
