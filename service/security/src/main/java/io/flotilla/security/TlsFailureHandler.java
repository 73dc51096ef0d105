package io.flotilla.security;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.Errors.NativeIoException;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;

/** Audits a failed handshake, and keeps TLS errors from the handlers of the application. */
final class TlsFailureHandler extends ChannelInboundHandlerAdapter {
  private final AuditLog.Port port;
  private boolean outboundEstablished;

  TlsFailureHandler(AuditLog.Port port) {
    this.port = port;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
      outboundEstablished = context.channel().parent() == null;
    }
    // A connection that is closed, reset or silent, such as a port probe, has not been refused.
    if (event instanceof SslHandshakeCompletionEvent completion
        && completion.cause() instanceof SSLException cause
        && !(cause instanceof SslHandshakeTimeoutException)
        && !(cause.getCause() instanceof NativeIoException)) {
      AuditLog.recordFailedAuthentication(
          port,
          context.channel(),
          AuditLog.NO_PRINCIPAL,
          "The TLS handshake failed: " + describeFailure(cause));
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof DecoderException && !(cause.getCause() instanceof Error)) {
      // In TLS 1.3, a refusal of the local certificate arrives after the local handshake has ended.
      if (outboundEstablished && cause.getCause() instanceof SSLException alert) {
        AuditLog.recordFailedAuthentication(
            port,
            context.channel(),
            AuditLog.NO_PRINCIPAL,
            "The peer has probably refused this node's --tls-cert; check that both belong to one cluster: "
                + alert.getMessage());
      }
      var _ = context.close();
    } else {
      context.fireExceptionCaught(cause);
    }
  }

  static String describeFailure(Throwable failure) {
    Throwable reported = failure;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof NotSslRecordException) {
        return "the other end does not use TLS";
      }
      if (cause instanceof CertPathBuilderException
          || (cause instanceof CertPathValidatorException invalid
              && !(invalid.getCause() instanceof CertificateException))) {
        return "the certificate is not signed by an authority of --tls-ca; it may belong to another cluster";
      }
      // A client withholds a certificate whose issuer the server has not listed.
      if (String.valueOf(cause.getMessage()).contains("PEER_DID_NOT_RETURN_A_CERTIFICATE")) {
        return "the other end has no certificate from an authority of --tls-ca; it may belong to another cluster";
      }
      reported = cause;
    }
    return String.valueOf(reported.getMessage());
  }
}
