package io.flotilla.simulated;

import io.flotilla.common.runtime.Scheduler;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * A clock, an event queue and a network for many machines on one thread. Equal seeds and equal
 * calls give equal runs. Tasks take no simulated time, and their unchecked exceptions leave the
 * {@code run} methods.
 *
 * <pre>{@code
 * Simulation simulation = new Simulation(seed);
 * SimulatedMachine machine = simulation.createMachine("host1:9440");
 * NodeRuntime runtime = machine.startProcess();
 * ...
 * simulation.runUntil(() -> done, SECONDS.toNanos(5));
 * machine.losePower();
 * }</pre>
 */
public final class Simulation {
  private static final int MAX_EVENTS_PER_INSTANT = 10_000_000;

  private final long seed;
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long nextSequenceNumber;
  private int instantEventCount;

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.network = new SimulatedNetwork(this, random.split());
  }

  /** Returns the time since the start of the simulation. */
  public long getNanoTime() {
    return nowNanos;
  }

  /** Returns the generator for workloads and faults. */
  public RandomGenerator getRandom() {
    return random;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the number of events created so far, which a replay of the seed must reproduce. */
  public long getEventCount() {
    return nextSequenceNumber;
  }

  /** Adds a machine with empty disks and no process. {@code address} is its peer address. */
  public SimulatedMachine createMachine(String address) {
    SimulatedMachine machine = new SimulatedMachine(this, address, random.split());
    network.addMachine(machine);
    return machine;
  }

  /** Schedules a task that belongs to no process, such as a fault or a client. */
  public Scheduler.Timer schedule(long delayNanos, Runnable task) {
    return enqueue(new Event(getTimeAfter(delayNanos), nextSequenceNumber++, null, task));
  }

  public void runFor(long durationNanos) {
    tryRunUntil(() -> false, durationNanos);
  }

  /**
   * Runs events until {@code condition} holds. It is evaluated after every event.
   *
   * @throws AssertionError if it does not hold within {@code timeoutNanos}
   */
  public void runUntil(BooleanSupplier condition, long timeoutNanos) {
    if (!tryRunUntil(condition, timeoutNanos)) {
      throw new AssertionError(
          "Condition not reached: seed=%d timeoutNanos=%d nowNanos=%d"
              .formatted(seed, timeoutNanos, nowNanos));
    }
  }

  /** Like {@link #runUntil}, but returns false after the timeout. */
  public boolean tryRunUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = getTimeAfter(timeoutNanos);
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        advanceClock(deadlineNanos);
        return condition.getAsBoolean();
      }
      events.remove();
      advanceClock(event.timeNanos);
      event.run();
    }
    return true;
  }

  Event scheduleInProcess(SimulatedProcess process, long delayNanos, Runnable task) {
    return enqueue(new Event(getTimeAfter(delayNanos), nextSequenceNumber++, process, task));
  }

  Event enqueue(Event event) {
    events.add(event);
    return event;
  }

  private long getTimeAfter(long delayNanos) {
    return nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE - nowNanos);
  }

  /** The events of a resumed process keep their original times, which lie in the past. */
  private void advanceClock(long timeNanos) {
    if (timeNanos > nowNanos) {
      nowNanos = timeNanos;
      instantEventCount = 0;
    } else if (++instantEventCount > MAX_EVENTS_PER_INSTANT) {
      throw new AssertionError(
          "Livelock, the clock does not advance: seed=%d nowNanos=%d eventCount=%d"
              .formatted(seed, nowNanos, instantEventCount));
    }
  }
}
