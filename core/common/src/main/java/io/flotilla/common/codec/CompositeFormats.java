package io.flotilla.common.codec;

import io.flotilla.schema.FormatVersion;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Formats of lists and maps, and the choice of a format for a type. */
final class CompositeFormats {
  private static final ClassValue<RecordFormat> RECORD_FORMATS =
      new ClassValue<>() {
        @Override
        protected RecordFormat computeValue(Class<?> type) {
          return RecordFormat.create(type);
        }
      };

  private CompositeFormats() {}

  static ValueFormat getFormat(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType().equals(List.class)) {
        return new ListFormat(getFormat(arguments[0]));
      }
      if (generic.getRawType().equals(Map.class)) {
        return new MapFormat(getFormat(arguments[0]), getFormat(arguments[1]));
      }
    } else if (type instanceof Class<?> plain) {
      ValueFormat scalar = ScalarFormats.findFormat(plain);
      if (scalar != null) {
        return scalar;
      }
      if (plain.isRecord()) {
        return RECORD_FORMATS.get(plain);
      }
      if (plain.isEnum()) {
        return TaggedFormat.createForEnum(plain);
      }
      if (plain.isSealed()) {
        return TaggedFormat.createForSealedInterface(plain);
      }
    }
    throw new IllegalArgumentException("No binary format: type=" + type);
  }

  private static int getHighestVersion(ValueFormat format, Collection<?> values) {
    int version = FormatVersion.FIRST;
    for (Object value : values) {
      version = Math.max(version, format.getRequiredVersion(value));
    }
    return version;
  }

  private record ListFormat(ValueFormat elementFormat) implements ValueFormat {
    @Override
    public int getSize(Object value, int version) {
      int size = 4;
      for (Object element : (List<?>) value) {
        size += elementFormat.getSize(element, version);
      }
      return size;
    }

    @Override
    public void write(Object value, int version, ByteBuffer target) {
      List<?> list = (List<?>) value;
      target.putInt(list.size());
      for (Object element : list) {
        elementFormat.write(element, version, target);
      }
    }

    @Override
    public Object read(int version, ByteBuffer source) {
      Object[] elements = new Object[ScalarFormats.readCount(source, 1)];
      for (int i = 0; i < elements.length; i++) {
        elements[i] = elementFormat.read(version, source);
      }
      return List.of(elements);
    }

    @Override
    public int getRequiredVersion(Object value) {
      return getHighestVersion(elementFormat, (List<?>) value);
    }

    @Override
    public boolean isExtended() {
      return elementFormat.isExtended();
    }

    @Override
    public Object findEmptyValue() {
      return List.of();
    }
  }

  private record MapFormat(ValueFormat keyFormat, ValueFormat valueFormat) implements ValueFormat {
    @Override
    public int getSize(Object value, int version) {
      int size = 4;
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
        size +=
            keyFormat.getSize(entry.getKey(), version)
                + valueFormat.getSize(entry.getValue(), version);
      }
      return size;
    }

    @Override
    public void write(Object value, int version, ByteBuffer target) {
      Map<?, ?> map = (Map<?, ?>) value;
      target.putInt(map.size());
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        keyFormat.write(entry.getKey(), version, target);
        valueFormat.write(entry.getValue(), version, target);
      }
    }

    @Override
    public Object read(int version, ByteBuffer source) {
      Map<Object, Object> map = new LinkedHashMap<>();
      for (int count = ScalarFormats.readCount(source, 1); count > 0; count--) {
        map.put(keyFormat.read(version, source), valueFormat.read(version, source));
      }
      return Collections.unmodifiableMap(map);
    }

    @Override
    public int getRequiredVersion(Object value) {
      Map<?, ?> map = (Map<?, ?>) value;
      return Math.max(
          getHighestVersion(keyFormat, map.keySet()), getHighestVersion(valueFormat, map.values()));
    }

    @Override
    public boolean isExtended() {
      return keyFormat.isExtended() || valueFormat.isExtended();
    }

    @Override
    public Object findEmptyValue() {
      return Map.of();
    }
  }
}
