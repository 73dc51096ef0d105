package io.flotilla.kafka.network;

import io.flotilla.security.AuditLog;
import io.flotilla.security.NodeTls;
import io.flotilla.security.UnauthenticatedChannels;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Builds the pipeline of each accepted channel. With TLS, a channel starts on a handshake loop, and
 * moves to a serving loop once its client has authenticated.
 */
public final class ConnectionAcceptor extends ChannelInitializer<Channel> {
  private record Target(
      ConnectionGroup group, RequestProcessor.Factory processorFactory, HandshakeQueue queue) {}

  private final Map<EventExecutor, Target> targetsByEventLoop = new HashMap<>();
  private final List<ConnectionHandover> servingLoops = new ArrayList<>();
  private final AtomicInteger handoverCount = new AtomicInteger();
  private final AtomicInteger refusalCount = new AtomicInteger();
  private final ConnectionCounter connections;
  private final UnauthenticatedChannels unauthenticated =
      new UnauthenticatedChannels(Duration.ofSeconds(1));
  private final @Nullable NodeTls tls;

  public ConnectionAcceptor(ConnectionLimits limits, @Nullable NodeTls tls) {
    this.tls = tls;
    connections = new ConnectionCounter(limits);
  }

  public int getConnectionCount() {
    return connections.getTotalCount();
  }

  public int getMaxConnectionCount() {
    return connections.getMaxCount();
  }

  /** Must be called for every serving loop before the port is bound. */
  public void addServingGroup(ConnectionGroup group, RequestProcessor.Factory processorFactory) {
    servingLoops.add(new ConnectionHandover((EventLoop) group.eventLoop, group, processorFactory));
    addGroup(group, processorFactory);
  }

  /** Must be called for every handshake loop before the port is bound. */
  public void addGroup(ConnectionGroup group, RequestProcessor.Factory processorFactory) {
    targetsByEventLoop.put(
        group.eventLoop, new Target(group, processorFactory, new HandshakeQueue(group.eventLoop)));
  }

  /** Blocks until each {@link ConnectionDrain} has ended or timed out. */
  public void drainConnections() {
    long timeoutMillis = ConnectionDrain.TIMEOUT_MILLIS;
    ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
    for (ConnectionHandover servingLoop : servingLoops) {
      servingLoop.group().drainConnections(channels).awaitUninterruptibly(timeoutMillis);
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
      int loopIndex = Math.floorMod(refusalCount.getAndIncrement(), servingLoops.size());
      servingLoops.get(loopIndex).group().evictor.recordRefusal(address);
      if (tls != null) {
        // A client with a certificate stays on its handshake loop until its first request.
        target.group().evictor.recordRefusal(address);
      }
      var _ = channel.close();
      return;
    }
    var _ = channel.closeFuture().addListener(_ -> connections.removeConnection(address));
    if (tls == null) {
      addConnection(channel, target, /* handover= */ null);
    } else {
      unauthenticated.addChannel(channel);
      target.queue().addChannel(channel, address, () -> startHandshake(channel, target, tls));
    }
  }

  private void startHandshake(Channel channel, Target target, NodeTls nodeTls) {
    nodeTls.secureAcceptedChannel(channel, AuditLog.Port.CLIENT);
    int loopIndex = Math.floorMod(handoverCount.getAndIncrement(), servingLoops.size());
    addConnection(channel, target, servingLoops.get(loopIndex));
  }

  private static void addConnection(
      Channel channel, Target target, @Nullable ConnectionHandover handover) {
    channel
        .pipeline()
        .addLast(
            new Connection(
                channel,
                target.group(),
                target.processorFactory(),
                /* predecessor= */ null,
                handover));
  }
}
