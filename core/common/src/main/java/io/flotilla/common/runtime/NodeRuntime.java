package io.flotilla.common.runtime;

import java.io.IOException;
import java.util.random.RandomGenerator;

/** Every source of time, randomness and I/O of one node. The simulator has its own. */
public interface NodeRuntime {
  /**
   * The cumulative times of all processors of the machine, in any one unit.
   *
   * @param stolenTicks the part in which the host of a virtual machine ran something else
   */
  record CpuTimes(long totalTicks, long stolenTicks) {
    public static final CpuTimes UNKNOWN = new CpuTimes(0, 0);
  }

  Scheduler getScheduler();

  /** Does not block. */
  CpuTimes readCpuTimes();

  /** Returns the generator of the node thread. */
  RandomGenerator getRandom();

  Transport getTransport();

  Disk getDataDisk();

  /** Returns the state directory, which survives a replacement or rollback of the data disk. */
  Disk getStateDisk();

  /** Returns an ID that changes when the machine reboots, and so loses its page cache. */
  String getBootId() throws IOException;

  /**
   * Opens or creates a zero-filled file in memory, which outlives the process but not the boot. No
   * access to it blocks. All processes of the machine share the names.
   */
  DiskFile openVolatileFile(String name, int sizeBytes) throws IOException;

  /** Starts an executor with its own thread. */
  IoExecutor createIoExecutor(String name);
}
