package io.flotilla.simulated;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.common.runtime.IoExecutor.IoTask;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.runtime.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of a node on a {@link SimulatedMachine}. Its tasks, timers and I/O end with it. */
public final class SimulatedProcess implements NodeRuntime, Scheduler, Transport {
  public static final long INITIAL_WALL_CLOCK_MILLIS = 1_800_000_000_000L;

  private final Simulation simulation;
  private final SimulatedMachine machine;
  private final SplittableRandom random;
  private final long nanoTimeOrigin;
  private final List<SimulatedIoExecutor> ioExecutors = new ArrayList<>();
  private final List<Event> deferredEvents = new ArrayList<>();
  private Latency ioLatency = new Latency(20_000, 500_000);
  private long wallClockOriginMillis = INITIAL_WALL_CLOCK_MILLIS;
  private @Nullable Listener listener;
  private @Nullable DiskFaultException diskFault;
  private Consumer<RuntimeException> exceptionHandler =
      e -> {
        throw e;
      };
  private Consumer<byte[]> sendListener = _ -> {};
  private CpuTimes cpuTimes = CpuTimes.UNKNOWN;
  private int stealPercent;
  private boolean alive = true;
  private boolean paused;
  private boolean ioStalled;

  SimulatedProcess(Simulation simulation, SimulatedMachine machine, SplittableRandom random) {
    this.simulation = simulation;
    this.machine = machine;
    this.random = random;
    this.nanoTimeOrigin = random.nextLong(-(1L << 60), 1L << 60);
  }

  /** Returns false after a crash, a power loss or an unhandled disk fault. */
  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Returns the unhandled disk fault that stopped the process, or null. */
  public @Nullable DiskFaultException findDiskFault() {
    return diskFault;
  }

  /** Defers all tasks, timers, I/O and incoming frames, like SIGSTOP. The clocks keep running. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    deferredEvents.forEach(simulation::enqueue);
    deferredEvents.clear();
  }

  /** Handles the exceptions that leave a task. By default they leave the simulation. */
  public void setExceptionHandler(Consumer<RuntimeException> exceptionHandler) {
    this.exceptionHandler = exceptionHandler;
  }

  /** {@code listener} gets each frame that the process sends, before the network does. */
  public void setSendListener(Consumer<byte[]> listener) {
    sendListener = listener;
  }

  public void shiftWallClock(long deltaMillis) {
    wallClockOriginMillis += deltaMillis;
  }

  /** Sets the latency of all current and future executors. */
  public void setIoLatency(Latency latency) {
    ioLatency = latency;
    ioExecutors.forEach(executor -> executor.setLatency(latency));
  }

  /** Stalls or releases all current and future executors but the planner's, which uses no file. */
  public void setIoStalled(boolean stalled) {
    ioStalled = stalled;
    ioExecutors.forEach(this::updateStall);
  }

  private void updateStall(SimulatedIoExecutor executor) {
    executor.setStalled(ioStalled && !executor.getName().equals("planner"));
  }

  /** Returns the executors in creation order. */
  public List<SimulatedIoExecutor> getIoExecutors() {
    return List.copyOf(ioExecutors);
  }

  /**
   * Runs blocking work, such as recovery, at once. Returns null if an armed power loss or a {@link
   * DiskFaultException} stopped the process. Any other IOException is thrown unchecked.
   */
  public <T> @Nullable T runBlocking(IoTask<T> task) {
    try {
      return task.run();
    } catch (PowerLossError _) {
      return null;
    } catch (DiskFaultException e) {
      diskFault = e;
      machine.crashProcess();
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException("Unhandled I/O error: address=" + machine.getAddress(), e);
    }
  }

  @Override
  public Scheduler getScheduler() {
    return this;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Transport getTransport() {
    return this;
  }

  @Override
  public SimulatedDisk getDataDisk() {
    return machine.getDataDisk();
  }

  @Override
  public SimulatedDisk getStateDisk() {
    return machine.getStateDisk();
  }

  /**
   * Sets the steal that {@link #readCpuTimes} shows from its previous call on. It delays nothing.
   */
  public void setStealPercent(int percent) {
    stealPercent = percent;
  }

  @Override
  public CpuTimes readCpuTimes() {
    long totalNanos = getNanoTime() - nanoTimeOrigin;
    long stolenNanos = (totalNanos - cpuTimes.totalTicks()) * stealPercent / 100;
    cpuTimes = new CpuTimes(totalNanos, cpuTimes.stolenTicks() + stolenNanos);
    return cpuTimes;
  }

  @Override
  public String getBootId() {
    return machine.getBootId();
  }

  @Override
  public DiskFile openVolatileFile(String name, int sizeBytes) throws IOException {
    return machine.getVolatileFiles().openMapped(name, sizeBytes);
  }

  @Override
  public SimulatedIoExecutor createIoExecutor(String name) {
    SimulatedIoExecutor executor = new SimulatedIoExecutor(name, this, random.split(), ioLatency);
    updateStall(executor);
    ioExecutors.add(executor);
    return executor;
  }

  @Override
  public long getNanoTime() {
    return nanoTimeOrigin + simulation.getNanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return wallClockOriginMillis + simulation.getNanoTime() / 1_000_000;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return simulation.scheduleInProcess(this, delayNanos, task);
  }

  @Override
  public void send(String address, Lane lane, byte[] frame) {
    if (frame.length > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "Frame too large: frameBytes=%d maxFrameBytes=%d"
              .formatted(frame.length, MAX_FRAME_BYTES));
    }
    if (alive) {
      sendListener.accept(frame);
      simulation.getNetwork().sendFrame(machine, address, lane, frame);
    }
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  void receiveFrame(String senderAddress, byte[] frame) {
    Listener target = listener;
    if (target != null) {
      execute(() -> target.handleFrame(senderAddress, frame));
    }
  }

  void receiveRefusal(String address) {
    Listener target = listener;
    if (target != null) {
      execute(() -> target.handleConnectionRefused(address));
    }
  }

  void dispatchEvent(Event event, Runnable task) {
    if (!alive) {
      return;
    }
    if (paused) {
      deferredEvents.add(event);
      return;
    }
    try {
      task.run();
    } catch (PowerLossError e) {
      if (alive) {
        throw e; // The disk belongs to another machine.
      }
    } catch (RuntimeException e) {
      exceptionHandler.accept(e);
    }
  }

  void terminate() {
    alive = false;
    deferredEvents.clear();
  }
}
