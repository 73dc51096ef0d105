package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs 150 seeds by default; {@code -Draft.seedCount=N} runs more. */
final class FaultSimulationTest {
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void invariantsHoldAndGroupConverges(long seed) {
    assertThat(new FaultSimulation(seed).run().getLastIndex()).isGreaterThan(2);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void groupConvergesAfterLossOfOneReplica(long seed) {
    new FaultSimulation(seed).runWithReplicaLoss();
  }

  @Test
  void sameSeedGivesSameHistory() {
    assertThat(listEntryIds(new FaultSimulation(7).run()))
        .isEqualTo(listEntryIds(new FaultSimulation(7).run()));
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("raft.seedCount", 150));
  }

  private static List<EntryId> listEntryIds(CommittedHistory history) {
    return LongStream.rangeClosed(2, history.getLastIndex())
        .mapToObj(index -> new EntryId(history.getEntry(index).term(), index))
        .toList();
  }
}
