package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.socket.DuplexChannel;
import java.util.function.BooleanSupplier;

/**
 * Ends the output of a connection of a stopping node when the client has stopped sending, because
 * kafkajs can lose the requests that are still in its queue. The connection then executes what
 * still arrives, until the client closes it. Confined to the event loop.
 */
final class ConnectionDrain {
  static final long TIMEOUT_MILLIS = 5000;

  private static final long OUTPUT_TIMEOUT_MILLIS = 4000;
  private static final long MIN_IDLE_NANOS = MILLISECONDS.toNanos(500);
  private static final long POLL_INTERVAL_MILLIS = 20;

  private final DuplexChannel channel;
  private final ResponseQueue responses;
  private final BooleanSupplier isIdle;
  private final long startNanos = System.nanoTime();

  ConnectionDrain(DuplexChannel channel, ResponseQueue responses, BooleanSupplier isIdle) {
    this.channel = channel;
    this.responses = responses;
    this.isIdle = isIdle;
  }

  void pollConnection() {
    if (getElapsedMillis() >= OUTPUT_TIMEOUT_MILLIS
        || (isIdle.getAsBoolean()
            && !responses.hasFlushedSince(System.nanoTime() - MIN_IDLE_NANOS))) {
      var _ = channel.shutdownOutput();
    } else if (channel.isActive()) {
      var _ =
          channel.eventLoop().schedule(this::pollConnection, POLL_INTERVAL_MILLIS, MILLISECONDS);
    }
  }

  private long getElapsedMillis() {
    return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
