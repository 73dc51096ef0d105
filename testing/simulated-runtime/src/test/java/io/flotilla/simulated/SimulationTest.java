package io.flotilla.simulated;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedMachine sender = simulation.createMachine("a");
  private final SimulatedMachine recipient = simulation.createMachine("b");
  private final List<String> events = new ArrayList<>();
  private final SimulatedProcess process = startRecordingProcess(sender, events);

  @Test
  void pauseDefersTasksInOrderAndCrashDropsThem() {
    process.schedule(2, () -> events.add("second"));
    process.schedule(1, () -> events.add("first"));
    process.schedule(3, () -> events.add("cancelled")).cancel();
    process.schedule(3 * SECOND_NANOS, () -> events.add("after crash"));
    process.pause();
    simulation.runFor(SECOND_NANOS);
    assertThat(events).isEmpty();
    process.resume();
    simulation.runFor(SECOND_NANOS);
    sender.crashProcess();
    simulation.runFor(5 * SECOND_NANOS);
    assertThat(events).containsExactly("first", "second");
  }

  @Test
  void executorKeepsOrderAndSeparatesEffectFromCallback() {
    SimulatedIoExecutor executor = process.createIoExecutor("test");
    List<Integer> effects = new ArrayList<>();
    List<Integer> callbacks = new ArrayList<>();
    executor.setStalled(true);
    for (int i = 0; i < 100; i++) {
      int index = i;
      executor.submit(() -> effects.add(index), _ -> callbacks.add(index));
    }
    assertThat(simulation.tryRunUntil(() -> !effects.isEmpty(), SECOND_NANOS)).isFalse();
    executor.setStalled(false);
    simulation.runUntil(() -> !effects.isEmpty(), SECOND_NANOS);
    assertThat(callbacks).isEmpty();
    simulation.runUntil(executor::isIdle, SECOND_NANOS);
    assertThat(callbacks).hasSize(100).isSorted().isEqualTo(effects);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void armedFaultStopsProcess(boolean powerLoss) {
    if (powerLoss) {
      sender.getDataDisk().armPowerLoss(1);
    } else {
      sender.getDataDisk().armIoError(1);
    }
    process
        .createIoExecutor("test")
        .submit(() -> process.getDataDisk().open("file"), _ -> events.add("opened"));
    simulation.runFor(SECOND_NANOS);
    assertThat(events).isEmpty();
    assertThat(process.isAlive()).isFalse();
    assertThat(process.findDiskFault() == null).isEqualTo(powerLoss);
  }

  @Test
  void onlyReachableMachineWithPowerRefusesConnections() {
    startRecordingProcess(recipient, events);
    sendAndRun(process, "b");
    recipient.crashProcess();
    simulation.runFor(SECOND_NANOS);
    sendAndRun(process, "b");
    simulation.getNetwork().partitionOneWay(List.of("b"), List.of("a"));
    sendAndRun(process, "b");
    simulation.getNetwork().heal();
    recipient.losePower();
    sendAndRun(process, "b");
    assertThat(events).containsExactly("frame a 0", "refused b", "refused b");
  }

  @Test
  void oneWayPartitionLeavesOtherDirectionOpen() {
    SimulatedProcess other = startRecordingProcess(recipient, events);
    simulation.getNetwork().partitionOneWay(List.of("a"), List.of("b"));
    sendAndRun(process, "b");
    sendAndRun(other, "a");
    assertThat(events).containsExactly("frame b 0");
  }

  @Test
  void conditionsShapeDeliveryReproducibly() {
    NetworkConditions healthy = NetworkConditions.HEALTHY;
    List<String> ordered = IntStream.range(0, 100).mapToObj(i -> "frame a " + i).toList();
    assertThat(deliverFrames(1, healthy)).isEqualTo(ordered);
    assertThat(deliverFrames(1, healthy.withLoss(0.5))).hasSizeBetween(1, 99);
    assertThat(deliverFrames(1, healthy.withDuplication(0.5))).hasSizeGreaterThan(100);
    assertThat(deliverFrames(1, healthy.withBandwidth(10))).isEqualTo(ordered.subList(0, 9));
    NetworkConditions reordering = healthy.withReordering(0.5, SECOND_NANOS / 2);
    assertThat(deliverFrames(1, reordering))
        .containsExactlyInAnyOrderElementsOf(ordered)
        .isEqualTo(deliverFrames(1, reordering))
        .isNotEqualTo(deliverFrames(2, reordering));
  }

  /** Returns which of 100 one-byte frames arrive within a second. */
  private static List<String> deliverFrames(long seed, NetworkConditions conditions) {
    Simulation run = new Simulation(seed);
    run.getNetwork().setConditions(conditions);
    List<String> received = new ArrayList<>();
    SimulatedProcess source = run.createMachine("a").startProcess();
    startRecordingProcess(run.createMachine("b"), received);
    for (int i = 0; i < 100; i++) {
      source.send("b", Lane.BULK, new byte[] {(byte) i});
    }
    run.runFor(SECOND_NANOS);
    return received;
  }

  private void sendAndRun(SimulatedProcess source, String address) {
    source.send(address, Lane.CONTROL, new byte[1]);
    simulation.runFor(SECOND_NANOS);
  }

  private static SimulatedProcess startRecordingProcess(
      SimulatedMachine machine, List<String> log) {
    SimulatedProcess started = machine.startProcess();
    started.setListener(
        new Transport.Listener() {
          @Override
          public void handleFrame(String senderAddress, byte[] frame) {
            log.add("frame " + senderAddress + " " + frame[0]);
          }

          @Override
          public void handleConnectionRefused(String address) {
            log.add("refused " + address);
          }
        });
    return started;
  }
}
