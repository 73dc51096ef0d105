package io.flotilla.node.move;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.runtime.SlicedWork;
import io.flotilla.simulated.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlicedWorkTest {
  private static final List<Integer> ITEMS = IntStream.range(0, 1000).boxed().toList();

  private final Simulation simulation = new Simulation(1);
  private final SlicedWork work = new SlicedWork(simulation.createMachine("host:1").startProcess());
  private final List<Integer> visited = new ArrayList<>();

  @Test
  void runsLoopsInOrderOverSeveralTasks() {
    work.addLoop(ITEMS.subList(0, 600), visited::add);
    work.addStep(() -> visited.add(600));
    work.addLoop(ITEMS.subList(601, 1000), visited::add);

    work.runInSlices();
    assertThat(visited).hasSize(SlicedWork.ITERATIONS_PER_TASK);
    simulation.runUntil(work::isFinished, SECONDS.toNanos(1));

    assertThat(visited).isEqualTo(ITEMS);
  }

  @Test
  void innerIterationsShortenTheSlice() {
    work.addNestedLoop(
        ITEMS,
        item -> {
          visited.add(item);
          return SlicedWork.ITERATIONS_PER_TASK / 2;
        });
    work.runInSlices();
    assertThat(visited).hasSize(2);
  }

  @Test
  void cancellationDropsTheRemainingSlices() {
    work.addLoop(ITEMS, visited::add);
    work.runInSlices();

    work.cancel();
    simulation.runFor(SECONDS.toNanos(1));

    assertThat(visited).hasSize(SlicedWork.ITERATIONS_PER_TASK);
  }
}
