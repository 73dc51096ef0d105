package io.flotilla.server.transport;

import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.OpenFileLimits;
import io.flotilla.common.runtime.Transport;
import io.flotilla.security.AuditLog;
import io.flotilla.security.NodeTls;
import io.flotilla.security.UnauthenticatedChannels;
import io.flotilla.server.runtime.NodeThread;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Peer frames over TCP on the node thread, with one connection per peer, lane and direction. The
 * sockets close with the node thread.
 */
public final class PeerTransport implements Transport, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerTransport.class);

  /** The sender closes an idle connection first. The receiver closes those of vanished senders. */
  private static final int INBOUND_IDLE_TIMEOUT_FACTOR = 3;

  private static final long ADDRESS_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final NodeThread nodeThread;
  private final @Nullable NodeTls tls;
  private final OutboundConnection.Context context;
  private final Map<Lane, Map<String, OutboundConnection>> connections = new EnumMap<>(Lane.class);
  private @Nullable Listener listener;
  private long droppedFrameCount;

  private PeerTransport(
      NodeThread nodeThread,
      String advertisedAddress,
      @Nullable NodeTls tls,
      TransportOptions options) {
    this.nodeThread = nodeThread;
    this.tls = tls;
    this.context =
        new OutboundConnection.Context(
            nodeThread,
            options,
            new Connector(nodeThread, tls, options),
            Handshake.encodeFrame(advertisedAddress));
  }

  /** Binds {@code listenAddress}. Blocks, so it must not be called on the node thread. */
  public static PeerTransport start(
      NodeThread nodeThread,
      InetSocketAddress listenAddress,
      String advertisedAddress,
      @Nullable NodeTls tls,
      TransportOptions options)
      throws IOException {
    PeerTransport transport = new PeerTransport(nodeThread, advertisedAddress, tls, options);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(nodeThread.getEventLoop())
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(transport.new InboundInitializer())
            .bind(listenAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "Cannot listen for peers on %s (--peer-port %d): %s"
              .formatted(
                  listenAddress.getHostString(),
                  listenAddress.getPort(),
                  binding.cause().getMessage()),
          binding.cause());
    }
    nodeThread.scheduleRepeatedly(options.idleTimeout().toNanos(), transport::closeIdleConnections);
    nodeThread.scheduleRepeatedly(ADDRESS_CHECK_INTERVAL_NANOS, transport::closeMovedConnections);
    return transport;
  }

  @Override
  public void send(String address, Lane lane, byte[] frame) {
    if (frame.length > MAX_FRAME_BYTES) {
      throw new InvariantViolationError(
          "Frame too large: address=%s lane=%s frameBytes=%d maxFrameBytes=%d"
              .formatted(address, lane, frame.length, MAX_FRAME_BYTES));
    }
    Map<String, OutboundConnection> laneConnections =
        connections.computeIfAbsent(lane, _ -> new HashMap<>());
    OutboundConnection connection = laneConnections.get(address);
    if (connection == null) {
      HostAndPort target = HostAndPort.parseAddress(address).orElse(null);
      if (target == null) {
        LOGGER.warn("Dropped a frame for a malformed address: address={}", address);
        return;
      }
      connection = new OutboundConnection(context, target, lane, () -> reportRefusal(address));
      laneConnections.put(address, connection);
    }
    if (!connection.sendFrame(frame)) {
      droppedFrameCount++;
    }
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Returns the number of frames that met a full queue. Called on the node thread. */
  public long getDroppedFrameCount() {
    return droppedFrameCount;
  }

  /** Stops the resolver threads. Call it after the node thread has stopped. */
  @Override
  public void close() {
    context.connector().close();
  }

  private void deliverFrame(String senderAddress, byte[] frame) {
    Listener currentListener = listener;
    if (currentListener != null) {
      nodeThread.runGuarded(() -> currentListener.handleFrame(senderAddress, frame));
    }
  }

  private void reportRefusal(String address) {
    if (listener != null) {
      listener.handleConnectionRefused(address);
    }
  }

  private void closeMovedConnections() {
    connections.values().forEach(lane -> lane.values().forEach(OutboundConnection::closeIfMoved));
  }

  private void closeIdleConnections() {
    for (Map<String, OutboundConnection> laneConnections : connections.values()) {
      laneConnections.values().removeIf(OutboundConnection::closeIfIdle);
    }
  }

  private final class InboundInitializer extends ChannelInitializer<Channel> {
    private final UnauthenticatedChannels unauthenticated =
        new UnauthenticatedChannels(Duration.ofSeconds(1));

    @Override
    protected void initChannel(Channel channel) {
      if (tls != null) {
        if (unauthenticated.getChannelCount() >= OpenFileLimits.PROCESS.getPeerHandshakeCount()
            && !unauthenticated.tryMakeRoom(channel, /* sameAddress= */ false)) {
          var _ = channel.close();
          return;
        }
        unauthenticated.addChannel(channel);
        tls.secureAcceptedChannel(channel, AuditLog.Port.PEER);
        channel.pipeline().addLast(new PeerAuthenticator());
      }
      long timeoutNanos = INBOUND_IDLE_TIMEOUT_FACTOR * context.options().idleTimeout().toNanos();
      channel
          .pipeline()
          .addLast(
              new ReadTimeoutHandler(timeoutNanos, TimeUnit.NANOSECONDS),
              new InboundHandler(nodeThread, PeerTransport.this::deliverFrame));
    }
  }
}
