package io.flotilla.client;

import static java.util.Objects.requireNonNullElseGet;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.apache.kafka.common.message.EnvelopeRequestData;
import org.apache.kafka.common.message.EnvelopeResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Sends the private requests of the {@code flotilla} command to given nodes of one cluster. Not for
 * applications. Thread-safe: each pending request has its own connection.
 */
public final class EnvelopeClient implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_THREAD_COUNT = 8;

  private record Session(EventLoop eventLoop, ConnectionPool connections) {}

  private final EventLoopGroup eventLoops;
  private final MetadataCache metadata;
  private final Map<String, Broker> brokersByAddress = new ConcurrentHashMap<>();
  private final Map<String, Deque<Session>> idleSessionsByAddress = new ConcurrentHashMap<>();

  public EnvelopeClient(Credentials credentials) {
    ChannelSecurity security = ChannelSecurity.create(credentials, /* threadCount= */ 1);
    eventLoops =
        FlotillaClient.createEventLoops(
            "flotilla-envelope",
            Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
    metadata = new MetadataCache(eventLoops.next(), List.of(), REQUEST_TIMEOUT, security);
  }

  /**
   * Makes one attempt. A node that refuses the credentials causes a {@link ClientException}.
   *
   * @param serverWait how long the node may take to execute the request
   * @throws IOException if the node did not answer
   */
  public <T> T sendRequest(
      String address, byte[] body, Duration serverWait, Function<ByteBuffer, T> decoder)
      throws IOException, InterruptedException {
    Broker broker =
        brokersByAddress.computeIfAbsent(
            address, _ -> Broker.parseBootstrapServers(address).getFirst());
    Deque<Session> idleSessions =
        idleSessionsByAddress.computeIfAbsent(address, _ -> new ConcurrentLinkedDeque<>());
    Session session = requireNonNullElseGet(idleSessions.pollFirst(), this::createSession);
    var request =
        new MessageRequest<>(
            new EnvelopeRequestData().setRequestData(ByteBuffer.wrap(body)),
            0,
            EnvelopeResponseData.class,
            serverWait);
    CompletableFuture<T> result =
        request
            .getFuture()
            .whenComplete((_, _) -> idleSessions.addFirst(session))
            .thenApply(
                response -> {
                  if (response.errorCode() != Errors.NONE.code()) {
                    throw new ClientException(
                        address + ": " + Errors.forCode(response.errorCode()).message());
                  }
                  return decoder.apply(response.responseData());
                });
    session.eventLoop.execute(
        () -> {
          var _ = session.connections.sendRequest(broker, request);
        });
    try {
      return result.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof TransientException cause) {
        throw new IOException(cause.getMessage(), e);
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  private Session createSession() {
    EventLoop eventLoop = eventLoops.next();
    return new Session(eventLoop, new ConnectionPool(eventLoop, REQUEST_TIMEOUT, metadata));
  }

  @Override
  public void close() {
    metadata.stopHandshakes();
    FlotillaClient.shutDownEventLoops(eventLoops);
  }
}
