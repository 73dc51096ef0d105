package io.flotilla.kafka.auth;

import io.flotilla.kafka.network.Connection;
import io.flotilla.security.UnauthenticatedChannels;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Bounds the time and memory that a connection takes. Authentication removes this handler. */
final class UnauthenticatedLimits extends ChannelInboundHandlerAdapter {
  /** Less than the part of a request after which it reserves its whole size from a budget. */
  private static final int MAX_RECEIVED_BYTES = 15 * 1024;

  private static final int TIMEOUT_SECONDS = 20;

  private final Connection connection;
  private final Runnable handshakeListener;
  private @Nullable Future<?> timer;
  private int receivedBytes;

  /** {@code handshakeListener} runs after a successful TLS handshake, before any request. */
  UnauthenticatedLimits(Connection connection, Runnable handshakeListener) {
    this.connection = connection;
    this.handshakeListener = handshakeListener;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    String reason = "The client did not authenticate within timeoutSeconds=" + TIMEOUT_SECONDS;
    timer =
        context
            .executor()
            .schedule(() -> connection.closeWithReason(reason), TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    UnauthenticatedChannels.markAuthenticated(context.channel());
    if (timer != null) {
      timer.cancel(false);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
      handshakeListener.run();
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    receivedBytes += bytes.readableBytes();
    if (receivedBytes <= MAX_RECEIVED_BYTES) {
      context.fireChannelRead(bytes);
    } else {
      bytes.release();
      connection.closeWithReason(
          "The client sent more than maxBytes=%d without authenticating"
              .formatted(MAX_RECEIVED_BYTES));
    }
  }
}
