package io.flotilla.common.codec;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * Encodes a record, or a sealed interface of records, in big-endian binary form. Thread-safe.
 *
 * <p>Components can be {@code boolean}, {@code short}, {@code int}, {@code long}, {@code double}
 * and their boxes, {@code String}, {@code UUID}, {@code byte[]}, {@code int[]}, {@code long[]},
 * enums, lists, maps, records and sealed interfaces. A record component can be {@code @Nullable}.
 * Types must not be recursive. Decoded maps keep their order.
 *
 * <p>Components are written in declaration order, and enum constants and sealed subtypes as the
 * hash code of their name. So reordering components or renaming a subtype changes the format.
 */
public final class Codec<T> {
  private final Class<T> type;
  private final ValueFormat format;

  private Codec(Class<T> type) {
    this.type = type;
    this.format = CompositeFormats.createFormat(type);
  }

  /** Inspects {@code type} by reflection. Keep the result in a static field. */
  public static <T> Codec<T> create(Class<T> type) {
    return new Codec<>(type);
  }

  public byte[] encode(T value) {
    return encode(value, 0);
  }

  /** Returns an array that holds {@code value} after {@code headerBytes} zeros. */
  public byte[] encode(T value, int headerBytes) {
    byte[] bytes = new byte[headerBytes + format.getSize(value)];
    format.write(value, ByteBuffer.wrap(bytes).position(headerBytes));
    return bytes;
  }

  public T decode(byte[] bytes) {
    return decode(ByteBuffer.wrap(bytes));
  }

  /**
   * Decodes all remaining bytes of {@code source}. Allocation is proportional to their count.
   *
   * @throws MalformedDataException if they are not exactly one value
   */
  public T decode(ByteBuffer source) {
    try {
      T value = type.cast(format.read(source));
      if (source.hasRemaining()) {
        throw new MalformedDataException(
            "Trailing bytes: type=%s byteCount=%d".formatted(type.getName(), source.remaining()));
      }
      return value;
    } catch (BufferUnderflowException e) {
      throw new MalformedDataException("Truncated value: type=" + type.getName(), e);
    }
  }
}
