package io.flotilla.fuzz;

import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Creates random values of the types that a codec supports, as the seeds of a corpus. */
public final class SampleValues {
  private final RandomGenerator random;

  public SampleValues(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns null if a constructor refuses the random components. */
  public <T> T tryCreateValue(Class<T> type) {
    try {
      return type.cast(createValue(type));
    } catch (InvocationTargetException _) {
      return null;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot create a value: type=" + type, e);
    }
  }

  private Object createValue(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      return arguments.length == 1
          ? List.of(createValue(arguments[0]))
          : Map.of(createValue(arguments[0]), createValue(arguments[1]));
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isRecord()) {
      return createRecord(plain);
    } else if (plain.isEnum()) {
      return pickElement(plain.getEnumConstants());
    } else if (plain.isInterface()) {
      return createValue(pickElement(plain.getPermittedSubclasses()));
    } else if (plain.isArray()) {
      return Array.newInstance(plain.componentType(), 4);
    }
    int number = random.nextInt(1, 100);
    return switch (MethodType.methodType(plain).wrap().returnType().getSimpleName()) {
      case "Boolean" -> random.nextBoolean();
      case "Short" -> Short.valueOf((short) number);
      case "Integer" -> Integer.valueOf(number);
      case "Long" -> Long.valueOf(number);
      case "Double" -> Double.valueOf(number);
      case "ByteBuffer" -> ByteBuffer.allocate(4);
      case "UUID" -> new UUID(number, number);
      default -> "text";
    };
  }

  private Object createRecord(Class<?> type) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Object[] values = new Object[components.length];
    Class<?>[] types = new Class<?>[components.length];
    for (int i = 0; i < components.length; i++) {
      types[i] = components[i].getType();
      values[i] = createValue(components[i].getGenericType());
    }
    Constructor<?> constructor = type.getDeclaredConstructor(types);
    constructor.setAccessible(true);
    return constructor.newInstance(values);
  }

  private <T> T pickElement(T[] elements) {
    return elements[random.nextInt(elements.length)];
  }
}
