package io.flotilla.kafka.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Sends the first byte of the next response early, and removes it from that response. The network
 * can deliver a request long before the FIN that follows it, but a closed socket never acknowledges
 * new data.
 */
final class ConnectionProbe extends ChannelOutboundHandlerAdapter {
  private final byte firstByte;
  private @Nullable ChannelFuture write;

  private ConnectionProbe(byte firstByte) {
    this.firstByte = firstByte;
  }

  /** Called on the event loop, when all earlier responses have been written to {@code channel}. */
  static ConnectionProbe sendProbe(Channel channel, byte firstByte) {
    var probe = new ConnectionProbe(firstByte);
    ChannelPipeline pipeline = channel.pipeline();
    ChannelHandlerContext tlsContext = pipeline.context(SslHandler.class);
    if (tlsContext == null) {
      pipeline.addFirst(probe);
    } else {
      pipeline.addAfter(tlsContext.name(), null, probe);
    }
    return probe;
  }

  /** Returns whether the kernel has taken the byte. */
  boolean isWritten() {
    return write != null && write.isSuccess();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    write = context.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {firstByte}));
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws IOException {
    ByteBuf response = (ByteBuf) message;
    byte actualByte = response.readByte();
    if (actualByte != firstByte) {
      response.release();
      var _ = context.close();
      throw new IOException(
          "The response does not begin with the byte that was sent: sent=%d actual=%d"
              .formatted(firstByte, actualByte));
    }
    context.pipeline().remove(this);
    var _ = context.write(response, promise);
  }
}
