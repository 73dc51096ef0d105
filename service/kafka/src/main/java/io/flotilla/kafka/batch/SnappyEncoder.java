package io.flotilla.kafka.batch;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.xerial.snappy.Snappy;

/**
 * Writes snappy-java's sequence of blocks. Snappy has no levels, and the library skips positions
 * and ends its history every 64 KiB, so other implementations can compress better than it. This one
 * looks for a match at every position.
 */
final class SnappyEncoder extends OutputStream {
  private static final int MAX_BLOCK_BYTES = 4 << 20;
  private static final int HASH_BITS = 18;
  private static final int MIN_COPY_BYTES = 4;
  private static final int MAX_COPY_BYTES = 64;
  private static final int MAX_SHORT_DISTANCE = 0xffff;

  /** A copy above {@link #MAX_SHORT_DISTANCE} takes 5 bytes. */
  private static final int MIN_DISTANT_COPY_BYTES = 8;

  private final DataOutputStream target;
  private final ByteBuffer input;
  private final ByteBuffer output;
  private final int[] positionsByHash = new int[1 << HASH_BITS];

  SnappyEncoder(OutputStream target, long contentBytes) throws IOException {
    input = ByteBuffer.allocate(Math.clamp(contentBytes, 1, MAX_BLOCK_BYTES));
    output =
        ByteBuffer.allocate(Snappy.maxCompressedLength(input.capacity()))
            .order(ByteOrder.LITTLE_ENDIAN);
    this.target = new DataOutputStream(target);
    target.write(SnappyBlockStream.FRAMING_MAGIC);
    // The version of the framing, and the lowest compatible one.
    this.target.writeInt(1);
    this.target.writeInt(1);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source, int position, int length) throws IOException {
    for (int copiedBytes = 0; copiedBytes < length; ) {
      if (!input.hasRemaining()) {
        writeBlock();
      }
      int partBytes = Math.min(length - copiedBytes, input.remaining());
      input.put(source, position + copiedBytes, partBytes);
      copiedBytes += partBytes;
    }
  }

  @Override
  public void close() throws IOException {
    writeBlock();
    target.close();
  }

  private void writeBlock() throws IOException {
    int limit = input.position();
    for (int rest = limit; rest > 0; rest >>>= 7) {
      output.put((byte) (rest < 0x80 ? rest : rest | 0x80));
    }
    Arrays.fill(positionsByHash, 0);
    int literalStart = 0;
    int lastDistance = 0;
    for (int position = 0; position + MIN_COPY_BYTES <= limit; position++) {
      int hash = (input.getInt(position) * 0x9e3779b1) >>> (Integer.SIZE - HASH_BITS);
      int distance = position - positionsByHash[hash];
      positionsByHash[hash] = position;
      if (position < literalStart) {
        continue;
      }
      // The table has lost most positions of a distant repetition.
      if (countEqualBytes(position, lastDistance) > countEqualBytes(position, distance)) {
        distance = lastDistance;
      }
      int matchBytes = countEqualBytes(position, distance);
      if (matchBytes >= (distance > MAX_SHORT_DISTANCE ? MIN_DISTANT_COPY_BYTES : MIN_COPY_BYTES)) {
        putLiteral(literalStart, position - literalStart);
        putCopy(distance, matchBytes);
        literalStart = position + matchBytes;
        lastDistance = distance;
      }
    }
    putLiteral(literalStart, limit - literalStart);
    if (limit > 0) {
      target.writeInt(output.position());
      target.write(output.array(), 0, output.position());
    }
    input.clear();
    output.clear();
  }

  private int countEqualBytes(int position, int distance) {
    int maxBytes = distance == 0 ? 0 : Math.min(MAX_COPY_BYTES, input.position() - position);
    byte[] bytes = input.array();
    int earlier = position - distance;
    int index =
        Arrays.mismatch(bytes, position, position + maxBytes, bytes, earlier, earlier + maxBytes);
    return index < 0 ? maxBytes : index;
  }

  /** The tags 60 to 62 announce a length of 1 to 3 bytes. */
  private void putLiteral(int position, int length) {
    if (length > 60) {
      int lengthBytes = Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(length - 1), 8);
      output.put((byte) ((59 + lengthBytes) << 2));
      for (int index = 0; index < lengthBytes; index++) {
        output.put((byte) ((length - 1) >>> (8 * index)));
      }
    } else if (length > 0) {
      output.put((byte) ((length - 1) << 2));
    }
    output.put(input.array(), position, length);
  }

  private void putCopy(int distance, int length) {
    if (length < 12 && distance < 2048) {
      output.put((byte) ((distance >>> 8 << 5) | ((length - 4) << 2) | 1)).put((byte) distance);
    } else if (distance <= MAX_SHORT_DISTANCE) {
      output.put((byte) (((length - 1) << 2) | 2)).putShort((short) distance);
    } else {
      output.put((byte) (((length - 1) << 2) | 3)).putInt(distance);
    }
  }
}
