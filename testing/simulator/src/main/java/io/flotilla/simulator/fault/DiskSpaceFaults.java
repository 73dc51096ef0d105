package io.flotilla.simulator.fault;

import io.flotilla.simulated.DiskFaultException;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.file.IoErrors;
import io.flotilla.storage.reserve.SpaceReserve;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Other programs fill the disks of any number of nodes. */
final class DiskSpaceFaults {
  private static final long UNLIMITED_CAPACITY_BYTES = 1L << 40;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final SimulatedCluster cluster;
  private final Targets targets;

  /** The nodes whose reserves an earlier fault can have reduced. */
  private final Set<SimulatedNode> filledNodes = new HashSet<>();

  /** The nodes whose disks are limited now. Their running processes must not stop. */
  private final Set<SimulatedNode> checkedNodes = new HashSet<>();

  /** The nodes whose reserves must also suffice for every start. */
  private final Set<SimulatedNode> restartableNodes = new HashSet<>();

  DiskSpaceFaults(SimulatedCluster cluster, Targets targets) {
    this.cluster = cluster;
    this.targets = targets;
  }

  List<Fault> listFaults() {
    return List.of(this::fillDisks, this::consumeReserve);
  }

  /** Leaves no free byte on both disks, and restarts some of the nodes. */
  private Runnable fillDisks() {
    List<SimulatedNode> nodes =
        targets.pickNodes().stream().filter(node -> node.findNode() != null).toList();
    cluster.getLog().recordEvent("Fault no free byte: nodeIds={}", Targets.listIds(nodes));
    long targetBytes = SpaceReserve.getTargetBytes(cluster.getTuning().reservedDiskBytes());
    for (SimulatedNode node : nodes) {
      listDisks(node).forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes()));
      if (filledNodes.add(node) || node.getReserveBytes() == targetBytes) {
        restartableNodes.add(node);
      }
      startChecks(node);
      if (cluster.getRandom().nextBoolean()) {
        node.getMachine().crashProcess();
        node.start();
      }
    }
    return () -> nodes.forEach(this::freeDisks);
  }

  /** The other program also takes space that the node releases, so a start may fail. */
  private Runnable consumeReserve() {
    SimulatedNode node = targets.pickNode();
    long freeBytes =
        cluster.getRandom().nextLong(cluster.getTuning().reservedDiskBytes() * 11 / 10);
    cluster
        .getLog()
        .recordEvent("Fault full disk: nodeId={} freeBytes={}", node.getNodeId(), freeBytes);
    filledNodes.add(node);
    restartableNodes.remove(node);
    node.setAvailableBytes(freeBytes);
    startChecks(node);
    return () -> freeDisks(node);
  }

  private void freeDisks(SimulatedNode node) {
    checkedNodes.remove(node);
    restartableNodes.remove(node);
    listDisks(node).forEach(disk -> disk.setCapacityBytes(UNLIMITED_CAPACITY_BYTES));
    node.start();
  }

  private void startChecks(SimulatedNode node) {
    if (checkedNodes.add(node)) {
      checkProcess(node);
    }
  }

  /** Damage to a disk can remove its reserve, or restore more bytes than its capacity. */
  private void checkProcess(SimulatedNode node) {
    if (!checkedNodes.contains(node)) {
      return;
    }
    DiskFaultException fault = node.findDiskFault();
    boolean mustRun =
        node.hasFinishedStart() || (restartableNodes.contains(node) && !node.hasDamagedDisk());
    if (mustRun && fault != null && IoErrors.isOutOfSpace(fault)) {
      throw new PromiseViolation(
          "Full disk stops a node",
          "nodeId=%d cause=%s".formatted(node.getNodeId(), fault.getMessage()));
    }
    cluster.getSimulation().schedule(POLL_INTERVAL_NANOS, () -> checkProcess(node));
  }

  private static List<SimulatedDisk> listDisks(SimulatedNode node) {
    return List.of(node.getMachine().getDataDisk(), node.getMachine().getStateDisk());
  }
}
