package io.flotilla.cli.demo;

import io.flotilla.cli.local.LocalCluster;
import io.flotilla.cli.local.LocalNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Adds up the user and system CPU time of a cluster's processes. */
final class CpuMeter {
  private final LocalCluster cluster;
  private final Map<Long, Duration> cpuTimeByPid = new HashMap<>();

  CpuMeter(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** A node that has exited counts with its last reading, so read once before killing it. */
  double readTotalSeconds() {
    for (LocalNode node : cluster.getNodes()) {
      node.findProcess().ifPresent(this::readCpuTime);
    }
    return cpuTimeByPid.values().stream().mapToLong(Duration::toMillis).sum() / 1e3;
  }

  private void readCpuTime(ProcessHandle process) {
    process.info().totalCpuDuration().ifPresent(time -> cpuTimeByPid.put(process.pid(), time));
  }
}
