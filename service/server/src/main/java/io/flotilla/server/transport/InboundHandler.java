package io.flotilla.server.transport;

import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Transport;
import io.flotilla.server.runtime.NodeThread;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a peer connection. It never writes. The handshake names no lane, so the
 * connection begins on the node thread, and moves to the bulk thread after a frame of that lane.
 */
final class InboundHandler extends ConnectionHandler {
  /** The bulk thread stops reading while more bytes than this wait for the node thread. */
  private static final long MAX_UNDELIVERED_BYTES = 4 << 20;

  private final NodeThread nodeThread;
  private final NodeThread bulkThread;
  private final Duration readTimeout;
  private final Function<byte[], @Nullable Lane> laneFinder;
  private final BiConsumer<String, byte[]> frameConsumer;
  private final FrameDecoder decoder = new FrameDecoder();
  private final AtomicLong undeliveredBytes = new AtomicLong();
  private @Nullable String senderAddress;
  private @Nullable Lane lane;

  /** {@code laneFinder} and {@code frameConsumer} are called on the node thread. */
  InboundHandler(
      NodeThread nodeThread,
      NodeThread bulkThread,
      Duration readTimeout,
      Function<byte[], @Nullable Lane> laneFinder,
      BiConsumer<String, byte[]> frameConsumer) {
    super(nodeThread);
    this.nodeThread = nodeThread;
    this.bulkThread = bulkThread;
    this.readTimeout = readTimeout;
    this.laneFinder = laneFinder;
    this.frameConsumer = frameConsumer;
  }

  /** The timer belongs to an event loop, so each registration has its own. */
  @Override
  public void channelRegistered(ChannelHandlerContext context) {
    var timer = new ReadTimeoutHandler(readTimeout.toNanos(), TimeUnit.NANOSECONDS);
    context.pipeline().addBefore(context.name(), null, timer);
    context.fireChannelRegistered();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf source)
      throws ProtocolException {
    while (source.isReadable()) {
      int maxFrameBytes = senderAddress == null ? Handshake.MAX_BYTES : Transport.MAX_FRAME_BYTES;
      byte[] frame = decoder.readFrame(source, maxFrameBytes);
      if (frame == null) {
        return;
      }
      if (senderAddress == null) {
        senderAddress = Handshake.decodeSenderAddress(frame);
      } else if (lane == Lane.BULK) {
        passBulkFrame(context.channel(), senderAddress, frame);
      } else {
        if (lane == null) {
          detectLane(context.channel(), frame);
        }
        frameConsumer.accept(senderAddress, frame);
      }
    }
  }

  private void detectLane(Channel channel, byte[] frame) {
    lane = laneFinder.apply(frame);
    if (lane == Lane.BULK) {
      nodeThread.execute(() -> moveToBulkThread(channel));
    }
  }

  private void moveToBulkThread(Channel channel) {
    if (channel.isActive()) {
      channel.pipeline().remove(ReadTimeoutHandler.class);
      channel
          .deregister()
          .addListener(
              _ ->
                  bulkThread
                      .getEventLoop()
                      .register(channel)
                      .addListener(ChannelFutureListener.CLOSE_ON_FAILURE));
    }
  }

  private void passBulkFrame(Channel channel, String address, byte[] frame) {
    if (undeliveredBytes.addAndGet(frame.length) > MAX_UNDELIVERED_BYTES) {
      updateAutoRead(channel);
    }
    nodeThread.execute(
        () -> {
          if (undeliveredBytes.getAndAdd(-frame.length) > MAX_UNDELIVERED_BYTES) {
            channel.eventLoop().execute(() -> updateAutoRead(channel));
          }
          frameConsumer.accept(address, frame);
        });
  }

  private void updateAutoRead(Channel channel) {
    channel.config().setAutoRead(undeliveredBytes.get() <= MAX_UNDELIVERED_BYTES);
  }
}
