package io.flotilla.common.codec;

import java.lang.invoke.MethodType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Formats of primitives, strings and primitive arrays. */
final class ScalarFormats {
  private static final Map<Class<?>, ValueFormat> FORMATS = new HashMap<>();

  static {
    add(Boolean.class, _ -> 1, (v, b) -> b.put((byte) (v ? 1 : 0)), b -> b.get() != 0);
    add(Short.class, _ -> 2, (v, b) -> b.putShort(v), ByteBuffer::getShort);
    add(Integer.class, _ -> 4, (v, b) -> b.putInt(v), ByteBuffer::getInt);
    add(Long.class, _ -> 8, (v, b) -> b.putLong(v), ByteBuffer::getLong);
    add(Double.class, _ -> 8, (v, b) -> b.putDouble(v), ByteBuffer::getDouble);
    add(
        UUID.class,
        _ -> 16,
        (v, b) -> b.putLong(v.getMostSignificantBits()).putLong(v.getLeastSignificantBits()),
        b -> new UUID(b.getLong(), b.getLong()));
    add(byte[].class, v -> 4 + v.length, ScalarFormats::writeBytes, ScalarFormats::readBytes);
    add(
        ByteBuffer.class,
        v -> 4 + v.remaining(),
        (v, b) -> b.putInt(v.remaining()).put(v.duplicate()),
        ScalarFormats::readSlice);
    add(int[].class, v -> 4 + 4 * v.length, ScalarFormats::writeInts, ScalarFormats::readInts);
    add(long[].class, v -> 4 + 8 * v.length, ScalarFormats::writeLongs, ScalarFormats::readLongs);
    add(
        String.class,
        v -> 4 + v.getBytes(StandardCharsets.UTF_8).length,
        (v, b) -> writeBytes(v.getBytes(StandardCharsets.UTF_8), b),
        b -> new String(readBytes(b), StandardCharsets.UTF_8));
  }

  private ScalarFormats() {}

  static @Nullable ValueFormat findFormat(Class<?> type) {
    return FORMATS.get(MethodType.methodType(type).wrap().returnType());
  }

  /** Reads an element count and checks that the input is long enough for that many elements. */
  static int readCount(ByteBuffer source, int minElementBytes) {
    int count = source.getInt();
    if (count < 0 || count > source.remaining() / minElementBytes) {
      throw new MalformedDataException(
          "Invalid length: count=%d remainingBytes=%d".formatted(count, source.remaining()));
    }
    return count;
  }

  private static <T> void add(
      Class<T> type,
      ToIntFunction<T> sizer,
      BiConsumer<T, ByteBuffer> writer,
      Function<ByteBuffer, T> reader) {
    FORMATS.put(
        type,
        new ValueFormat() {
          @Override
          public int getSize(Object value, int version) {
            return sizer.applyAsInt(type.cast(value));
          }

          @Override
          public void write(Object value, int version, ByteBuffer target) {
            writer.accept(type.cast(value), target);
          }

          @Override
          public Object read(int version, ByteBuffer source) {
            return reader.apply(source);
          }

          @Override
          public Object findEmptyValue() {
            // Zero bytes encode it, and no empty value is longer than a UUID.
            return reader.apply(ByteBuffer.allocate(16));
          }
        });
  }

  private static void writeBytes(byte[] values, ByteBuffer target) {
    target.putInt(values.length).put(values);
  }

  private static byte[] readBytes(ByteBuffer source) {
    byte[] values = new byte[readCount(source, 1)];
    source.get(values);
    return values;
  }

  private static ByteBuffer readSlice(ByteBuffer source) {
    int lengthBytes = readCount(source, 1);
    ByteBuffer slice = source.slice(source.position(), lengthBytes);
    source.position(source.position() + lengthBytes);
    return slice;
  }

  private static void writeInts(int[] values, ByteBuffer target) {
    target.putInt(values.length).asIntBuffer().put(values);
    target.position(target.position() + 4 * values.length);
  }

  private static int[] readInts(ByteBuffer source) {
    int[] values = new int[readCount(source, 4)];
    source.asIntBuffer().get(values);
    source.position(source.position() + 4 * values.length);
    return values;
  }

  private static void writeLongs(long[] values, ByteBuffer target) {
    target.putInt(values.length).asLongBuffer().put(values);
    target.position(target.position() + 8 * values.length);
  }

  private static long[] readLongs(ByteBuffer source) {
    long[] values = new long[readCount(source, 8)];
    source.asLongBuffer().get(values);
    source.position(source.position() + 8 * values.length);
    return values;
  }
}
