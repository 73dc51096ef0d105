package io.flotilla.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private static final int MAX_FRAME_BYTES = 1 << 20;

  @Test
  void decodesFramesAcrossChunkAndReadBoundaries() throws ProtocolException {
    Random random = new Random(1);
    // The second header starts at each position around the end of the first chunk.
    for (int slackBytes = 0; slackBytes < 30; slackBytes++) {
      List<byte[]> frames =
          List.of(new byte[FrameQueue.CHUNK_BYTES - slackBytes], new byte[0], new byte[5]);
      frames.forEach(random::nextBytes);
      ByteBuf stream = encodeFrames(frames);
      FrameDecoder decoder = new FrameDecoder();
      List<byte[]> decodedFrames = new ArrayList<>();
      while (stream.isReadable()) {
        ByteBuf source = stream.readSlice(Math.min(stream.readableBytes(), random.nextInt(1, 12)));
        while (source.isReadable()) {
          byte[] frame = decoder.readFrame(source, MAX_FRAME_BYTES);
          if (frame != null) {
            decodedFrames.add(frame);
          }
        }
      }
      assertThat(decodedFrames).containsExactlyElementsOf(frames);
    }
  }

  @Test
  void refusesAlteredFrame() {
    ByteBuf stream = encodeFrames(List.of(new byte[10])).setByte(12, 1);

    assertThatThrownBy(() -> new FrameDecoder().readFrame(stream, MAX_FRAME_BYTES))
        .hasMessageContaining("checksum mismatch");
  }

  @Test
  void refusesLengthAboveLimit() {
    ByteBuf stream = Unpooled.buffer().writeInt(MAX_FRAME_BYTES + 1).writeInt(0);

    assertThatThrownBy(() -> new FrameDecoder().readFrame(stream, MAX_FRAME_BYTES))
        .hasMessageContaining("frameBytes=1048577");
  }

  static ByteBuf encodeFrames(List<byte[]> frames) {
    FrameQueue queue = new FrameQueue();
    frames.forEach(queue::addFrame);
    ByteBuf stream = Unpooled.buffer();
    while (!queue.isEmpty()) {
      ByteBuf chunk = queue.takeChunk(ByteBufAllocator.DEFAULT);
      stream.writeBytes(chunk);
      chunk.release();
    }
    return stream;
  }
}
