package io.flotilla.kafka;

import io.flotilla.kafka.api.ApiLimits;
import io.flotilla.kafka.network.ConnectionLimits;
import java.time.Duration;

/**
 * Thread counts and limits of a {@link KafkaServer}.
 *
 * @param handshakeThreadCount event loops for TLS handshakes and authentication
 * @param validationThreadCount threads that validate the batches too large for an event loop
 * @param topicRefreshTimeout how long a request waits for the catalog if the view lacks its topic.
 *     Short, because the later requests of its connection wait too and do not need the catalog
 */
public record KafkaServerOptions(
    int eventLoopCount,
    int handshakeThreadCount,
    int validationThreadCount,
    ConnectionLimits connectionLimits,
    ApiLimits apiLimits,
    Duration topicRefreshTimeout) {

  public static KafkaServerOptions createDefault(long maxHeapBytes, int processorCount) {
    int threadCount = Math.clamp(processorCount / 2, 1, 4);
    return new KafkaServerOptions(
        threadCount,
        /* handshakeThreadCount= */ Math.clamp(processorCount, 1, 8),
        threadCount,
        ConnectionLimits.createDefault(maxHeapBytes),
        ApiLimits.createDefault(maxHeapBytes),
        /* topicRefreshTimeout= */ Duration.ofMillis(250));
  }
}
