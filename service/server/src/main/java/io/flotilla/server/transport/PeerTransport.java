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
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Peer frames over TCP, with one connection per peer, lane and direction. The bulk lane has its own
 * event loop. The other lanes run on the node thread, and their sockets close with it.
 */
public final class PeerTransport implements Transport, AutoCloseable {

  /** The sender closes an idle connection first. The receiver closes those of vanished senders. */
  private static final int INBOUND_IDLE_TIMEOUT_FACTOR = 3;

  private final NodeThread nodeThread;
  private final @Nullable NodeTls tls;
  private final TransportOptions options;
  private final NodeThread bulkThread;
  private final HostResolver resolver;
  private final OutboundConnections connections;
  private final OutboundConnections bulkConnections;
  private final RoundTripMeter roundTrips = new RoundTripMeter();
  private @Nullable Listener listener;

  private PeerTransport(
      NodeThread nodeThread,
      String advertisedAddress,
      @Nullable NodeTls tls,
      TransportOptions options) {
    this.nodeThread = nodeThread;
    this.tls = tls;
    this.options = options;
    bulkThread = new NodeThread("peer-bulk", nodeThread::failNode);
    resolver = new HostResolver(nodeThread::execute, InetAddress::getAllByName);
    byte[] handshake = Handshake.encodeFrame(advertisedAddress);
    var connector = new Connector(nodeThread, tls, options, resolver::resolveHost);
    connections =
        new OutboundConnections(
            new OutboundConnection.Context(nodeThread, options, connector, handshake, roundTrips),
            this::reportRefusal);
    var bulkConnector = new Connector(bulkThread, tls, options, this::resolveBulkHost);
    bulkConnections =
        new OutboundConnections(
            new OutboundConnection.Context(
                bulkThread, options, bulkConnector, handshake, roundTrips),
            address -> nodeThread.execute(() -> reportRefusal(address)));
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
      transport.close();
      throw new IOException(
          "Cannot listen for peers on %s (--peer-port %d): %s"
              .formatted(
                  listenAddress.getHostString(),
                  listenAddress.getPort(),
                  binding.cause().getMessage()),
          binding.cause());
    }
    transport.connections.startMaintenance();
    transport.bulkConnections.startMaintenance();
    return transport;
  }

  @Override
  public void send(String address, Lane lane, byte[] frame) {
    if (frame.length > MAX_FRAME_BYTES) {
      throw new InvariantViolationError(
          "Frame too large: address=%s lane=%s frameBytes=%d maxFrameBytes=%d"
              .formatted(address, lane, frame.length, MAX_FRAME_BYTES));
    }
    if (lane == Lane.BULK) {
      bulkThread.execute(() -> bulkConnections.sendFrame(address, lane, frame));
    } else {
      connections.sendFrame(address, lane, frame);
    }
  }

  @Override
  public void awaitSent(String address, Lane lane, Runnable callback) {
    Runnable completion = () -> nodeThread.execute(callback);
    if (lane == Lane.BULK) {
      bulkThread.execute(() -> bulkConnections.awaitSent(address, lane, completion));
    } else {
      connections.awaitSent(address, lane, completion);
    }
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Returns the number of frames that met a full queue. Called on the node thread. */
  public long getDroppedFrameCount() {
    return connections.getDroppedFrameCount() + bulkConnections.getDroppedFrameCount();
  }

  /** See {@link RoundTripMeter}. Callable from any thread. */
  public long getRoundTripNanos() {
    return roundTrips.getAverageNanos();
  }

  /** Stops the bulk thread and the resolver threads. Call it after the node thread has stopped. */
  @Override
  public void close() {
    bulkThread.close();
    resolver.close();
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

  private @Nullable Lane findLane(byte[] frame) {
    return listener == null ? null : listener.findLane(frame);
  }

  /** All lanes share the known addresses, so that each can connect during an outage of DNS. */
  private void resolveBulkHost(String host, Consumer<List<InetAddress>> callback) {
    nodeThread.execute(
        () ->
            resolver.resolveHost(
                host, addresses -> bulkThread.execute(() -> callback.accept(addresses))));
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
      channel
          .pipeline()
          .addLast(
              new InboundHandler(
                  nodeThread,
                  bulkThread,
                  options.idleTimeout().multipliedBy(INBOUND_IDLE_TIMEOUT_FACTOR),
                  PeerTransport.this::findLane,
                  PeerTransport.this::deliverFrame));
    }
  }
}
