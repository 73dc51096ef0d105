package io.flotilla.node.data;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.simulated.Simulation;
import io.flotilla.storage.segment.ReadResult;
import io.flotilla.storage.segment.ReadResult.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RemoteReadQueueTest {
  private final Simulation simulation = new Simulation(1);
  private final RemoteReadQueue queue =
      new RemoteReadQueue(simulation.createMachine("node:1").startProcess().getScheduler());
  private final ArrayDeque<Consumer<ReadResult>> runningReads = new ArrayDeque<>();
  private final List<Status> statuses = new ArrayList<>();

  @Test
  void readsBeyondTheCapacityWaitAndOneListOfSourcesTakesHalf() {
    submitReads(100, /* sourceNodeId= */ 1);
    assertThat(runningReads).hasSize(16);
    submitReads(100, /* sourceNodeId= */ 2);
    submitReads(100, /* sourceNodeId= */ 3);
    assertThat(runningReads).hasSize(32);

    finishReads();
    assertThat(statuses).hasSize(300).containsOnly(Status.DATA);
  }

  @Test
  void readThatHasWaitedTooLongFailsWithoutStarting() {
    submitReads(20, /* sourceNodeId= */ 1);
    simulation.runFor(SECONDS.toNanos(3));

    finishReads();
    assertThat(statuses).hasSize(20).filteredOn(Status.OVERLOADED::equals).hasSize(4);
  }

  private void submitReads(int readCount, int sourceNodeId) {
    for (int i = 0; i < readCount; i++) {
      queue.submitRead(
          1 << 20, List.of(sourceNodeId), runningReads::add, read -> statuses.add(read.status()));
    }
  }

  private void finishReads() {
    while (!runningReads.isEmpty()) {
      assertThat(runningReads).hasSizeLessThanOrEqualTo(32);
      runningReads.removeFirst().accept(new ReadResult(Status.DATA, new byte[1], 1));
    }
    simulation.runFor(SECONDS.toNanos(1));
  }
}
