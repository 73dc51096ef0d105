package io.flotilla.kafka.network;

import java.time.Duration;

/**
 * Bounds on what connections can make the server hold.
 *
 * @param maxPendingRequestCount per connection: requests whose response is not yet written
 * @param maxPendingBytes per connection: pending appends and unwritten responses together
 * @param budgetBytes for the whole server, the size of each of three budgets: incomplete requests,
 *     pending appends and unwritten responses
 * @param stallTimeout how long a client may take to send a request or to read a response while the
 *     budget that it uses is exhausted
 */
public record ConnectionLimits(
    int maxConnectionCount,
    int maxRequestBytes,
    int maxPendingRequestCount,
    int maxPendingBytes,
    long budgetBytes,
    Duration stallTimeout) {
  private static final int MIB = 1 << 20;

  public static ConnectionLimits createDefault(long maxHeapBytes) {
    return new ConnectionLimits(
        /* maxConnectionCount= */ 65_536,
        /* maxRequestBytes= */ Math.clamp(maxHeapBytes / 32, 4 * MIB, 100 * MIB),
        /* maxPendingRequestCount= */ 1024,
        /* maxPendingBytes= */ 8 * MIB,
        /* budgetBytes= */ Math.clamp(maxHeapBytes / 16, 8 * MIB, 512 * MIB),
        /* stallTimeout= */ Duration.ofSeconds(2));
  }
}
