package io.flotilla.storage.reserve;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with a complete reserve on a disk without a free byte. */
class ReservingRuntimeTest {
  private static final int RESERVED_BYTES = 1 << 20;
  private static final long TARGET_BYTES = 896 << 10;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedMachine machine = simulation.createMachine("host:1");
  private final SimulatedDisk disk = machine.getDataDisk();
  private ReservingRuntime runtime;

  @BeforeEach
  void fillDisk() throws IOException {
    runtime = new ReservingRuntime(machine.startProcess(), RESERVED_BYTES);
    assertThat(runtime.getDataDisk().getFreeBytes()).isEqualTo(disk.getTotalBytes());
    disk.setCapacityBytes(disk.getUsedBytes());
  }

  @Test
  void writeReleasesAtMostTwiceItsSizeAndUpdatesFreeBytesAtOnce() throws IOException {
    writeFile(100_000);

    assertThat(disk.getFileSize("file")).isEqualTo(100_000);
    assertThat(SpaceReserve.getAllocatedBytes(disk)).isGreaterThan(TARGET_BYTES - 200_000);
    assertThat(runtime.getLastFreeDataBytes()).isLessThan(RESERVED_BYTES);
  }

  @Test
  void writeBeyondReserveFailsAndReserveIsReplenishedWithFreedSpace() throws IOException {
    assertThatIOException()
        .isThrownBy(() -> writeFile(RESERVED_BYTES))
        .withMessageContaining("No space left");

    disk.setCapacityBytes(2 * RESERVED_BYTES);
    simulation.runFor(SECONDS.toNanos(2));

    assertThat(SpaceReserve.getAllocatedBytes(disk)).isEqualTo(TARGET_BYTES);
  }

  @Test
  void taskBeyondReserveWaitsForSpaceAndPrecedesLaterTasks() throws IOException {
    List<Long> fileSizes = new ArrayList<>();
    IoExecutor executor = runtime.createIoExecutor("test");
    executor.submit(() -> writeFile(RESERVED_BYTES), fileSizes::add);
    executor.submit(() -> writeFile(1), fileSizes::add);
    runtime.finishStart();

    simulation.runFor(SECONDS.toNanos(5));
    assertThat(fileSizes).isEmpty();
    assertThat(SpaceReserve.getAllocatedBytes(disk)).isEqualTo(TARGET_BYTES / 32);

    disk.setCapacityBytes(2 * RESERVED_BYTES);
    simulation.runFor(SECONDS.toNanos(2));
    assertThat(fileSizes).containsExactly((long) RESERVED_BYTES, (long) RESERVED_BYTES);
  }

  /** Returns the size of the file after the write. */
  private long writeFile(int sizeBytes) throws IOException {
    try (DiskFile file = runtime.getDataDisk().open("file")) {
      file.write(0, ByteBuffer.allocate(sizeBytes));
      return file.getSize();
    }
  }
}
