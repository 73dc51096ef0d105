package io.flotilla.storage.wal;

import static io.flotilla.storage.wal.WalFixture.IDENTITY;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WalCrashTest {
  private static final int SEED_COUNT = 4;

  enum Fault {
    DATA_DISK_POWER_LOSS,
    STATE_DISK_POWER_LOSS,
    /** An I/O error stops the process and leaves its writes readable but unsynced. */
    DATA_DISK_ERROR,
    STATE_DISK_ERROR
  }

  @ParameterizedTest
  @EnumSource
  void recoversFromFaultAtEveryOperationAndFromSecondFault(Fault fault) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      int operationNumber = 1;
      while (runUntilFaultAndRecover(seed, fault, operationNumber)) {
        operationNumber++;
      }
      assertThat(operationNumber).as("operations of seed %d", seed).isGreaterThan(10);
    }
  }

  @Test
  void survivesLongSeriesOfRandomFaults() {
    for (int seed = 0; seed < 30; seed++) {
      WalFixture fixture = new WalFixture(seed);
      for (int i = 0; i < 60; i++) {
        runWithRandomFault(fixture);
      }
      assertThat(fixture.restartAndVerify().markerMatches()).isTrue();
    }
  }

  @Test
  void ignoresDiscardedBatchThatBecomesCompleteLater() throws IOException {
    WalFixture fixture = new WalFixture(1);
    fixture.runUntilIdle();
    SimulatedDisk oldState = fixture.machine.getStateDisk().copy();
    fixture.commitRecords(1, 2000);
    fixture.machine.losePower();
    fixture.machine.getStateDisk().restoreFrom(oldState);
    SimulatedDisk disk = fixture.machine.getDataDisk();
    ByteBuffer completeBatch = ByteBuffer.allocate(DiskFile.BLOCK_BYTES);
    try (DiskFile file = disk.open(fixture.listLogFiles().getFirst())) {
      file.read(0, completeBatch);
      file.write(512, ByteBuffer.allocate(512));
    }
    assertThat(fixture.openLog(IDENTITY)).isInstanceOf(WalRecovery.Opened.class);
    assertThat(fixture.getReplayedCount()).isZero();

    for (String path : fixture.listLogFiles()) {
      try (DiskFile file = disk.open(path)) {
        file.write(0, completeBatch.rewind());
      }
    }

    assertThat(fixture.openLog(IDENTITY)).isInstanceOf(WalRecovery.Opened.class);
    assertThat(fixture.getReplayedCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void neverExposesPartialLogWhenReplacementIsInterrupted(Fault fault) {
    WalIdentity newIdentity = new WalIdentity(7, 1, 200);
    boolean completed = false;
    for (int operationNumber = 1; !completed; operationNumber++) {
      WalFixture fixture = new WalFixture(operationNumber);
      fixture.commitRecords(12, 3000);
      armFault(fixture, fault, operationNumber);
      completed = fixture.createLog(newIdentity);
      disarmFaults(fixture);
      fixture.machine.losePower();

      if (fixture.openLog(IDENTITY) instanceof WalRecovery.Opened) {
        assertThat(completed).isFalse();
        assertThat(fixture.getReplayedCount()).isEqualTo(12);
      }
      if (fixture.openLog(newIdentity) instanceof WalRecovery.Opened opened) {
        assertThat(opened.markerMatches()).isTrue();
        assertThat(opened.wal().getNextSequence()).isEqualTo(1);
      } else {
        assertThat(completed).isFalse();
      }
    }
  }

  /** Returns false if the workload has fewer than {@code operationNumber} operations. */
  private static boolean runUntilFaultAndRecover(int seed, Fault fault, int operationNumber) {
    WalFixture fixture = new WalFixture(seed);
    fixture.runWorkload(10);
    armFault(fixture, fault, operationNumber);
    fixture.restartAndVerify();
    fixture.runWorkload(30);
    if (fixture.process.isAlive()) {
      return false;
    }
    runWithRandomFault(fixture);
    fixture.restartAndVerify();
    fixture.machine.losePower();
    assertThat(fixture.restartAndVerify().markerMatches()).isTrue();
    return true;
  }

  /** The fault strikes during the recovery or the following writes, or not at all. */
  private static void runWithRandomFault(WalFixture fixture) {
    RandomGenerator random = fixture.simulation.getRandom();
    Fault[] faults = Fault.values();
    armFault(fixture, faults[random.nextInt(faults.length)], random.nextInt(1, 120));
    fixture.restartAndVerify();
    fixture.runWorkload(20);
    disarmFaults(fixture);
  }

  private static void armFault(WalFixture fixture, Fault fault, int operationNumber) {
    switch (fault) {
      case DATA_DISK_POWER_LOSS -> fixture.machine.getDataDisk().armPowerLoss(operationNumber);
      case STATE_DISK_POWER_LOSS -> fixture.machine.getStateDisk().armPowerLoss(operationNumber);
      case DATA_DISK_ERROR -> fixture.machine.getDataDisk().armIoError(operationNumber);
      case STATE_DISK_ERROR -> fixture.machine.getStateDisk().armIoError(operationNumber);
    }
  }

  private static void disarmFaults(WalFixture fixture) {
    fixture.machine.getDataDisk().disarmFaults();
    fixture.machine.getStateDisk().disarmFaults();
  }
}
