package io.flotilla.common.codec;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Formats of enums, lists, maps and sealed interfaces, and the choice of a format for a type. */
final class CompositeFormats {
  private CompositeFormats() {}

  static ValueFormat createFormat(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType().equals(List.class)) {
        return new ListFormat(createFormat(arguments[0]));
      }
      if (generic.getRawType().equals(Map.class)) {
        return new MapFormat(createFormat(arguments[0]), createFormat(arguments[1]));
      }
    } else if (type instanceof Class<?> plain) {
      ValueFormat scalar = ScalarFormats.findFormat(plain);
      if (scalar != null) {
        return scalar;
      }
      if (plain.isRecord()) {
        return new RecordFormat(plain);
      }
      if (plain.isEnum()) {
        return new EnumFormat(plain);
      }
      if (plain.isSealed()) {
        return new SealedFormat(plain);
      }
    }
    throw new IllegalArgumentException("No binary format: type=" + type);
  }

  private static <T> void registerTag(Int2ObjectMap<T> byTag, String name, T value) {
    if (byTag.put(name.hashCode(), value) != null) {
      throw new IllegalArgumentException("Duplicate tag: name=" + name);
    }
  }

  private static <T> T readTagged(Int2ObjectMap<T> byTag, ByteBuffer source) {
    int tag = source.getInt();
    T value = byTag.get(tag);
    if (value == null) {
      throw new MalformedDataException("Unknown subtype or constant: tag=" + tag);
    }
    return value;
  }

  private record ListFormat(ValueFormat elementFormat) implements ValueFormat {
    @Override
    public int getSize(Object value) {
      int size = 4;
      for (Object element : (List<?>) value) {
        size += elementFormat.getSize(element);
      }
      return size;
    }

    @Override
    public void write(Object value, ByteBuffer target) {
      List<?> list = (List<?>) value;
      target.putInt(list.size());
      for (Object element : list) {
        elementFormat.write(element, target);
      }
    }

    @Override
    public Object read(ByteBuffer source) {
      Object[] elements = new Object[ScalarFormats.readCount(source, 1)];
      for (int i = 0; i < elements.length; i++) {
        elements[i] = elementFormat.read(source);
      }
      return List.of(elements);
    }
  }

  private record MapFormat(ValueFormat keyFormat, ValueFormat valueFormat) implements ValueFormat {
    @Override
    public int getSize(Object value) {
      int size = 4;
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
        size += keyFormat.getSize(entry.getKey()) + valueFormat.getSize(entry.getValue());
      }
      return size;
    }

    @Override
    public void write(Object value, ByteBuffer target) {
      Map<?, ?> map = (Map<?, ?>) value;
      target.putInt(map.size());
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        keyFormat.write(entry.getKey(), target);
        valueFormat.write(entry.getValue(), target);
      }
    }

    @Override
    public Object read(ByteBuffer source) {
      Map<Object, Object> map = new LinkedHashMap<>();
      for (int count = ScalarFormats.readCount(source, 1); count > 0; count--) {
        map.put(keyFormat.read(source), valueFormat.read(source));
      }
      return Collections.unmodifiableMap(map);
    }
  }

  private static final class EnumFormat implements ValueFormat {
    private final Int2ObjectMap<Object> constantsByTag = new Int2ObjectOpenHashMap<>();

    EnumFormat(Class<?> type) {
      for (Object constant : requireNonNull(type.getEnumConstants())) {
        registerTag(constantsByTag, ((Enum<?>) constant).name(), constant);
      }
    }

    @Override
    public int getSize(Object value) {
      return 4;
    }

    @Override
    public void write(Object value, ByteBuffer target) {
      target.putInt(((Enum<?>) value).name().hashCode());
    }

    @Override
    public Object read(ByteBuffer source) {
      return readTagged(constantsByTag, source);
    }
  }

  private static final class SealedFormat implements ValueFormat {
    private final Int2ObjectMap<ValueFormat> formatsByTag = new Int2ObjectOpenHashMap<>();

    SealedFormat(Class<?> type) {
      registerSubtypes(type);
    }

    private void registerSubtypes(Class<?> type) {
      for (Class<?> subtype : requireNonNull(type.getPermittedSubclasses())) {
        if (subtype.isInterface()) {
          registerSubtypes(subtype);
        } else {
          registerTag(formatsByTag, subtype.getSimpleName(), createFormat(subtype));
        }
      }
    }

    private static int getTag(Object value) {
      return value.getClass().getSimpleName().hashCode();
    }

    @Override
    public int getSize(Object value) {
      return 4 + formatsByTag.get(getTag(value)).getSize(value);
    }

    @Override
    public void write(Object value, ByteBuffer target) {
      int tag = getTag(value);
      formatsByTag.get(tag).write(value, target.putInt(tag));
    }

    @Override
    public Object read(ByteBuffer source) {
      return readTagged(formatsByTag, source).read(source);
    }
  }
}
