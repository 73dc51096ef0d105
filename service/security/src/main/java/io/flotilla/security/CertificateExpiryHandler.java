package io.flotilla.security;

import io.flotilla.common.log.ClusterView;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.Attribute;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.X509Certificate;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Closes a connection once a certificate of its remote end has expired, is revoked or has lost its
 * authority. TLS checks the validity only in a full handshake, and neither for a resumed session
 * nor afterwards.
 */
final class CertificateExpiryHandler extends ChannelInboundHandlerAdapter {
  /** Timers are monotonic, whereas the expiry follows the wall clock, which can be set. */
  private static final long MAX_CHECK_INTERVAL_MILLIS = 10_000;

  private static final long PEER_CHECK_INTERVAL_MILLIS = 1_000;

  private final AuditLog.Port port;
  private final Supplier<@Nullable ClusterView> views;
  private final Supplier<List<X509Certificate>> authorities;
  private List<X509Certificate> chain = List.of();
  private @Nullable CertificateIdentity identity;
  private @Nullable X509Certificate firstExpiring;
  private @Nullable Future<?> timer;
  private boolean expired;

  CertificateExpiryHandler(
      AuditLog.Port port,
      Supplier<@Nullable ClusterView> views,
      Supplier<List<X509Certificate>> authorities) {
    this.views = views;
    this.authorities = authorities;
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
      chain = CertificateIdentity.listRemoteCertificates(context.channel());
      firstExpiring =
          chain.stream().min(Comparator.comparing(X509Certificate::getNotAfter)).orElse(null);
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
    String reason =
        remainingMillis > 0
            ? findRefusal(context.channel())
            : "its certificate has expired: notAfter=" + certificate.getNotAfter().toInstant();
    if (reason == null) {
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
        "Closing the connection, because " + reason);
    var _ = context.channel().close();
  }

  private @Nullable String findRefusal(Channel channel) {
    if (hasLostAuthority(channel.attr(CertificateIdentity.AUTHORITIES))) {
      return "the authority of its certificate was removed from --tls-ca";
    }
    return identity == null ? null : identity.findPeerRefusal(chain.getFirst(), views.get());
  }

  /**
   * Verifies the chain again, once for each change of {@code --tls-ca} that removes an authority.
   */
  private boolean hasLostAuthority(Attribute<List<X509Certificate>> checkedAuthorities) {
    List<X509Certificate> current = authorities.get();
    if (current.containsAll(checkedAuthorities.getAndSet(current))) {
      return false;
    }
    // Certificates after the end of the signed chain prove nothing.
    X509Certificate certificate = chain.getFirst();
    for (int step = 0; step < chain.size(); step++) {
      X509Certificate subject = certificate;
      if (current.stream()
          .anyMatch(issuer -> issuer.equals(subject) || Certificates.isSignedBy(subject, issuer))) {
        return false;
      }
      certificate =
          chain.stream()
              .filter(issuer -> Certificates.isSignedBy(subject, issuer))
              .findFirst()
              .orElse(subject);
    }
    return true;
  }
}
