package io.flotilla.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WorkersTest {
  @Test
  void largestItemGetsItsOwnWorker() {
    assertThat(Workers.divideWork(List.of(10L, 0L, 90L, 20L, 40L), size -> size, 2))
        .containsExactlyInAnyOrder(List.of(90L), List.of(40L, 20L, 10L, 0L));
  }
}
