package io.flotilla.client;

import java.time.Duration;

/**
 * Settings of a {@link FlotillaClient}.
 *
 * @param bootstrapServers addresses for the first metadata request, as {@code HOST:PORT[,...]}
 * @param threadCount event loops that all producers share
 * @param requestTimeout how long a node may send nothing before its connection is closed
 * @param operationTimeout how long an append, a lookup or a bounded read is retried
 * @param maxBufferedBytes limit on the memory of the unfinished appends of all producers
 */
public record ClientOptions(
    String bootstrapServers,
    int threadCount,
    Duration requestTimeout,
    Duration operationTimeout,
    int maxBufferedBytes,
    Credentials credentials) {
  private static final int MIN_BUFFERED_BYTES = 2 * Producer.MAX_VALUE_BYTES;

  public ClientOptions {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount must be positive: " + threadCount);
    }
    if (!requestTimeout.isPositive() || !operationTimeout.isPositive()) {
      throw new IllegalArgumentException(
          "Timeouts must be positive: requestTimeout=%s operationTimeout=%s"
              .formatted(requestTimeout, operationTimeout));
    }
    if (maxBufferedBytes < MIN_BUFFERED_BYTES) {
      throw new IllegalArgumentException(
          "maxBufferedBytes must be at least %d: %d"
              .formatted(MIN_BUFFERED_BYTES, maxBufferedBytes));
    }
  }

  public static ClientOptions createDefault(String bootstrapServers) {
    return new ClientOptions(
        bootstrapServers,
        1,
        Duration.ofSeconds(1),
        Duration.ofSeconds(30),
        64 << 20,
        Credentials.NONE);
  }

  public ClientOptions withThreadCount(int value) {
    return new ClientOptions(
        bootstrapServers, value, requestTimeout, operationTimeout, maxBufferedBytes, credentials);
  }

  public ClientOptions withRequestTimeout(Duration value) {
    return new ClientOptions(
        bootstrapServers, threadCount, value, operationTimeout, maxBufferedBytes, credentials);
  }

  public ClientOptions withOperationTimeout(Duration value) {
    return new ClientOptions(
        bootstrapServers, threadCount, requestTimeout, value, maxBufferedBytes, credentials);
  }

  public ClientOptions withMaxBufferedBytes(int value) {
    return new ClientOptions(
        bootstrapServers, threadCount, requestTimeout, operationTimeout, value, credentials);
  }

  public ClientOptions withCredentials(Credentials value) {
    return new ClientOptions(
        bootstrapServers, threadCount, requestTimeout, operationTimeout, maxBufferedBytes, value);
  }
}
