package io.flotilla.client;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the TLS and SCRAM handshakes of one channel, and then deregisters it from its loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Results are handled in listeners.
final class SecureChannelSetup extends ChannelInboundHandlerAdapter {
  private static final long TIMEOUT_SECONDS = 10;

  private final Function<Channel, SslHandler> tlsFactory;
  private final @Nullable ScramPassword password;
  private final Promise<Channel> result;

  SecureChannelSetup(
      Function<Channel, SslHandler> tlsFactory,
      @Nullable ScramPassword password,
      Promise<Channel> result) {
    this.tlsFactory = tlsFactory;
    this.password = password;
    this.result = result;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Channel channel = context.channel();
    Promise<Channel> authentication = context.executor().newPromise();
    Runnable timeoutTask =
        () ->
            authentication.tryFailure(
                new TimeoutException("no authentication within %d s".formatted(TIMEOUT_SECONDS)));
    Future<?> timer = context.executor().schedule(timeoutTask, TIMEOUT_SECONDS, TimeUnit.SECONDS);
    authentication.addListener(
        _ -> {
          timer.cancel(false);
          if (authentication.isSuccess()) {
            channel.deregister().addListener(_ -> releaseChannel(channel));
          } else {
            exceptionCaught(context, authentication.cause());
          }
        });
    channel.closeFuture().addListener(_ -> timer.cancel(false));
    SslHandler tls = tlsFactory.apply(channel);
    channel.pipeline().addFirst("tls", tls);
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              if (!handshake.isSuccess()) {
                authentication.tryFailure(handshake.cause());
              } else if (password == null) {
                authentication.trySuccess(channel);
              } else {
                channel
                    .pipeline()
                    .addAfter("tls", "scram", new ScramHandshake(password, authentication));
              }
            });
  }

  private void releaseChannel(Channel channel) {
    if (channel.isActive()) {
      channel.pipeline().remove(this);
      result.trySuccess(channel);
    } else {
      result.tryFailure(new ClosedChannelException());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    result.tryFailure(new ClosedChannelException());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    result.tryFailure(cause);
    context.close();
  }
}
