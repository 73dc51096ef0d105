package io.flotilla.cli.formats;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.messaging.Endpoint;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Renders samples of all codecs and endpoints. A line has a name, the bytes and the value. */
final class GoldenFile {
  private final Map<String, Codec<?>> codecs = new TreeMap<>();

  /** Finds the codecs and endpoints in the static fields of {@code classes}. */
  GoldenFile(List<Class<?>> classes) throws ReflectiveOperationException {
    for (Class<?> owner : classes) {
      for (Field field : owner.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())
            && field.getType().getName().matches("io\\.flotilla\\..*(Codec|Endpoint)")) {
          field.setAccessible(true);
          addCodecs(owner.getSimpleName() + "." + field.getName(), field.get(null));
        }
      }
    }
  }

  List<String> renderLines(int version) throws ReflectiveOperationException {
    List<String> lines = new ArrayList<>();
    for (Map.Entry<String, Codec<?>> entry : codecs.entrySet()) {
      @SuppressWarnings("unchecked") // The samples have the codec's type.
      var codec = (Codec<Object>) entry.getValue();
      for (var sample :
          new FormatSamples(version).createSamples((Class<?>) readField(codec, "type"), 1)) {
        byte[] bytes = codec.encode(sample.value(), 0, version);
        if (!Arrays.equals(bytes, codec.encode(codec.decode(bytes), 0, version))) {
          throw new AssertionError("Decoding changes a value: sample=" + sample.text());
        }
        lines.add(
            String.join("\t", entry.getKey(), HexFormat.of().formatHex(bytes), sample.text()));
      }
    }
    return lines;
  }

  private void addCodecs(String name, Object value) throws ReflectiveOperationException {
    switch (value) {
      case Codec<?> codec -> codecs.put(name, codec);
      case Endpoint<?, ?> endpoint -> {
        codecs.put(endpoint.name() + " request", endpoint.requestCodec());
        codecs.put(endpoint.name() + " response", endpoint.responseCodec());
      }
      default -> {
        for (var component : value.getClass().getRecordComponents()) {
          addCodecs(name, readField(value, component.getName()));
        }
      }
    }
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
