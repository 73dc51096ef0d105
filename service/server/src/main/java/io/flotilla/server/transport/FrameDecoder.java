package io.flotilla.server.transport;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Copies the frames of a {@link FrameQueue} from socket buffers into their final arrays. */
final class FrameDecoder {
  /** A larger frame grows as its bytes arrive, so a length alone cannot claim more memory. */
  private static final int MAX_INITIAL_BYTES = 1 << 20;

  private final byte[] headerBytes = new byte[FrameQueue.HEADER_BYTES];
  private final ByteBuffer header = ByteBuffer.wrap(headerBytes);
  private int headerPosition;
  private byte @Nullable [] frame;
  private int framePosition;

  /** Returns the next frame, or null after consuming all of {@code source}. */
  byte @Nullable [] readFrame(ByteBuf source, int maxFrameBytes) throws ProtocolException {
    headerPosition += readAvailable(source, headerBytes, headerPosition);
    if (headerPosition < headerBytes.length) {
      return null;
    }
    int frameBytes = header.getInt(0);
    if (frameBytes < 0 || frameBytes > maxFrameBytes) {
      throw new ProtocolException(
          "Invalid frame length; is the sender a Flotilla node? frameBytes=%d maxFrameBytes=%d"
              .formatted(frameBytes, maxFrameBytes));
    }
    byte[] contents = frame == null ? new byte[Math.min(frameBytes, MAX_INITIAL_BYTES)] : frame;
    while (framePosition < frameBytes && source.isReadable()) {
      if (framePosition == contents.length) {
        contents = Arrays.copyOf(contents, Math.min(frameBytes, 2 * contents.length));
      }
      framePosition += readAvailable(source, contents, framePosition);
    }
    if (framePosition < frameBytes) {
      frame = contents;
      return null;
    }
    if (FrameQueue.computeChecksum(contents) != header.getInt(Integer.BYTES)) {
      throw new ProtocolException("Frame checksum mismatch: frameBytes=" + frameBytes);
    }
    frame = null;
    framePosition = 0;
    headerPosition = 0;
    return contents;
  }

  private static int readAvailable(ByteBuf source, byte[] target, int position) {
    int byteCount = Math.min(source.readableBytes(), target.length - position);
    source.readBytes(target, position, byteCount);
    return byteCount;
  }
}
