package io.flotilla.transfer;

import java.util.Map;

/**
 * The downloads of a node, for monitoring.
 *
 * @param receivedBytes since the node started
 * @param allowedBytesPerSecond the paced rate, or 0 without downloads
 * @param limitedNanos the time under each limit since the node started
 */
public record TransferStatus(
    long receivedBytes, long allowedBytesPerSecond, Map<Limit, Long> limitedNanos) {
  /** Why downloads were not faster during one probe interval. */
  public enum Limit {
    /** No delay is elevated, and the rate is growing. */
    RAMP_UP,
    /** The fsync latency of this node's WAL is above its baseline. */
    LOCAL_DISK,
    /** The fsync latency of a source's WAL is above its baseline. */
    SOURCE_DISK,
    /** The round trip to a source is above its baseline. */
    NETWORK,
    /** The allowed rate is unused: chunks are not served, verified or stored fast enough. */
    THROUGHPUT,
    CONFIGURED_MAXIMUM,
    /** Transfers pause to measure the baseline delays. */
    BASELINE_MEASUREMENT
  }
}
