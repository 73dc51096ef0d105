package io.flotilla.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BorrowedWriteTest {
  private static final SegmentId ID = new SegmentId(1, 0);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void overlappingBorrowedAndCopiedWritesGiveOneSegment(long seed) {
    var fixture = new StoreFixture(seed);
    var random = new Random(seed);
    byte[] contents = new byte[200_000];
    random.nextBytes(contents);
    byte[] original = contents.clone();

    while (fixture.store.getLength(ID) < contents.length) {
      int position = (int) Math.max(0, fixture.store.getLength(ID) - random.nextInt(300));
      int lengthBytes = Math.min(1 + random.nextInt(3000), contents.length - position);
      if (random.nextBoolean()) {
        fixture.store.writeBorrowed(ID, position, ByteBuffer.wrap(contents, position, lengthBytes));
      } else {
        fixture.store.write(ID, position, contents, position, lengthBytes);
      }
      if (random.nextInt(10) == 0) {
        assertThat(fixture.readBytes(ID))
            .isEqualTo(Arrays.copyOf(original, (int) fixture.store.getLength(ID)));
      }
    }
    fixture.syncAll();

    assertThat(fixture.store.getBufferBytes()).isEqualTo(fixture.options.bufferBytes());
    fixture.restart();
    assertThat(fixture.readBytes(ID)).isEqualTo(original);
    assertThat(contents).isEqualTo(original);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void borrowedWriteTakesNoBufferMemory(long seed) {
    var fixture = new StoreFixture(seed);

    fixture.store.writeBorrowed(ID, 0, ByteBuffer.allocate(1 << 20));

    assertThat(fixture.store.getBufferBytes()).isEqualTo(fixture.options.bufferBytes());
    assertThat(fixture.store.listSegments()).isEqualTo(List.of(ID));
  }
}
