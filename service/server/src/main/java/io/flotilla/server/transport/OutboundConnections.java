package io.flotilla.server.transport;

import io.flotilla.common.runtime.Lane;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sending ends that one event loop owns, by lane and address. */
final class OutboundConnections {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboundConnections.class);
  private static final long ADDRESS_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final OutboundConnection.Context context;
  private final Consumer<String> refusalListener;
  private final Map<Lane, Map<String, OutboundConnection>> connections = new EnumMap<>(Lane.class);
  private final AtomicLong droppedFrameCount = new AtomicLong();

  /** {@code refusalListener} gets each address that has refused a connection. */
  OutboundConnections(OutboundConnection.Context context, Consumer<String> refusalListener) {
    this.context = context;
    this.refusalListener = refusalListener;
  }

  /** Callable from any thread. */
  void startMaintenance() {
    long idleNanos = context.options().idleTimeout().toNanos();
    context.nodeThread().scheduleRepeatedly(idleNanos, this::closeIdleConnections);
    context
        .nodeThread()
        .scheduleRepeatedly(ADDRESS_CHECK_INTERVAL_NANOS, this::closeMovedConnections);
  }

  void sendFrame(String address, Lane lane, byte[] frame) {
    Map<String, OutboundConnection> laneConnections =
        connections.computeIfAbsent(lane, _ -> new HashMap<>());
    OutboundConnection connection = laneConnections.get(address);
    if (connection == null) {
      HostAndPort target = HostAndPort.parseAddress(address).orElse(null);
      if (target == null) {
        LOGGER.warn("Dropped a frame for a malformed address: address={}", address);
        return;
      }
      connection =
          new OutboundConnection(context, target, lane, () -> refusalListener.accept(address));
      laneConnections.put(address, connection);
    }
    if (!connection.sendFrame(frame)) {
      droppedFrameCount.incrementAndGet();
    }
  }

  void awaitSent(String address, Lane lane, Runnable callback) {
    OutboundConnection connection = connections.getOrDefault(lane, Map.of()).get(address);
    if (connection == null) {
      callback.run();
    } else {
      connection.awaitSent(callback);
    }
  }

  /** Callable from any thread. */
  long getDroppedFrameCount() {
    return droppedFrameCount.get();
  }

  private void closeMovedConnections() {
    connections.values().forEach(lane -> lane.values().forEach(OutboundConnection::closeIfMoved));
  }

  private void closeIdleConnections() {
    for (Map<String, OutboundConnection> laneConnections : connections.values()) {
      laneConnections.values().removeIf(OutboundConnection::closeIfIdle);
    }
  }
}
