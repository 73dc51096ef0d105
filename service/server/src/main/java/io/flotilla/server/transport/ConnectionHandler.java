package io.flotilla.server.transport;

import io.flotilla.server.runtime.NodeThread;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutException;
import java.io.IOException;
import java.net.ProtocolException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes a peer connection after a network or protocol error, and stops the node after others. */
abstract class ConnectionHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionHandler.class);

  private final NodeThread nodeThread;

  ConnectionHandler(NodeThread nodeThread) {
    super(ByteBuf.class);
    this.nodeThread = nodeThread;
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof ProtocolException) {
      LOGGER.warn(
          "Closing a peer connection: remoteAddress={} cause={}",
          context.channel().remoteAddress(),
          cause.getMessage());
    } else if (!(cause instanceof IOException || cause instanceof ReadTimeoutException)) {
      nodeThread.failNode(cause);
    }
    var _ = context.close();
  }
}
