package io.flotilla.catalog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.state.Plan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowStartTest {
  @Test
  void releasesTheSmallestPartitionsFirstAndAllInTheEnd() {
    List<Plan.PartitionMove> moves =
        IntStream.range(0, 100)
            .mapToObj(id -> new Plan.PartitionMove(id, 7, id == 0 ? 9_999 : 99))
            .toList();
    SlowStart slowStart = new SlowStart(10);
    assertThat(slowStart.selectMoves(7, moves, 500)).containsExactlyElementsOf(moves.subList(1, 4));
    assertThat(slowStart.selectMoves(7, moves, 569))
        .containsExactlyElementsOf(moves.subList(1, 100));
    assertThat(slowStart.selectMoves(7, moves, 570)).isEqualTo(moves);
  }
}
