package io.flotilla.server.transport;

import io.flotilla.common.runtime.Transport;
import io.flotilla.server.runtime.NodeThread;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import java.net.ProtocolException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The receiving end of a peer connection. It never writes. */
final class InboundHandler extends ConnectionHandler {
  private final BiConsumer<String, byte[]> frameConsumer;
  private final FrameDecoder decoder = new FrameDecoder();
  private @Nullable String senderAddress;

  InboundHandler(NodeThread nodeThread, BiConsumer<String, byte[]> frameConsumer) {
    super(nodeThread);
    this.frameConsumer = frameConsumer;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf source)
      throws ProtocolException {
    while (source.isReadable()) {
      int maxFrameBytes = senderAddress == null ? Handshake.MAX_BYTES : Transport.MAX_FRAME_BYTES;
      byte[] frame = decoder.readFrame(source, maxFrameBytes);
      if (frame == null) {
        return;
      }
      if (senderAddress == null) {
        senderAddress = Handshake.decodeSenderAddress(frame);
      } else {
        frameConsumer.accept(senderAddress, frame);
      }
    }
  }
}
