package io.flotilla.common.codec;

import io.flotilla.schema.FormatVersion;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * Encodes a record, or a sealed interface of records, in big-endian binary form. Thread-safe.
 *
 * <p>Components can be {@code boolean}, {@code short}, {@code int}, {@code long}, {@code double}
 * and their boxes, {@code String}, {@code UUID}, {@code byte[]}, {@code int[]}, {@code long[]},
 * enums, lists, maps, records and sealed interfaces. A record component can be {@code @Nullable}.
 * Types must not be recursive. Decoded maps keep their order. A {@code ByteBuffer} has the encoding
 * of a {@code byte[]}, and is decoded without a copy, as a slice of the input.
 *
 * <p>Components are written in declaration order, and enum constants and sealed subtypes as their
 * {@link Tag}. A value is written in the lowest format version that can represent it (see {@link
 * Since}), so nothing is omitted, and an older release reads whatever uses no newer feature.
 */
public final class Codec<T> {
  /**
   * Precedes a value of a version above 1, with that version in the last byte. It is negative and
   * no tag, whereas a value of version 1 begins with a tag, a flag, a count, an ID or an index.
   */
  public static final long VERSION_PREFIX = 0xf1464c5456a59c00L;

  private static final long VERSION_MASK = 0xff;

  private final Class<T> type;
  private final boolean extended;
  private final ValueFormat format;

  private Codec(Class<T> type) {
    this.type = type;
    this.format = CompositeFormats.getFormat(type);
    this.extended = format.isExtended();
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
    return encode(value, headerBytes, FormatVersion.FIRST);
  }

  /** Uses at least {@code minVersion}, even if a lower version can represent {@code value}. */
  public byte[] encode(T value, int headerBytes, int minVersion) {
    int version =
        extended && minVersion < FormatVersion.LATEST
            ? Math.max(minVersion, format.getRequiredVersion(value))
            : minVersion;
    int prefixBytes = version == FormatVersion.FIRST ? 0 : Long.BYTES;
    byte[] bytes = new byte[headerBytes + prefixBytes + format.getSize(value, version)];
    ByteBuffer target = ByteBuffer.wrap(bytes).position(headerBytes);
    if (prefixBytes > 0) {
      target.putLong(VERSION_PREFIX | version);
    }
    format.write(value, version, target);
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
      T value = type.cast(format.read(readVersion(source), source));
      if (source.hasRemaining()) {
        throw new MalformedDataException(
            "Trailing bytes: type=%s byteCount=%d".formatted(type.getName(), source.remaining()));
      }
      return value;
    } catch (BufferUnderflowException e) {
      throw new MalformedDataException("Truncated value: type=" + type.getName(), e);
    }
  }

  /** Returns the format version of the value at the position of {@code source}, which stays. */
  public static int peekVersion(ByteBuffer source) {
    long prefix = source.remaining() < Long.BYTES ? 0 : source.getLong(source.position());
    return (prefix & ~VERSION_MASK) == VERSION_PREFIX
        ? Math.max(FormatVersion.FIRST, (int) (prefix & VERSION_MASK))
        : FormatVersion.FIRST;
  }

  private static int readVersion(ByteBuffer source) {
    int version = peekVersion(source);
    if (version > FormatVersion.LATEST) {
      throw new MalformedDataException(
          "The data has format version %d, but this release reads versions up to %d"
              .formatted(version, FormatVersion.LATEST));
    }
    if (version > FormatVersion.FIRST) {
      source.position(source.position() + Long.BYTES);
    }
    return version;
  }
}
