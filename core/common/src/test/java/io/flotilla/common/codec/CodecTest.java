package io.flotilla.common.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.schema.FormatVersion;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
  enum Level {
    @Tag(1)
    LOW,
    @Tag(2)
    HIGH
  }

  sealed interface Message {}

  @Tag(1)
  record Empty() implements Message {}

  @Tag(2)
  record Full(
      boolean flag,
      long number,
      String text,
      @Nullable UUID id,
      Level level,
      List<Integer> numbers,
      Map<String, Double> weights,
      byte @Nullable [] bytes,
      long[] words)
      implements Message {}

  @Tag(3)
  @Since(2)
  record Added() implements Message {}

  record Original(int first, String last) {}

  record Extended(
      int first,
      @Since(2) long number,
      @Since(2) boolean flag,
      @Since(2) List<Level> levels,
      @Since(2) @Nullable Original nested,
      @Since(2) byte[] bytes,
      String last) {}

  record OriginalList(List<Original> elements) {}

  record ExtendedList(List<Extended> elements) {}

  record Positive(int number) {
    Positive {
      if (number <= 0) {
        throw new IllegalArgumentException("number=" + number);
      }
    }
  }

  enum Untagged {
    CONSTANT
  }

  private static final Codec<Message> CODEC = Codec.create(Message.class);
  private static final Full FULL =
      new Full(
          true,
          -7,
          "größe",
          new UUID(1, 2),
          Level.HIGH,
          List.of(3, 4),
          Map.of("a", 0.5),
          null,
          new long[] {9, -9});

  @Test
  void decodesWhatItEncodes() {
    assertThat(CODEC.decode(CODEC.encode(new Empty()))).isEqualTo(new Empty());
    assertThat(CODEC.decode(CODEC.encode(FULL))).usingRecursiveComparison().isEqualTo(FULL);
  }

  @Test
  void rejectsEveryTruncationAndTrailingBytes() {
    byte[] bytes = CODEC.encode(FULL);
    for (int length = 0; length <= bytes.length + 1; length++) {
      byte[] resized = Arrays.copyOf(bytes, length);
      if (length != bytes.length) {
        assertThatThrownBy(() -> CODEC.decode(resized)).isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @Test
  void rejectsALengthBeyondTheInputBeforeAllocating() {
    byte[] bytes = CODEC.encode(FULL);
    ByteBuffer.wrap(bytes).putInt(bytes.length - 20, Integer.MAX_VALUE);
    assertThatThrownBy(() -> CODEC.decode(bytes)).hasMessageContaining("count=2147483647");
  }

  @Test
  void namesANullComponent() {
    Full invalid = new Full(true, 0, null, null, Level.LOW, List.of(), Map.of(), null, new long[0]);
    assertThatThrownBy(() -> CODEC.encode(invalid)).hasMessageContaining("text");
  }

  @Test
  void keepsTheFirstEncodingWhileAddedComponentsAreEmpty() {
    byte[] bytes =
        Codec.create(OriginalList.class).encode(new OriginalList(List.of(new Original(1, "z"))));
    var extended =
        new ExtendedList(List.of(new Extended(1, 0, false, List.of(), null, new byte[0], "z")));
    Codec<ExtendedList> codec = Codec.create(ExtendedList.class);
    assertThat(codec.encode(extended)).isEqualTo(bytes);
    assertThat(codec.decode(bytes)).usingRecursiveComparison().isEqualTo(extended);
    assertThat(codec.decode(codec.encode(extended, 0, 2)))
        .usingRecursiveComparison()
        .isEqualTo(extended);
  }

  @Test
  void raisesTheVersionForEachAddedComponentAndSubtype() {
    Codec<ExtendedList> codec = Codec.create(ExtendedList.class);
    for (Extended element :
        List.of(
            new Extended(1, 5, false, List.of(), null, new byte[0], "z"),
            new Extended(1, 0, true, List.of(), null, new byte[0], "z"),
            new Extended(1, 0, false, List.of(Level.LOW), null, new byte[0], "z"),
            new Extended(1, 0, false, List.of(), new Original(0, ""), new byte[0], "z"),
            new Extended(1, 0, false, List.of(), null, new byte[1], "z"))) {
      var value = new ExtendedList(List.of(element));
      byte[] bytes = codec.encode(value);
      assertThat(Codec.peekVersion(ByteBuffer.wrap(bytes))).isEqualTo(2);
      assertThat(codec.decode(bytes)).usingRecursiveComparison().isEqualTo(value);
    }
    assertThat(Codec.peekVersion(ByteBuffer.wrap(CODEC.encode(new Added())))).isEqualTo(2);
    assertThat(Codec.peekVersion(ByteBuffer.wrap(CODEC.encode(FULL)))).isEqualTo(1);
  }

  @Test
  void namesBothVersionsWhenItRefusesNewerData() {
    byte[] bytes = CODEC.encode(FULL, 0, 99);
    assertThatThrownBy(() -> CODEC.decode(bytes))
        .hasMessageContainingAll("version 99", "up to " + FormatVersion.LATEST);
  }

  @Test
  void rejectsComponentsThatTheConstructorRejects() {
    assertThatThrownBy(() -> Codec.create(Positive.class).decode(new byte[4]))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("number=0");
  }

  @Test
  void requiresExplicitTags() {
    assertThatThrownBy(() -> Codec.create(Untagged.class)).hasMessageContaining("CONSTANT");
  }
}
