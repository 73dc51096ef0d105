package io.flotilla.node.context;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.storage.reserve.ReservingRuntime;
import io.flotilla.transfer.Priority;
import java.io.IOException;

/** Measures the free space of the data disk, and decides what may use its reserve. */
public final class DiskSpaceMonitor {
  private static final long DISK_SPACE_INTERVAL_NANOS = SECONDS.toNanos(1);

  /**
   * With less than {@link #LOW_SPACE_RESERVES} free, one second of appends could overrun the
   * reserve.
   */
  private static final long LOW_SPACE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private static final int LOW_SPACE_RESERVES = 16;

  /** A recent measurement of the data disk. */
  public record DiskSpace(long freeBytes, long totalBytes) {}

  private final ReservingRuntime runtime;
  private final long reservedBytes;
  private DiskSpace diskSpace = new DiskSpace(0, 0);

  DiskSpaceMonitor(ReservingRuntime runtime, long reservedBytes) {
    this.runtime = runtime;
    this.reservedBytes = reservedBytes;
  }

  /** Measures the data disk now, which blocks, and then periodically. */
  public void start() throws IOException {
    Disk disk = runtime.getDataDisk();
    IoExecutor.IoTask<DiskSpace> measurement =
        () -> new DiskSpace(disk.getFreeBytes(), disk.getTotalBytes());
    diskSpace = measurement.run();
    scheduleMeasurement(runtime.createIoExecutor("disk-space"), measurement);
  }

  public DiskSpace getDiskSpace() {
    return diskSpace;
  }

  /** Returns whether even half of the reserve is used, so that no appends should be stored. */
  public boolean isReserveExhausted() {
    return runtime.getLastFreeDataBytes() < reservedBytes / 2;
  }

  /** The last eighth of the reserve is for the catalog, for checkpoints and for a start. */
  public boolean hasSpaceForControlEntries() {
    return runtime.getLastFreeDataBytes() >= reservedBytes / 8;
  }

  /** Returns whether only the reserve is left, which is not for appends or copies. */
  public boolean isDiskFull() {
    return runtime.getLastFreeDataBytes() < reservedBytes;
  }

  /** A voter may use as much of the reserve for a repair or catch-up as for log entries. */
  public boolean hasSpaceForDownload(Priority priority) {
    return priority == Priority.REPAIR ? !isReserveExhausted() : !isDiskFull();
  }

  private void scheduleMeasurement(IoExecutor executor, IoExecutor.IoTask<DiskSpace> measurement) {
    runtime
        .getScheduler()
        .schedule(
            diskSpace.freeBytes < LOW_SPACE_RESERVES * reservedBytes
                ? LOW_SPACE_INTERVAL_NANOS
                : DISK_SPACE_INTERVAL_NANOS,
            () ->
                executor.submit(
                    measurement,
                    measured -> {
                      diskSpace = measured;
                      scheduleMeasurement(executor, measurement);
                    }));
  }
}
