package io.flotilla.cli.formats;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Creates values that together have every subtype, constant and component of a type in one format
 * version. Their bytes do not depend on Java names, and their text shows which component has which
 * value.
 */
record FormatSamples(int version) {
  record Sample(Object value, String text) {}

  List<Sample> createSamples(Type type, int number) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      return List.of(createCollection(generic.getActualTypeArguments(), number));
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isRecord()) {
      return createRecords(plain);
    }
    if (plain.isEnum() || plain.isInterface()) {
      Map<Integer, List<Sample>> samplesByTag = new TreeMap<>();
      addVariants(plain, samplesByTag);
      return samplesByTag.values().stream().flatMap(List::stream).toList();
    }
    Object value =
        switch (plain.getSimpleName()) {
          case "boolean", "Boolean" -> number % 2 == 1;
          case "short", "Short" -> (short) number;
          case "int", "Integer" -> number;
          case "long", "Long" -> (long) number;
          case "double", "Double" -> (double) number;
          case "String" -> Integer.toString(number);
          case "UUID" -> new UUID(0, number);
          case "byte[]" -> new byte[] {(byte) number};
          case "ByteBuffer" -> ByteBuffer.wrap(new byte[] {(byte) number});
          case "int[]" -> new int[] {number};
          case "long[]" -> new long[] {number};
          default -> throw new IllegalArgumentException("No sample: type=" + type);
        };
    return List.of(new Sample(value, Integer.toString(number)));
  }

  private Sample createCollection(Type[] arguments, int number)
      throws ReflectiveOperationException {
    List<Sample> elements = createSamples(arguments[0], number);
    if (arguments.length == 1) {
      return new Sample(
          elements.stream().map(Sample::value).toList(),
          elements.stream().map(Sample::text).toList().toString());
    }
    List<Sample> values = createSamples(arguments[1], number + 1);
    Map<Object, Object> map = new LinkedHashMap<>();
    var text = new StringJoiner(", ", "{", "}");
    for (int i = 0; i < Math.max(elements.size(), values.size()); i++) {
      Sample key = createSamples(arguments[0], number + i).get(i % elements.size());
      Sample value = values.get(i % values.size());
      map.put(key.value, value.value);
      text.add(key.text + ": " + value.text);
    }
    return new Sample(map, text.toString());
  }

  private void addVariants(Class<?> type, Map<Integer, List<Sample>> samplesByTag)
      throws ReflectiveOperationException {
    if (type.isEnum()) {
      for (Object constant : type.getEnumConstants()) {
        Field field = type.getField(((Enum<?>) constant).name());
        if (isPresent(field)) {
          samplesByTag.put(
              field.getAnnotation(Tag.class).value(),
              List.of(new Sample(constant, field.getName())));
        }
      }
    } else if (type.isInterface()) {
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        addVariants(subtype, samplesByTag);
      }
    } else if (isPresent(type)) {
      samplesByTag.put(type.getAnnotation(Tag.class).value(), createRecords(type));
    }
  }

  private List<Sample> createRecords(Class<?> type) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Map<String, List<Sample>> samplesByName = new LinkedHashMap<>();
    for (RecordComponent component : components) {
      if (isPresent(component)) {
        samplesByName.put(
            component.getName(),
            createSamples(component.getGenericType(), samplesByName.size() + 1));
      }
    }
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    int recordCount = samplesByName.values().stream().mapToInt(List::size).max().orElse(1);
    List<Sample> records = new ArrayList<>();
    for (int i = 0; i < recordCount; i++) {
      List<Object> arguments = new ArrayList<>();
      var text = new StringJoiner(" ", type.getSimpleName() + "(", ")");
      for (RecordComponent component : components) {
        List<Sample> samples = samplesByName.get(component.getName());
        if (samples == null) {
          arguments.add(createEmptyValue(component));
        } else {
          Sample sample = samples.get(i % samples.size());
          arguments.add(sample.value);
          text.add(component.getName() + "=" + sample.text);
        }
      }
      records.add(new Sample(constructor.newInstance(arguments.toArray()), text.toString()));
    }
    return records;
  }

  private boolean isPresent(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null || since.value() <= version;
  }

  private static Object createEmptyValue(RecordComponent component) {
    Class<?> type = component.getType();
    if (type.isPrimitive() || component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
      return Array.get(Array.newInstance(type, 1), 0);
    }
    return type.isArray()
        ? Array.newInstance(type.componentType(), 0)
        : Map.of(
                List.class,
                List.of(),
                Map.class,
                Map.of(),
                String.class,
                "",
                UUID.class,
                new UUID(0, 0))
            .get(type);
  }
}
