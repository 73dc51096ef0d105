package io.flotilla.client;

import io.netty.channel.Channel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLHandshakeException;
import javax.security.sasl.SaslException;
import org.jspecify.annotations.Nullable;

/** Runs the TLS and SCRAM handshakes of a client's connections. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Results are handled in listeners.
final class ChannelSecurity {
  private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;

  private final SslContext sslContext;
  private final @Nullable ScramPassword password;

  private ChannelSecurity(Credentials credentials) {
    sslContext = credentials.createSslContext(SslContext.defaultClientProvider());
    String user = credentials.user();
    String text = credentials.password();
    password = user == null || text == null ? null : new ScramPassword(user, text);
  }

  /** Returns null if {@code credentials} do not use TLS. */
  static @Nullable ChannelSecurity create(Credentials credentials) {
    return credentials.usesTls() ? new ChannelSecurity(credentials) : null;
  }

  /** Returns the cause if {@code failure} is one that another attempt would only repeat. */
  static @Nullable String findRefusal(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SaslException) {
        return cause.getMessage();
      }
      if (cause instanceof NotSslRecordException) {
        return "the node does not use TLS";
      }
      if (cause instanceof SSLHandshakeException
          && !(cause instanceof SslHandshakeTimeoutException)) {
        Throwable detail = cause.getCause() == null ? cause : cause.getCause();
        return "the TLS handshake was refused; check that the CA and the certificate belong to this cluster: "
            + detail.getMessage();
      }
    }
    return null;
  }

  /** Called on the event loop of the connected {@code channel}. */
  Future<Channel> secureChannel(Channel channel, InetSocketAddress address) {
    Promise<Channel> result = channel.eventLoop().newPromise();
    Runnable timeoutTask =
        () ->
            result.tryFailure(
                new TimeoutException(
                    "no authentication within %d s".formatted(HANDSHAKE_TIMEOUT_SECONDS)));
    Future<?> timer =
        channel.eventLoop().schedule(timeoutTask, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    result.addListener(_ -> timer.cancel(false));
    SslHandler tls =
        sslContext.newHandler(channel.alloc(), address.getHostString(), address.getPort());
    channel.pipeline().addFirst("tls", tls);
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              if (!handshake.isSuccess()) {
                result.tryFailure(handshake.cause());
              } else if (password == null) {
                result.trySuccess(channel);
              } else {
                channel.pipeline().addAfter("tls", "scram", new ScramHandshake(password, result));
              }
            });
    return result;
  }
}
