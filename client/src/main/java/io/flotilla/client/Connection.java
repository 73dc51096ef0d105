package io.flotilla.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/**
 * A pipelined connection to one node, owned by one event loop. It never reconnects: any failure
 * closes it and fails its pending requests in order. All requests use flexible protocol versions.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Write failures arrive in exceptionCaught.
final class Connection extends ByteToMessageDecoder {
  private static final int MAX_RESPONSE_BYTES = 128 << 20;
  private static final byte[] CLIENT_ID = "flotilla".getBytes(StandardCharsets.UTF_8);
  private static final int REQUEST_HEADER_BYTES = 15 + CLIENT_ID.length;

  private final EventLoop eventLoop;
  private final Broker broker;
  private final long timeoutNanos;
  private final ArrayDeque<Request> pendingRequests = new ArrayDeque<>(4);
  private final CompletableFuture<Boolean> connected = new CompletableFuture<>();
  private final Runnable flushTask = this::flushWrites;
  private final Runnable timeoutTask = this::checkTimeout;

  /** Null until the connection is established; no request is written before that. */
  private @Nullable Channel channel;

  private int nextCorrelationId;
  private int expectedCorrelationId;
  private long lastProgressNanos;
  private boolean flushScheduled;
  private boolean timeoutScheduled;
  private boolean closed;

  Connection(EventLoop eventLoop, Broker broker, Duration timeout) {
    this.eventLoop = eventLoop;
    this.broker = broker;
    this.timeoutNanos = timeout.toNanos();
  }

  /** The result is handled in a later task, so that callers of {@link #send} are not re-entered. */
  void connect() {
    ChannelFuture future =
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                (int) TimeUnit.NANOSECONDS.toMillis(timeoutNanos))
            .handler(this)
            .connect(broker.getAddress());
    future.addListener(_ -> eventLoop.execute(() -> handleConnectResult(future)));
  }

  /** Completes with whether the connection was established. */
  CompletableFuture<Boolean> getConnectFuture() {
    return connected;
  }

  boolean isClosed() {
    return closed;
  }

  /** The connection must not be closed. */
  void send(Request request) {
    if (pendingRequests.isEmpty()) {
      lastProgressNanos = System.nanoTime();
    }
    pendingRequests.add(request);
    if (channel != null) {
      writeRequest(channel, request);
    }
  }

  void close(String reason) {
    if (closed) {
      return;
    }
    closed = true;
    connected.complete(false);
    if (channel != null) {
      channel.close();
    }
    for (Request request; (request = pendingRequests.poll()) != null; ) {
      request.handleFailure(reason, channel != null);
    }
  }

  private void closeAfterFailure(String cause) {
    if (!closed) {
      broker.recordFailure();
      close("Connection to %s failed: %s".formatted(broker, cause));
    }
  }

  private void handleConnectResult(ChannelFuture future) {
    if (!future.isSuccess()) {
      broker.recordConnectFailure(!(future.cause() instanceof ConnectTimeoutException));
      closeAfterFailure(String.valueOf(future.cause().getMessage()));
    } else if (closed) {
      future.channel().close();
    } else {
      channel = future.channel();
      lastProgressNanos = System.nanoTime();
      pendingRequests.forEach(request -> writeRequest(future.channel(), request));
      connected.complete(true);
    }
  }

  private void writeRequest(Channel target, Request request) {
    ByteBuf frame = target.alloc().directBuffer(REQUEST_HEADER_BYTES + request.estimateBodyBytes());
    frame.writeInt(0).writeShort(request.getApiKey().id).writeShort(request.getVersion());
    frame.writeInt(nextCorrelationId++).writeShort(CLIENT_ID.length).writeBytes(CLIENT_ID);
    frame.writeByte(0); // No tagged fields.
    request.writeBody(frame);
    frame.setInt(0, frame.writerIndex() - Integer.BYTES);
    target.write(frame, target.voidPromise());
    if (!flushScheduled) {
      flushScheduled = true;
      eventLoop.execute(flushTask);
    }
    scheduleTimeoutCheck(timeoutNanos);
  }

  private void flushWrites() {
    flushScheduled = false;
    Objects.requireNonNull(channel).flush();
  }

  private void scheduleTimeoutCheck(long delayNanos) {
    if (!timeoutScheduled) {
      timeoutScheduled = true;
      eventLoop.schedule(timeoutTask, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** The timeout counts from the last received byte, so a busy node is not taken for a dead one. */
  private void checkTimeout() {
    timeoutScheduled = false;
    Request oldest = pendingRequests.peek();
    if (oldest == null) {
      return;
    }
    long limitNanos = timeoutNanos + oldest.getServerWaitNanos();
    long remainingNanos = lastProgressNanos + limitNanos - System.nanoTime();
    if (remainingNanos > 0) {
      scheduleTimeoutCheck(Math.min(remainingNanos, timeoutNanos));
    } else {
      closeAfterFailure(
          "no response within %d ms".formatted(TimeUnit.NANOSECONDS.toMillis(limitNanos)));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    lastProgressNanos = System.nanoTime();
    while (!closed && input.readableBytes() >= Integer.BYTES) {
      int frameBytes = input.getInt(input.readerIndex());
      if (frameBytes <= Integer.BYTES || frameBytes > MAX_RESPONSE_BYTES) {
        closeAfterFailure("not a Kafka response: frameBytes=" + frameBytes);
      } else if (input.readableBytes() < Integer.BYTES + frameBytes) {
        return;
      } else {
        ByteBuffer frame = input.nioBuffer(input.readerIndex() + Integer.BYTES, frameBytes);
        input.skipBytes(Integer.BYTES + frameBytes);
        handleFrame(new ByteBufferAccessor(frame));
      }
    }
    if (closed) {
      input.skipBytes(input.readableBytes());
    }
  }

  private void handleFrame(ByteBufferAccessor frame) {
    int correlationId = frame.readInt();
    Request request = pendingRequests.peek();
    if (request == null || correlationId != expectedCorrelationId++) {
      closeAfterFailure("unexpected response: correlationId=" + correlationId);
      return;
    }
    for (int tagCount = frame.readUnsignedVarint(); tagCount > 0; tagCount--) {
      frame.readUnsignedVarint();
      frame.readByteBuffer(frame.readUnsignedVarint());
    }
    ApiMessage response = request.getApiKey().messageType.newResponse();
    response.read(frame, request.getVersion());
    pendingRequests.remove();
    request.handleResponse(response);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    closeAfterFailure("closed by the node");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAfterFailure(String.valueOf(cause.getMessage()));
  }
}
