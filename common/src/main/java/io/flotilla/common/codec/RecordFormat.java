package io.flotilla.common.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A record's components in declaration order. A presence byte precedes each nullable one. */
final class RecordFormat implements ValueFormat {
  private record Component(Method accessor, ValueFormat format, boolean nullable) {
    @Nullable Object getValue(Object record) {
      try {
        return accessor.invoke(record);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("Cannot call accessor=" + accessor, e);
      }
    }
  }

  private final Component[] components;
  private final Constructor<?> constructor;

  RecordFormat(Class<?> type) {
    RecordComponent[] declared = requireNonNull(type.getRecordComponents());
    components = new Component[declared.length];
    Class<?>[] parameterTypes = new Class<?>[declared.length];
    for (int i = 0; i < declared.length; i++) {
      Method accessor = declared[i].getAccessor();
      accessor.setAccessible(true);
      parameterTypes[i] = declared[i].getType();
      components[i] =
          new Component(
              accessor,
              CompositeFormats.createFormat(declared[i].getGenericType()),
              declared[i].getAnnotatedType().isAnnotationPresent(Nullable.class));
    }
    try {
      constructor = type.getDeclaredConstructor(parameterTypes);
    } catch (NoSuchMethodException e) {
      throw new LinkageError("No canonical constructor: type=" + type, e);
    }
    constructor.setAccessible(true);
  }

  @Override
  public int getSize(Object record) {
    int size = 0;
    for (Component component : components) {
      Object value = component.getValue(record);
      if (value == null && !component.nullable) {
        throw new IllegalArgumentException("Null value: component=" + component.accessor);
      }
      size += (component.nullable ? 1 : 0) + (value == null ? 0 : component.format.getSize(value));
    }
    return size;
  }

  @Override
  public void write(Object record, ByteBuffer target) {
    for (Component component : components) {
      Object value = component.getValue(record);
      if (component.nullable) {
        target.put((byte) (value == null ? 0 : 1));
      }
      if (value != null) {
        component.format.write(value, target);
      }
    }
  }

  @Override
  public Object read(ByteBuffer source) {
    Object[] values = new Object[components.length];
    for (int i = 0; i < values.length; i++) {
      if (!components[i].nullable || source.get() != 0) {
        values[i] = components[i].format.read(source);
      }
    }
    try {
      return constructor.newInstance(values);
    } catch (InvocationTargetException e) {
      throw new MalformedDataException("Invalid components: type=" + constructor.getName(), e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot call constructor=" + constructor, e);
    }
  }
}
