package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.time.AgeClock;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulated.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MajorityClockTest {
  private static final long ROUND_MILLIS = 1000;

  /** A clock of rate 10 runs 600 rounds, and subtracts 10 round trips of under 1 ms from each. */
  private static final long MIN_MILLIS_WITH_FAST_CLOCK = 60_000 - 600 * 10;

  private static final List<Integer> VOTER_NODE_IDS = List.of(1, 2, 3);

  private final Simulation simulation = new Simulation(1);
  private final List<ClockNode> nodes =
      IntStream.rangeClosed(1, 3).mapToObj(ClockNode::new).toList();

  /** A node whose monotonic clock can jump and run fast. */
  private final class ClockNode implements Scheduler {
    final int nodeId;
    final SimulatedMachine machine;
    SimulatedProcess process;
    AgeClock clock;
    long offsetNanos;
    long rate = 1;

    ClockNode(int nodeId) {
      this.nodeId = nodeId;
      machine = simulation.createMachine("node" + nodeId);
    }

    void startProcess() {
      process = machine.startProcess();
      Messenger messenger = Messenger.create(nodeId, machine.getAddress(), process);
      messenger.setClusterId(1);
      VOTER_NODE_IDS.forEach(voterId -> messenger.setAddress(voterId, "node" + voterId));
      clock =
          MajorityClock.start(
              this,
              messenger,
              process.getRandom().nextLong(),
              () -> VOTER_NODE_IDS,
              MILLISECONDS.toNanos(ROUND_MILLIS));
    }

    @Override
    public long getNanoTime() {
      return offsetNanos + rate * simulation.getNanoTime();
    }

    @Override
    public long getWallClockMillis() {
      throw new AssertionError("MajorityClock must not read the wall clock");
    }

    @Override
    public void execute(Runnable task) {
      process.execute(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return process.schedule(delayNanos / rate, task);
    }
  }

  @BeforeEach
  void startNodes() {
    nodes.forEach(ClockNode::startProcess);
    runForMillis(5 * ROUND_MILLIS / 2);
  }

  @Test
  void excludesThePartOfARoundBeforeTheStart() {
    AgeClock clock = nodes.getFirst().clock;
    long startMillis = clock.getStartMillis();
    for (long trueMillis = 0; trueMillis < 10_000; trueMillis += 10) {
      assertThat(clock.getElapsedMillis(startMillis))
          .isBetween(Math.max(0, trueMillis - ROUND_MILLIS - 50), trueMillis);
      runForMillis(10);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void ignoresJumpOfOneMonotonicClock(int nodeIndex) {
    assertThat(measureMinuteAfter(() -> nodes.get(nodeIndex).offsetNanos += DAYS.toNanos(40)))
        .isBetween(58_000L, 60_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void ignoresOneFastMonotonicClock(int nodeIndex) {
    assertThat(measureMinuteAfter(() -> nodes.get(nodeIndex).rate = 10))
        .isBetween(MIN_MILLIS_WITH_FAST_CLOCK, 60_000L);
  }

  @Test
  void ignoresFastLocalClockWhileOneVoterIsDown() {
    nodes.getLast().machine.losePower();
    assertThat(measureMinuteAfter(() -> nodes.getFirst().rate = 10)).isBetween(58_000L, 60_000L);
  }

  @Test
  void stopsWithoutMajority() {
    nodes.subList(1, 3).forEach(node -> node.machine.losePower());
    assertThat(measureMinuteAfter(() -> {})).isZero();
  }

  @Test
  void comparesNoReadingsOfDifferentProcesses() {
    Runnable restartPeersAndShiftClocks =
        () -> {
          nodes.forEach(node -> node.offsetNanos += DAYS.toNanos(40));
          for (ClockNode peer : nodes.subList(1, 3)) {
            peer.machine.crashProcess();
            peer.startProcess();
          }
        };
    assertThat(measureMinuteAfter(restartPeersAndShiftClocks)).isBetween(57_000L, 60_000L);
  }

  /** Returns the milliseconds that node 1 measures for a minute that starts with {@code fault}. */
  private long measureMinuteAfter(Runnable fault) {
    AgeClock clock = nodes.getFirst().clock;
    long startMillis = clock.getStartMillis();
    fault.run();
    runForMillis(60_000);
    return clock.getElapsedMillis(startMillis);
  }

  private void runForMillis(long durationMillis) {
    simulation.runFor(MILLISECONDS.toNanos(durationMillis));
  }
}
