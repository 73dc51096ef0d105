package io.flotilla.simulator.fault;

import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulator.fault.Backups.Backup;

/** What happens to a machine and its state directory when its data directory is rolled back. */
enum Restore {
  /** The page cache keeps the exact marker. */
  AFTER_CRASH,
  /** The marker can lose its unsynced updates. */
  AFTER_POWER_LOSS,
  WITH_ERASED_STATE,
  /** The machine boots from a snapshot of both directories. */
  MACHINE_SNAPSHOT,
  /** Both directories return to a block-level snapshot, without a reboot. */
  VOLUME_SNAPSHOT,
  /** The files of both directories are copied back, and the machine reboots. */
  COPIED_FILES;

  /** Stops the process of {@code machine}, if any, and replaces the contents of its disks. */
  void restoreBackup(SimulatedMachine machine, Backup backup) {
    if (this == AFTER_CRASH || this == VOLUME_SNAPSHOT) {
      machine.crashProcess();
    } else {
      machine.losePower();
    }
    machine.getDataDisk().restoreFrom(backup.dataDisk());
    switch (this) {
      case AFTER_CRASH, AFTER_POWER_LOSS -> {}
      case WITH_ERASED_STATE -> machine.getStateDisk().erase();
      case MACHINE_SNAPSHOT, VOLUME_SNAPSHOT ->
          machine.getStateDisk().restoreFrom(backup.stateDisk());
      case COPIED_FILES -> {
        machine.getDataDisk().restoreFilesFrom(backup.dataDisk());
        machine.getStateDisk().restoreFilesFrom(backup.stateDisk());
      }
    }
  }
}
