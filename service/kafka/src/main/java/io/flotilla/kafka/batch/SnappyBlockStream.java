package io.flotilla.kafka.batch;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.xerial.snappy.Snappy;

/**
 * Decompresses both Snappy formats that Kafka clients send: one raw block, or snappy-java's
 * sequence of blocks. The library's own stream allocates whatever length a block declares.
 */
final class SnappyBlockStream extends InputStream {
  static final byte[] FRAMING_MAGIC = {(byte) 0x82, 'S', 'N', 'A', 'P', 'P', 'Y', 0};
  private static final int FRAMING_HEADER_BYTES = 16;

  /** The densest Snappy element takes 3 bytes and produces 64. */
  private static final long MAX_EXPANSION_FACTOR = 22;

  private final byte[] bytes;
  private final ByteBuffer input;
  private final boolean framed;
  private ByteBuffer block = ByteBuffer.allocate(0);

  SnappyBlockStream(byte[] bytes, int start) {
    this.bytes = bytes;
    input = ByteBuffer.wrap(bytes).position(start);
    framed =
        input.remaining() >= FRAMING_HEADER_BYTES
            && Arrays.equals(
                bytes, start, start + FRAMING_MAGIC.length, FRAMING_MAGIC, 0, FRAMING_MAGIC.length);
    if (framed) {
      input.position(start + FRAMING_HEADER_BYTES);
    }
  }

  @Override
  public int read() throws IOException {
    return hasMoreBytes() ? Byte.toUnsignedInt(block.get()) : -1;
  }

  @Override
  public int read(byte[] target, int position, int maxLength) throws IOException {
    if (!hasMoreBytes()) {
      return -1;
    }
    int length = Math.min(maxLength, block.remaining());
    block.get(target, position, length);
    return length;
  }

  private boolean hasMoreBytes() throws IOException {
    while (!block.hasRemaining() && input.hasRemaining()) {
      decompressBlock();
    }
    return block.hasRemaining();
  }

  private void decompressBlock() throws IOException {
    int compressedBytes = framed ? input.getInt() : input.remaining();
    if (compressedBytes <= 0 || compressedBytes > input.remaining()) {
      throw new IOException(
          "Invalid Snappy block: compressedBytes=%d remainingBytes=%d"
              .formatted(compressedBytes, input.remaining()));
    }
    int blockBytes = Snappy.uncompressedLength(bytes, input.position(), compressedBytes);
    if (blockBytes < 0 || blockBytes > MAX_EXPANSION_FACTOR * compressedBytes) {
      throw new IOException(
          "Invalid Snappy block: compressedBytes=%d declaredBytes=%d"
              .formatted(compressedBytes, Integer.toUnsignedLong(blockBytes)));
    }
    if (block.capacity() < blockBytes) {
      block = ByteBuffer.allocate(blockBytes);
    }
    Snappy.uncompress(bytes, input.position(), compressedBytes, block.array(), 0);
    block.clear().limit(blockBytes);
    input.position(input.position() + compressedBytes);
  }
}
