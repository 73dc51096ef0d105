package io.flotilla.kafka.protocol;

import static io.flotilla.kafka.protocol.InvalidRequestException.checkRange;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Reads primitive types from a request frame. Lengths are checked before anything is allocated. */
public final class WireReader {
  private static final int NULL_LENGTH = -1;
  private static final byte[] NO_BYTES = {};

  private final ByteBuf frame;
  private final boolean flexible;

  public WireReader(ByteBuf frame, boolean flexible) {
    this.frame = frame;
    this.flexible = flexible;
  }

  public short readShort() {
    checkRemaining(Short.BYTES);
    return frame.readShort();
  }

  public int readInt() {
    checkRemaining(Integer.BYTES);
    return frame.readInt();
  }

  public int readArrayLength(String name, int maxLength) {
    int length = readLength();
    checkRange(name, length, Math.min(maxLength, frame.readableBytes()));
    return length;
  }

  /** Decodes one character per byte, so that an invalid name is echoed exactly as it was sent. */
  public @Nullable String readNullableName() {
    int length = flexible ? readUnsignedVarint() - 1 : readShort();
    if (length == NULL_LENGTH) {
      return null;
    }
    checkRange("stringLength", length, Math.min(Short.MAX_VALUE, frame.readableBytes()));
    return frame.readString(length, ISO_8859_1);
  }

  /** Returns a copy of the bytes, or an empty array for null. */
  public byte[] readBytes() {
    int length = readLength();
    if (length == NULL_LENGTH) {
      return NO_BYTES;
    }
    checkRange("bytesLength", length, frame.readableBytes());
    byte[] bytes = new byte[length];
    frame.readBytes(bytes);
    return bytes;
  }

  /** Skips what follows the correlation ID in a request header. */
  public void skipHeaderRemainder() {
    // The client ID has a two-byte length in flexible versions too.
    short clientIdLength = readShort();
    if (clientIdLength != NULL_LENGTH) {
      skipBytes("clientIdLength", clientIdLength);
    }
    skipTaggedFields();
  }

  public void skipTaggedFields() {
    if (!flexible) {
      return;
    }
    int fieldCount = readUnsignedVarint();
    checkRange("taggedFieldCount", fieldCount, frame.readableBytes());
    for (int i = 0; i < fieldCount; i++) {
      int unusedTag = readUnsignedVarint();
      skipBytes("taggedFieldLength", readUnsignedVarint());
    }
  }

  private void skipBytes(String name, int length) {
    checkRange(name, length, frame.readableBytes());
    frame.skipBytes(length);
  }

  private int readLength() {
    return flexible ? readUnsignedVarint() - 1 : readInt();
  }

  private int readUnsignedVarint() {
    int value = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      checkRemaining(1);
      byte next = frame.readByte();
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new InvalidRequestException("A varint is longer than 5 bytes");
  }

  private void checkRemaining(int fieldBytes) {
    if (frame.readableBytes() < fieldBytes) {
      throw new InvalidRequestException(
          "The request ends inside a field: fieldBytes=%d remainingBytes=%d"
              .formatted(fieldBytes, frame.readableBytes()));
    }
  }
}
