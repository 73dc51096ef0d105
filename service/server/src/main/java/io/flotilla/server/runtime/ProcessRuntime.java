package io.flotilla.server.runtime;

import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.runtime.Transport;
import io.flotilla.server.disk.SharedMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;

/** The runtime of a production node. It owns the node thread and the I/O threads. */
public final class ProcessRuntime implements NodeRuntime, AutoCloseable {
  private final NodeThread nodeThread;
  private final Transport transport;
  private final Disk dataDisk;
  private final Disk stateDisk;
  private final List<ThreadIoExecutor> executors = new CopyOnWriteArrayList<>();

  /**
   * Cloned machines must not draw equal IDs. Clients see some values, such as member IDs, and must
   * not derive the directory ID from them.
   */
  private final RandomGenerator random = new SecureRandom();

  public ProcessRuntime(NodeThread nodeThread, Transport transport, Disk dataDisk, Disk stateDisk) {
    this.nodeThread = nodeThread;
    this.transport = transport;
    this.dataDisk = dataDisk;
    this.stateDisk = stateDisk;
  }

  @Override
  public Scheduler getScheduler() {
    return nodeThread;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Transport getTransport() {
    return transport;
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
  public CpuTimes readCpuTimes() {
    return ProcessorStatistics.readCpuTimes(Path.of("/proc/stat"));
  }

  @Override
  public String getBootId() throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
  }

  @Override
  public DiskFile openVolatileFile(String name, int sizeBytes) throws IOException {
    return SharedMemory.openFile(getBootId() + "/" + name, sizeBytes);
  }

  @Override
  public IoExecutor createIoExecutor(String name) {
    ThreadIoExecutor executor = new ThreadIoExecutor(name, nodeThread);
    executors.add(executor);
    return executor;
  }

  /** Stops all threads. For the disks this equals a process crash. */
  @Override
  public void close() {
    nodeThread.close();
    executors.forEach(ThreadIoExecutor::close);
  }
}
