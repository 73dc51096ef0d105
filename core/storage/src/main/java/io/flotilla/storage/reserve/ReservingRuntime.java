package io.flotilla.storage.reserve;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.runtime.Transport;
import java.io.IOException;
import java.util.random.RandomGenerator;

/**
 * A runtime whose disks each have a {@link SpaceReserve}, which it replenishes periodically. An I/O
 * task that needs more space than that waits for it.
 */
public final class ReservingRuntime implements NodeRuntime {
  private static final long REPLENISH_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** The state directory has a few small files, and gets this fraction of the data's reserve. */
  private static final int STATE_RESERVE_DIVISOR = 32;

  private final NodeRuntime runtime;
  private final ReservingDisk dataDisk;
  private final ReservingDisk stateDisk;

  /** Allocates as much of the reserves as the disks have space for. Blocks. */
  public ReservingRuntime(NodeRuntime runtime, long reservedDataBytes) throws IOException {
    this.runtime = runtime;
    IoExecutor executor = runtime.createIoExecutor("disk-reserve");
    // The small reserve comes first, in case both directories share an almost full file system.
    stateDisk =
        addReserve(runtime.getStateDisk(), reservedDataBytes / STATE_RESERVE_DIVISOR, executor);
    dataDisk = addReserve(runtime.getDataDisk(), reservedDataBytes, executor);
  }

  /** Must be called by the task of the node thread that has created this runtime. Blocks. */
  public void finishStart() throws IOException {
    stateDisk.reserve().finishStart();
    dataDisk.reserve().finishStart();
  }

  /**
   * Returns, without blocking, the free bytes of the data disk at its latest query or failed write.
   * So a disk that fills suddenly shows at once.
   */
  public long getLastFreeDataBytes() {
    return dataDisk.reserve().getLastAvailableBytes();
  }

  @Override
  public Disk getDataDisk() {
    return dataDisk;
  }

  @Override
  public Disk getStateDisk() {
    return stateDisk;
  }

  @Override
  public String getBootId() throws IOException {
    return runtime.getBootId();
  }

  @Override
  public DiskFile openVolatileFile(String name, int sizeBytes) throws IOException {
    return runtime.openVolatileFile(name, sizeBytes);
  }

  @Override
  public Scheduler getScheduler() {
    return runtime.getScheduler();
  }

  @Override
  public CpuTimes readCpuTimes() {
    return runtime.readCpuTimes();
  }

  @Override
  public RandomGenerator getRandom() {
    return runtime.getRandom();
  }

  @Override
  public Transport getTransport() {
    return runtime.getTransport();
  }

  @Override
  public IoExecutor createIoExecutor(String name) {
    return new RetryingExecutor(runtime.createIoExecutor(name), getScheduler());
  }

  private ReservingDisk addReserve(Disk disk, long reservedBytes, IoExecutor executor)
      throws IOException {
    SpaceReserve reserve = new SpaceReserve(disk, reservedBytes);
    reserve.allocateHoles();
    reserve.replenishFile();
    scheduleReplenishment(reserve, executor);
    return new ReservingDisk(disk, reserve);
  }

  private void scheduleReplenishment(SpaceReserve reserve, IoExecutor executor) {
    IoExecutor.IoTask<SpaceReserve> task =
        () -> {
          reserve.replenishFile();
          return reserve;
        };
    getScheduler()
        .schedule(
            REPLENISH_INTERVAL_NANOS,
            () -> executor.submit(task, _ -> scheduleReplenishment(reserve, executor)));
  }
}
