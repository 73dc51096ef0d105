package io.flotilla.server.transport;

import io.flotilla.common.runtime.Lane;
import io.flotilla.security.NodeTls;
import io.flotilla.server.runtime.NodeThread;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens peer connections for one event loop, without blocking it. */
final class Connector {
  /** Netty has no exception type for ECONNREFUSED, but its message has the error number. */
  private static final String REFUSAL_MESSAGE_PART = "error(-111)";

  /** Receives the outcome on the event loop, never before {@link #connect} returns. */
  interface Callback {
    void handleConnected(Channel channel);

    void handleConnectFailure(Throwable cause);
  }

  /** Like {@link HostResolver#resolveHost}, but called and answered on the event loop. */
  interface Resolver {
    void resolveHost(String host, Consumer<List<InetAddress>> callback);
  }

  private final NodeThread nodeThread;
  private final @Nullable NodeTls tls;
  private final TransportOptions options;

  private final Resolver resolver;

  Connector(
      NodeThread nodeThread, @Nullable NodeTls tls, TransportOptions options, Resolver resolver) {
    this.nodeThread = nodeThread;
    this.tls = tls;
    this.options = options;
    this.resolver = resolver;
  }

  static boolean isRefusal(Throwable cause) {
    return String.valueOf(cause.getMessage()).contains(REFUSAL_MESSAGE_PART);
  }

  void connect(HostAndPort address, Lane lane, ChannelHandler handler, Callback callback) {
    Bootstrap bootstrap = createBootstrap(lane).handler(createInitializer(address, handler));
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    if (literal != null) {
      connectResolved(bootstrap, new InetSocketAddress(literal, address.port()), callback);
      return;
    }
    resolver.resolveHost(
        address.host(),
        addresses ->
            connectResolved(
                bootstrap,
                addresses.isEmpty()
                    ? InetSocketAddress.createUnresolved(address.host(), address.port())
                    : new InetSocketAddress(addresses.getFirst(), address.port()),
                callback));
  }

  /** Closes {@code channel} if its IP address is no longer one of {@code address}. */
  void closeIfMoved(HostAndPort address, Channel channel) {
    if (NetUtil.createInetAddressFromIpAddressString(address.host()) == null
        && channel.remoteAddress() instanceof InetSocketAddress remote) {
      resolver.resolveHost(
          address.host(),
          addresses -> {
            if (!addresses.contains(remote.getAddress())) {
              var _ = channel.close();
            }
          });
    }
  }

  private ChannelHandler createInitializer(HostAndPort address, ChannelHandler handler) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (tls != null) {
          tls.securePeerChannel(channel, address.host(), address.port());
        }
        channel.pipeline().addLast(handler);
      }
    };
  }

  private void connectResolved(Bootstrap bootstrap, InetSocketAddress address, Callback callback) {
    if (address.isUnresolved()) {
      callback.handleConnectFailure(new UnknownHostException(address.getHostString()));
      return;
    }
    ChannelFuture future = bootstrap.connect(address);
    // Netty notifies at once after some failures, and on another thread if it gets no socket.
    future.addListener(
        _ ->
            nodeThread.execute(
                () -> {
                  if (future.isSuccess()) {
                    callback.handleConnected(future.channel());
                  } else {
                    callback.handleConnectFailure(future.cause());
                  }
                }));
  }

  private Bootstrap createBootstrap(Lane lane) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(nodeThread.getEventLoop())
            .channel(EpollSocketChannel.class)
            .disableResolver()
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) options.connectTimeout().toMillis())
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(
                    OutboundConnection.WRITE_BYTES, 2 * OutboundConnection.WRITE_BYTES))
            // Without it, exponential retransmission backoff outlasts a partition by minutes.
            .option(
                EpollChannelOption.TCP_USER_TIMEOUT,
                (int) options.acknowledgmentTimeout().toMillis());
    if (lane == Lane.BULK) {
      // Limits unsent data in the kernel. A small SO_SNDBUF would also limit the data in flight.
      bootstrap.option(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) OutboundConnection.WRITE_BYTES);
    }
    return bootstrap;
  }
}
