package io.flotilla.kafka.batch;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * Writes one zstd frame that declares the size of its content, which the library's stream cannot.
 * Without that size, kafka-python decompresses at most 1 MiB, and librdkafka has to guess it.
 */
final class ZstdEncoder extends OutputStream {
  private static final int BUFFER_BYTES = 32 * 1024;

  /** librdkafka's maximum. */
  private static final int HIGH_LEVEL = 12;

  /** 8 MiB, as at level 19. The format recommends that every decoder supports this window. */
  private static final int HIGH_WINDOW_BITS = 23;

  /** A thread has one open encoder at a time. Only a collection frees a direct buffer. */
  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(2 * BUFFER_BYTES));

  private final ZstdCompressCtx context = new ZstdCompressCtx();
  private final ByteBuffer input = BUFFERS.get().slice(0, BUFFER_BYTES);
  private final ByteBuffer output = BUFFERS.get().slice(BUFFER_BYTES, BUFFER_BYTES);
  private final OutputStream target;
  private long remainingBytes;

  ZstdEncoder(OutputStream target, boolean highLevel, long contentBytes) {
    this.target = target;
    remainingBytes = contentBytes;
    context.setLevel(highLevel ? HIGH_LEVEL : Zstd.defaultCompressionLevel());
    if (highLevel) {
      context.setLong(HIGH_WINDOW_BITS);
    }
    context.setPledgedSrcSize(contentBytes);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source, int position, int length) throws IOException {
    for (int copiedBytes = 0; copiedBytes < length; copiedBytes += input.limit()) {
      input
          .clear()
          .put(source, position + copiedBytes, Math.min(length - copiedBytes, BUFFER_BYTES))
          .flip();
      while (input.hasRemaining()) {
        compressInput(EndDirective.CONTINUE);
      }
    }
    remainingBytes -= length;
  }

  /** Leaves the frame incomplete if content is missing. */
  @Override
  public void close() throws IOException {
    try (context) {
      for (boolean finished = remainingBytes > 0; !finished; ) {
        finished = compressInput(EndDirective.END);
      }
    }
  }

  private boolean compressInput(EndDirective directive) throws IOException {
    boolean flushed = context.compressDirectByteBufferStream(output.clear(), input, directive);
    byte[] bytes = new byte[output.position()];
    output.get(0, bytes);
    target.write(bytes);
    return flushed;
  }
}
