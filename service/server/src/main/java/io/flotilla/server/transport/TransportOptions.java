package io.flotilla.server.transport;

import java.time.Duration;

/**
 * Limits and timeouts of a {@link PeerTransport}.
 *
 * @param maxQueuedBytes a connection that has queued this many bytes drops further frames
 * @param connectTimeout also the longest time to reconnect after a partition heals
 * @param acknowledgmentTimeout how long sent data can stay unacknowledged by the peer's kernel
 * @param reconnectBackoff the pause after a failed connection attempt
 * @param idleTimeout a connection without frames is closed after one to two times this interval
 */
public record TransportOptions(
    long maxQueuedBytes,
    Duration connectTimeout,
    Duration acknowledgmentTimeout,
    Duration reconnectBackoff,
    Duration idleTimeout) {
  public static TransportOptions createDefault(long maxHeapBytes) {
    return new TransportOptions(
        Math.clamp(maxHeapBytes / 32, 4 << 20, 32 << 20),
        Duration.ofSeconds(1),
        Duration.ofSeconds(2),
        Duration.ofMillis(50),
        Duration.ofMinutes(2));
  }
}
