package io.flotilla.client;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLHandshakeException;
import javax.security.sasl.SaslException;
import org.jspecify.annotations.Nullable;

/**
 * Runs the TLS and SCRAM handshakes of a client's connections on their own threads, so that they
 * delay no request of another connection. Thread-safe.
 */
final class ChannelSecurity {
  private final EventLoopGroup handshakeLoops;
  private final SslContext sslContext;
  private final @Nullable ScramPassword password;

  private ChannelSecurity(Credentials credentials, int threadCount) {
    sslContext = credentials.createSslContext(SslContext.defaultClientProvider());
    String user = credentials.user();
    String text = credentials.password();
    password = user == null || text == null ? null : new ScramPassword(user, text);
    handshakeLoops = FlotillaClient.createEventLoops("flotilla-handshake", threadCount);
  }

  /** Returns null if {@code credentials} do not use TLS. */
  static @Nullable ChannelSecurity create(Credentials credentials, int threadCount) {
    return credentials.usesTls() ? new ChannelSecurity(credentials, threadCount) : null;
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

  /** Returns a loop for a channel's handshakes. */
  EventLoop selectHandshakeLoop() {
    return handshakeLoops.next();
  }

  /**
   * Returns a handler that completes {@code result} with its authenticated, deregistered channel.
   */
  ChannelHandler createSetupHandler(InetSocketAddress address, Promise<Channel> result) {
    return new SecureChannelSetup(
        channel ->
            sslContext.newHandler(channel.alloc(), address.getHostString(), address.getPort()),
        password,
        result);
  }

  /** Closes the channels whose handshakes are unfinished. */
  void close() {
    FlotillaClient.shutDownEventLoops(handshakeLoops);
  }
}
