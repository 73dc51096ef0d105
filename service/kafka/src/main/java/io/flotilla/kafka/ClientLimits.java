package io.flotilla.kafka;

import io.flotilla.common.runtime.OpenFileLimits;
import io.flotilla.kafka.api.ApiLimits;
import io.flotilla.kafka.network.ConnectionLimits;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The limits that operators set, as flags of {@code flotilla server}. Null selects the default.
 * Invalid values throw {@link IllegalArgumentException} with a message that names the flag.
 */
public record ClientLimits(
    @Nullable Long maxConnections,
    @Nullable Long maxConnectionsPerAddress,
    @Nullable Long maxRequestBytes,
    @Nullable Long maxDecompressedBytes,
    @Nullable Long maxConnectionBufferBytes) {
  public static final ClientLimits DEFAULT = new ClientLimits(null, null, null, null, null);

  private static final Logger LOGGER = LoggerFactory.getLogger(ClientLimits.class);
  private static final int MIN_BYTES = 64 << 10;
  private static final int MAX_VALUE = 1 << 30;

  public ClientLimits {
    checkRange("--max-connections", maxConnections, 1, MAX_VALUE);
    checkRange("--max-connections-per-address", maxConnectionsPerAddress, 1, MAX_VALUE);
    checkRange("--max-request-bytes", maxRequestBytes, MIN_BYTES, MAX_VALUE);
    checkRange("--max-decompressed-bytes", maxDecompressedBytes, MIN_BYTES, MAX_VALUE);
    checkRange("--max-connection-buffer-bytes", maxConnectionBufferBytes, MIN_BYTES, MAX_VALUE);
  }

  /** Throws unless a heap of {@code maxHeapBytes} can hold a request and its parsed copy. */
  public void checkHeapSize(long maxHeapBytes) {
    if (maxRequestBytes != null && maxRequestBytes > maxHeapBytes / 8) {
      throw new IllegalArgumentException(
          "--max-request-bytes %d exceeds an eighth of the heap of %d bytes; lower it or raise -Xmx"
              .formatted(maxRequestBytes, maxHeapBytes));
    }
  }

  /** Returns {@code defaults} with the limits that are set. */
  public KafkaServerOptions applyTo(KafkaServerOptions defaults) {
    ConnectionLimits connections = defaults.connectionLimits();
    ApiLimits api = defaults.apiLimits();
    int connectionCount = selectLimit(maxConnections, connections.maxConnectionCount());
    if (connectionCount > OpenFileLimits.PROCESS.getClientConnectionCount()) {
      connectionCount = OpenFileLimits.PROCESS.getClientConnectionCount();
      LOGGER.warn(
          "Lowering --max-connections {} to {}, which is the clients' part of the open-file limit {}",
          maxConnections,
          connectionCount,
          OpenFileLimits.PROCESS.totalCount());
    }
    return new KafkaServerOptions(
        defaults.eventLoopCount(),
        defaults.handshakeThreadCount(),
        defaults.validationThreadCount(),
        new ConnectionLimits(
            connectionCount,
            selectLimit(
                maxConnectionsPerAddress, ConnectionLimits.computeAddressShare(connectionCount)),
            selectLimit(maxRequestBytes, connections.maxRequestBytes()),
            connections.maxPendingRequestCount(),
            selectLimit(maxConnectionBufferBytes, connections.maxPendingBytes()),
            connections.budgetBytes(),
            connections.minAppendWindowBytes(),
            connections.stallTimeout()),
        new ApiLimits(
            api.maxControlRequestBytes(),
            selectLimit(maxDecompressedBytes, api.maxDecompressedBatchBytes()),
            api.maxFetchBytes(),
            api.maxSessionPartitionCount(),
            api.sequenceGapTimeout()),
        defaults.topicRefreshTimeout());
  }

  private static int selectLimit(@Nullable Long value, int defaultValue) {
    return value == null ? defaultValue : value.intValue();
  }

  private static void checkRange(String flag, @Nullable Long value, int min, int max) {
    if (value != null && (value < min || value > max)) {
      throw new IllegalArgumentException(
          "%s must be from %d to %d, but is %d".formatted(flag, min, max, value));
    }
  }
}
