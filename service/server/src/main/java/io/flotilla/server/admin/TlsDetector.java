package io.flotilla.server.admin;

import io.flotilla.security.AuditLog;
import io.flotilla.security.NodeTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Adds TLS to a connection that begins with a handshake. A plain connection gets only the health
 * checks, which load balancers send without credentials, or an error that names the remedy.
 */
final class TlsDetector extends ChannelInboundHandlerAdapter {
  private static final byte HANDSHAKE_RECORD_TYPE = 22;

  private final NodeTls tls;

  TlsDetector(NodeTls tls) {
    this.tls = tls;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    context.pipeline().remove(this);
    if (bytes.getByte(bytes.readerIndex()) == HANDSHAKE_RECORD_TYPE) {
      tls.secureAcceptedChannel(context.channel(), AuditLog.Port.ADMIN);
    }
    context.pipeline().fireChannelRead(bytes);
  }
}
