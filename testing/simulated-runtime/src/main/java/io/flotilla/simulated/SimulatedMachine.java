package io.flotilla.simulated;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A network address and two disks, with at most one live process. */
public final class SimulatedMachine {
  private final Simulation simulation;
  private final String address;
  private final SplittableRandom random;
  private final SimulatedDisk dataDisk;
  private final SimulatedDisk stateDisk;
  private final SimulatedDisk volatileFiles = new SimulatedDisk(/* seed= */ 0);
  private @Nullable SimulatedProcess process;
  private boolean poweredOn = true;
  private int powerLossCount;

  SimulatedMachine(Simulation simulation, String address, SplittableRandom random) {
    this.simulation = simulation;
    this.address = address;
    this.random = random;
    this.dataDisk = new SimulatedDisk(random.split(), this::losePower);
    this.stateDisk = new SimulatedDisk(random.split(), this::losePower);
  }

  public String getAddress() {
    return address;
  }

  public SimulatedDisk getDataDisk() {
    return dataDisk;
  }

  public SimulatedDisk getStateDisk() {
    return stateDisk;
  }

  /** Returns the live process, which may be paused, or null. */
  public @Nullable SimulatedProcess findProcess() {
    return process;
  }

  /** Turns the power on and starts a process with a new monotonic clock origin. */
  public SimulatedProcess startProcess() {
    if (process != null) {
      throw new IllegalStateException("A process is already running: address=" + address);
    }
    poweredOn = true;
    process = new SimulatedProcess(simulation, this, random.split());
    return process;
  }

  /** Kills the process, if any. The page cache survives, and connections are refused. */
  public void crashProcess() {
    if (process != null) {
      process.terminate();
      process = null;
      dataDisk.closeFiles();
      stateDisk.closeFiles();
      volatileFiles.closeFiles();
      simulation.getNetwork().resetConnections(this);
    }
  }

  /** Kills the process and loses unsynced writes. The machine is silent until its next process. */
  public void losePower() {
    poweredOn = false;
    powerLossCount++;
    crashProcess();
    dataDisk.losePower();
    stateDisk.losePower();
    volatileFiles.erase();
  }

  /** Returns the files that last until the next power loss. */
  public SimulatedDisk getVolatileFiles() {
    return volatileFiles;
  }

  public String getBootId() {
    return address + "/" + powerLossCount;
  }

  boolean isRefusingConnections() {
    return poweredOn && process == null;
  }
}
