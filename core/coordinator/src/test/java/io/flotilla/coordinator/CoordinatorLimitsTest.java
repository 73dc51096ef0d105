package io.flotilla.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CoordinatorLimitsTest {
  @Test
  void allPartitionsFitAThirdOfTheHeap() {
    assertThat(CoordinatorLimits.createDefault(192 << 20).maxStateBytes()).isEqualTo(4 << 20);
    assertThat(CoordinatorLimits.createDefault(768 << 20)).isEqualTo(CoordinatorLimits.DEFAULT);
    assertThat(CoordinatorLimits.createDefault(32L << 30)).isEqualTo(CoordinatorLimits.DEFAULT);
  }
}
