package io.flotilla.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.codec.MalformedDataException;
import io.flotilla.common.messaging.Endpoint;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Every codec of the product: those of all peer endpoints, log entries, snapshots and files. */
class CodecFuzzTest {
  private static final int SEEDS_PER_CODEC = 12;

  /** By the name of their type. */
  private static final SortedMap<String, TypedCodec<?>> CODECS_BY_NAME = findCodecs();

  private static final List<TypedCodec<?>> CODECS = List.copyOf(CODECS_BY_NAME.values());

  private record TypedCodec<T>(Class<T> type, Codec<T> codec) {
    byte[] tryEncodeSample(SampleValues samples) {
      T value = samples.tryCreateValue(type);
      return value == null ? null : codec.encode(value, 1);
    }

    void checkInput(ByteBuffer input) {
      int inputBytes = input.remaining();
      T value;
      try {
        value = codec.decode(input);
      } catch (MalformedDataException _) {
        return;
      }
      byte[] encoded = codec.encode(value);
      // A malformed UTF-8 byte becomes a replacement character of 3 bytes.
      assertThat(encoded.length).isLessThanOrEqualTo(3 * inputBytes);
      assertThat(codec.encode(codec.decode(encoded))).isEqualTo(encoded);
    }
  }

  static List<byte[]> listSeeds() {
    SampleValues samples = new SampleValues(1);
    List<byte[]> seeds = new ArrayList<>();
    for (int i = 0; i < CODECS.size() * SEEDS_PER_CODEC; i++) {
      byte[] seed = CODECS.get(i % CODECS.size()).tryEncodeSample(samples);
      if (seed != null) {
        seed[0] = (byte) (i % CODECS.size());
        seeds.add(seed);
      }
    }
    return seeds;
  }

  @Test
  void findsCodecsOfAllModules() {
    assertThat(CODECS_BY_NAME)
        .hasSizeLessThanOrEqualTo(256)
        .containsKeys(
            "io.flotilla.node.replica.RaftNetwork$Frame",
            "io.flotilla.node.persistence.WalRecord",
            "io.flotilla.transfer.TransferProtocol$RangesRequest",
            "io.flotilla.cluster.protocol.NodeReport",
            "io.flotilla.catalog.admin.AdminRequest");
  }

  /** The first byte selects the codec. */
  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "60s")
  void decodesOrRefuses(byte[] input) {
    if (input != null && input.length > 0) {
      CODECS
          .get(Byte.toUnsignedInt(input[0]) % CODECS.size())
          .checkInput(ByteBuffer.wrap(input).position(1));
    }
  }

  /** Codecs and endpoints are constants, so a new one is fuzzed without a change here. */
  private static SortedMap<String, TypedCodec<?>> findCodecs() {
    SortedMap<String, TypedCodec<?>> codecs = new TreeMap<>();
    for (JavaClass owner : new ClassFileImporter().importPackages("io.flotilla")) {
      for (JavaField field : owner.getFields()) {
        if (field.getModifiers().contains(JavaModifier.STATIC)
            && field.getRawType().getSimpleName().matches("Codec|.*Endpoint")) {
          collectCodecs(readField(field.reflect(), null), codecs);
        }
      }
    }
    return codecs;
  }

  private static void collectCodecs(Object value, Map<String, TypedCodec<?>> codecs) {
    for (Field field : value.getClass().getDeclaredFields()) {
      if (value instanceof Codec<?> && field.getName().equals("type")) {
        addCodec((Class<?>) readField(field, value), codecs);
      } else if (field.getType() == Codec.class || field.getType() == Endpoint.class) {
        collectCodecs(readField(field, value), codecs);
      }
    }
  }

  private static <T> void addCodec(Class<T> type, Map<String, TypedCodec<?>> codecs) {
    codecs.put(type.getName(), new TypedCodec<>(type, Codec.create(type)));
  }

  private static Object readField(Field field, Object owner) {
    try {
      field.setAccessible(true);
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot read field=" + field, e);
    }
  }
}
