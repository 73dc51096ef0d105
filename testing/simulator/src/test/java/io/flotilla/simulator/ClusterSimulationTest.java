package io.flotilla.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ClusterSimulationTest {
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void clusterKeepsItsPromises(long seed) {
    RunResult result = ClusterRun.runSeed(seed, null);
    assertThat(result.failure()).as("bin/simulate --replay %d", seed).isNull();
    assertThat(result.counters())
        .containsKeys("Append result NONE", "Read result NONE", "Final read");
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void sameSeedGivesSameRun(long seed) {
    List<String> firstLog = new ArrayList<>();
    List<String> secondLog = new ArrayList<>();
    RunResult first = ClusterRun.runSeed(seed, firstLog::add);
    assertThat(ClusterRun.runSeed(seed, secondLog::add)).isEqualTo(first);
    assertThat(secondLog).isEqualTo(firstLog);
    assertThat(ClusterRun.runSeed(seed, null)).isEqualTo(first);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 16);
  }
}
