package io.flotilla.kafka.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts the TLS handshakes of one event loop, in round-robin order of the client addresses.
 * Confined to that loop.
 *
 * <p>The loop polls its sockets between two starts. So the started connections finish first, and a
 * client that disconnects while it is queued costs no cryptography.
 */
final class HandshakeQueue {
  /** From the accept to the first bytes. A queued client would only connect again, at the end. */
  private static final long TIMEOUT_SECONDS = 10;

  private final EventExecutor eventLoop;

  /** The first address is served next. No set is empty. */
  private final SequencedMap<InetAddress, SequencedSet<PendingHandshake>> handshakesByAddress =
      new LinkedHashMap<>();

  private boolean startScheduled;

  HandshakeQueue(EventExecutor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /**
   * Queues {@code channel} when its first bytes arrive.
   *
   * @param pipelineBuilder adds the handlers that then receive those bytes
   */
  void addChannel(Channel channel, InetAddress address, Runnable pipelineBuilder) {
    channel.pipeline().addLast(new PendingHandshake(channel, address, pipelineBuilder));
  }

  private void scheduleStart() {
    if (!startScheduled && !handshakesByAddress.isEmpty()) {
      startScheduled = true;
      // Unlike execute(), this runs only after the next poll.
      var _ = eventLoop.schedule(this::startNextHandshake, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void startNextHandshake() {
    startScheduled = false;
    Map.Entry<InetAddress, SequencedSet<PendingHandshake>> next = handshakesByAddress.firstEntry();
    if (next != null) {
      handshakesByAddress.putLast(next.getKey(), next.getValue());
      scheduleStart();
      next.getValue().getFirst().startHandshake();
    }
  }

  /** The only handler of a channel until its handshake starts. */
  private final class PendingHandshake extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final InetAddress address;
    private final Runnable pipelineBuilder;
    private final Queue<Object> receivedBuffers = new ArrayDeque<>(1);
    private @Nullable Future<?> timer;

    PendingHandshake(Channel channel, InetAddress address, Runnable pipelineBuilder) {
      this.channel = channel;
      this.address = address;
      this.pipelineBuilder = pipelineBuilder;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      timer = eventLoop.schedule(this::closeChannel, TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      // Netty's epoll transport still reports the end of the input.
      channel.config().setAutoRead(false);
      cancelTimer();
      receivedBuffers.add(message);
      handshakesByAddress.computeIfAbsent(address, _ -> new LinkedHashSet<>()).add(this);
      scheduleStart();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent) {
        closeChannel();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeChannel();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      cancelTimer();
      handshakesByAddress.computeIfPresent(
          address,
          (_, handshakes) -> handshakes.remove(this) && handshakes.isEmpty() ? null : handshakes);
      receivedBuffers.forEach(ReferenceCountUtil::release);
      receivedBuffers.clear();
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel(false);
      }
    }

    private void closeChannel() {
      var _ = channel.close();
    }

    void startHandshake() {
      if (!channel.isActive()) {
        channel.pipeline().remove(this);
        return;
      }
      Queue<Object> buffers = new ArrayDeque<>(receivedBuffers);
      receivedBuffers.clear();
      channel.pipeline().remove(this);
      try {
        pipelineBuilder.run();
      } catch (RuntimeException | OutOfMemoryError e) {
        buffers.forEach(ReferenceCountUtil::release);
        closeChannel();
        throw e;
      }
      channel.config().setAutoRead(true);
      buffers.forEach(channel.pipeline()::fireChannelRead);
      channel.pipeline().fireChannelReadComplete();
    }
  }
}
