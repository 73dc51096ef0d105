package io.flotilla.security;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.X509Certificate;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Closes a connection once a certificate of its remote end has expired or is revoked. TLS checks
 * the validity only in a full handshake, and neither for a resumed session nor afterwards.
 */
final class CertificateExpiryHandler extends ChannelInboundHandlerAdapter {
  /** Timers are monotonic, whereas the expiry follows the wall clock, which can be set. */
  private static final long MAX_CHECK_INTERVAL_MILLIS = 60_000;

  private static final long PEER_CHECK_INTERVAL_MILLIS = 1_000;

  private final AuditLog.Port port;
  private final Predicate<CertificateIdentity> isRevoked;
  private @Nullable CertificateIdentity identity;
  private @Nullable X509Certificate firstExpiring;
  private @Nullable Future<?> timer;
  private boolean expired;

  CertificateExpiryHandler(AuditLog.Port port, Predicate<CertificateIdentity> isRevoked) {
    this.isRevoked = isRevoked;
    this.port = port;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
      // The other ports check revocations when they authenticate, and explain their refusal.
      identity =
          port == AuditLog.Port.PEER
              ? CertificateIdentity.findRemoteIdentity(context.channel())
              : null;
      firstExpiring =
          CertificateIdentity.listRemoteCertificates(context.channel()).stream()
              .min(Comparator.comparing(X509Certificate::getNotAfter))
              .orElse(null);
      checkExpiry(context);
    }
    if (!expired) {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (expired) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }

  /** The timer follows a channel that moves to another event loop. */
  @Override
  public void channelRegistered(ChannelHandlerContext context) {
    checkExpiry(context);
    context.fireChannelRegistered();
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    if (timer != null) {
      timer.cancel(false);
    }
    context.fireChannelUnregistered();
  }

  private void checkExpiry(ChannelHandlerContext context) {
    X509Certificate certificate = firstExpiring;
    if (certificate == null) {
      return;
    }
    long remainingMillis =
        certificate.getNotAfter().toInstant().toEpochMilli() - System.currentTimeMillis();
    boolean revoked = identity != null && isRevoked.test(identity);
    if (remainingMillis > 0 && !revoked) {
      timer =
          context
              .executor()
              .schedule(
                  () -> checkExpiry(context),
                  Math.min(
                      remainingMillis,
                      identity == null ? MAX_CHECK_INTERVAL_MILLIS : PEER_CHECK_INTERVAL_MILLIS),
                  TimeUnit.MILLISECONDS);
      return;
    }
    expired = true;
    AuditLog.recordFailedAuthentication(
        port,
        context.channel(),
        CertificateIdentity.parseChain(List.of(certificate), List.of()).commonName(),
        revoked
            ? "Closing the connection, because its certificate is revoked"
            : "Closing the connection, because its certificate has expired: notAfter="
                + certificate.getNotAfter().toInstant());
    var _ = context.channel().close();
  }
}
