package io.flotilla.client;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** At most one open connection per node, opened on demand. Owned by one event loop. */
final class ConnectionPool {
  private final EventLoop eventLoop;
  private final Duration requestTimeout;
  private final MetadataCache metadata;
  private final Map<Broker, Connection> connections = new HashMap<>();
  private boolean closed;

  ConnectionPool(EventLoop eventLoop, Duration requestTimeout, MetadataCache metadata) {
    this.metadata = metadata;
    this.eventLoop = eventLoop;
    this.requestTimeout = requestTimeout;
  }

  /** Returns null after {@link #close} and shortly after a failed attempt to connect. */
  @Nullable Connection getConnection(Broker broker) {
    Connection connection = connections.get(broker);
    if (connection != null && !connection.isClosed()) {
      return connection;
    }
    if (closed || !broker.tryStartConnect()) {
      return null;
    }
    connection = new Connection(eventLoop, broker, requestTimeout, metadata);
    Connection predecessor = connections.put(broker, connection);
    if (predecessor != null) {
      connection.inheritTimeout(predecessor);
    }
    connection.connect();
    return connection;
  }

  @Nullable Connection findEstablishedConnection(Broker broker) {
    Connection connection = connections.get(broker);
    return connection != null && connection.isEstablished() ? connection : null;
  }

  List<Connection> listEstablishedConnections() {
    return connections.values().stream().filter(Connection::isEstablished).toList();
  }

  /** Callbacks must be attached at once: the response is valid only while the future completes. */
  <T extends ApiMessage> CompletableFuture<T> sendRequest(
      Broker broker, MessageRequest<T> request) {
    Connection connection = getConnection(broker);
    if (connection == null) {
      request.handleFailure("Cannot connect to " + broker, false);
    } else {
      connection.send(request);
    }
    return request.getFuture();
  }

  void close() {
    closed = true;
    connections.values().forEach(connection -> connection.close(FlotillaClient.CLOSED_REASON));
  }
}
