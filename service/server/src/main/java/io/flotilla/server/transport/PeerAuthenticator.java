package io.flotilla.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.security.AuditLog;
import io.flotilla.security.CertificateIdentity;
import io.flotilla.security.CertificateKind;
import io.flotilla.security.UnauthenticatedChannels;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;

/**
 * Admits only node certificates to the peer port, because one authority also signs those of users.
 * It discards all input, and leaves the pipeline when the peer is admitted.
 */
final class PeerAuthenticator extends ChannelInboundHandlerAdapter {
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess())) {
      return;
    }
    CertificateIdentity identity = CertificateIdentity.findRemoteIdentity(context.channel());
    if (identity != null && identity.kind() == CertificateKind.NODE) {
      UnauthenticatedChannels.markAuthenticated(context.channel());
      context.pipeline().remove(this);
      return;
    }
    String reason =
        "The peer port accepts only node certificates, which have OU="
            + CertificateKind.NODE.getOrganizationalUnit();
    AuditLog.recordFailedAuthentication(
        AuditLog.Port.PEER,
        context.channel(),
        identity == null ? AuditLog.NO_PRINCIPAL : identity.commonName(),
        reason);
    context
        .writeAndFlush(Unpooled.copiedBuffer(reason + "\n", UTF_8))
        .addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ReferenceCountUtil.release(message);
  }
}
