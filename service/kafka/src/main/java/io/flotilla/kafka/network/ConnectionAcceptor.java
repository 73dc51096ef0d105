package io.flotilla.kafka.network;

import io.flotilla.security.AuditLog;
import io.flotilla.security.NodeTls;
import io.flotilla.security.UnauthenticatedChannels;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the pipeline of each accepted channel. */
public final class ConnectionAcceptor extends ChannelInitializer<Channel> {
  private record Target(
      ConnectionGroup group, Function<Connection, RequestProcessor> processorFactory) {}

  private final Map<EventExecutor, Target> targetsByEventLoop = new HashMap<>();
  private final ConnectionCounter connections;
  private final UnauthenticatedChannels unauthenticated =
      new UnauthenticatedChannels(Duration.ofSeconds(1));
  private final @Nullable NodeTls tls;

  public ConnectionAcceptor(ConnectionLimits limits, @Nullable NodeTls tls) {
    this.tls = tls;
    connections = new ConnectionCounter(limits);
  }

  /** Must be called for every event loop before the port is bound. */
  public void addGroup(
      ConnectionGroup group, Function<Connection, RequestProcessor> processorFactory) {
    targetsByEventLoop.put(group.eventLoop, new Target(group, processorFactory));
  }

  /** Blocks until each {@link ConnectionDrain} has ended or timed out. */
  public void drainConnections() {
    long timeoutMillis = ConnectionDrain.TIMEOUT_MILLIS;
    ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
    for (Target target : targetsByEventLoop.values()) {
      target.group().drainConnections(channels).awaitUninterruptibly(timeoutMillis);
    }
    channels.newCloseFuture().awaitUninterruptibly(timeoutMillis);
  }

  @Override
  protected void initChannel(Channel channel) {
    Target target = Objects.requireNonNull(targetsByEventLoop.get(channel.eventLoop()));
    InetAddress address = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    String refusalReason = connections.tryAddConnection(address);
    if (refusalReason != null
        && unauthenticated.tryMakeRoom(channel, connections.isAddressFull(address))) {
      connections.addConnection(address);
    } else if (refusalReason != null) {
      target.group().logClosure(channel.remoteAddress(), refusalReason);
      var _ = channel.close();
      return;
    }
    var _ = channel.closeFuture().addListener(_ -> connections.removeConnection(address));
    if (tls != null) {
      unauthenticated.addChannel(channel);
      tls.secureAcceptedChannel(channel, AuditLog.Port.CLIENT);
    }
    channel.pipeline().addLast(new Connection(channel, target.group(), target.processorFactory()));
  }
}
