package io.flotilla.kafka.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes the primitive types whose encoding depends on whether a version is flexible. */
public final class WireWriter {
  private final ByteBuf output;
  private final boolean flexible;

  public WireWriter(ByteBuf output, boolean flexible) {
    this.output = output;
    this.flexible = flexible;
  }

  /** Writes a response header, and returns the position to pass to {@link #finishFrame}. */
  public static int startFrame(ByteBuf output, int correlationId, boolean flexibleHeader) {
    int framePosition = output.writerIndex();
    output.writeInt(0).writeInt(correlationId);
    if (flexibleHeader) {
      output.writeByte(0);
    }
    return framePosition;
  }

  public static void finishFrame(ByteBuf output, int framePosition) {
    output.setInt(framePosition, output.writerIndex() - framePosition - Integer.BYTES);
  }

  public void writeArrayLength(int length) {
    if (flexible) {
      writeUnsignedVarint(length + 1);
    } else {
      output.writeInt(length);
    }
  }

  public void writeIntArray(List<Integer> values) {
    writeArrayLength(values.size());
    for (int i = 0; i < values.size(); i++) {
      output.writeInt(values.get(i));
    }
  }

  public void writeString(@Nullable String value) {
    if (value == null) {
      writeStringLength(-1);
      return;
    }
    int length = ByteBufUtil.utf8Bytes(value);
    writeStringLength(length);
    ByteBufUtil.reserveAndWriteUtf8(output, value, length);
  }

  /** The inverse of {@link WireReader#readNullableName}. */
  public void writeName(String name) {
    writeStringLength(name.length());
    output.writeCharSequence(name, ISO_8859_1);
  }

  public void writeUuid(UUID value) {
    output.writeLong(value.getMostSignificantBits()).writeLong(value.getLeastSignificantBits());
  }

  public void writeNoTaggedFields() {
    if (flexible) {
      output.writeByte(0);
    }
  }

  /** Ends a structure with one tagged field, and releases {@code value}. */
  public void writeOnlyTaggedField(int tag, ByteBuf value) {
    writeUnsignedVarint(1);
    writeUnsignedVarint(tag);
    writeUnsignedVarint(value.readableBytes());
    output.writeBytes(value);
    value.release();
  }

  private void writeStringLength(int length) {
    if (flexible) {
      writeUnsignedVarint(length + 1);
    } else {
      output.writeShort(length);
    }
  }

  private void writeUnsignedVarint(int value) {
    int remainder = value;
    while ((remainder & ~0x7f) != 0) {
      output.writeByte((remainder & 0x7f) | 0x80);
      remainder >>>= 7;
    }
    output.writeByte(remainder);
  }
}
