package io.flotilla.kafka.batch;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Decompresses one zstd stream after another with the same native context, because creating a
 * context costs more than validating a small batch (journal/decisions/kafka-produce-path.md). It
 * lasts as long as its thread. Not thread-safe.
 */
final class ZstdDecoder extends InputStream {
  private static final int BUFFER_BYTES = 32 * 1024;
  private static final ByteBuffer NO_SOURCE = ByteBuffer.allocate(0);

  private final ZstdDecompressCtx context = new ZstdDecompressCtx();
  private final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private ByteBuffer source = NO_SOURCE;
  private boolean frameFinished;

  /** Discards the previous stream, also after an error, and returns this object. */
  InputStream openStream(byte[] bytes, int position) {
    context.reset();
    source = ByteBuffer.wrap(bytes).position(position);
    input.limit(0);
    output.limit(0);
    frameFinished = true;
    return this;
  }

  @Override
  public int read() throws IOException {
    return fillOutput() ? Byte.toUnsignedInt(output.get()) : -1;
  }

  @Override
  public int read(byte[] target, int position, int length) throws IOException {
    if (length > 0 && !fillOutput()) {
      return -1;
    }
    int readBytes = Math.min(length, output.remaining());
    output.get(target, position, readBytes);
    return readBytes;
  }

  /** Releases the batch, and keeps the context. */
  @Override
  public void close() {
    source = NO_SOURCE;
  }

  /** Returns false at the end of the last frame. */
  private boolean fillOutput() throws IOException {
    while (!output.hasRemaining()) {
      if (!input.hasRemaining()) {
        int chunkBytes = Math.min(BUFFER_BYTES, source.remaining());
        input.clear().put(source.slice(source.position(), chunkBytes)).flip();
        source.position(source.position() + chunkBytes);
      }
      boolean inputEnded = !input.hasRemaining();
      if (inputEnded && frameFinished) {
        return false;
      }
      frameFinished = context.decompressDirectByteBufferStream(output.clear(), input);
      output.flip();
      if (inputEnded && !frameFinished && !output.hasRemaining()) {
        throw new IOException("The input ends inside a zstd frame");
      }
    }
    return true;
  }
}
