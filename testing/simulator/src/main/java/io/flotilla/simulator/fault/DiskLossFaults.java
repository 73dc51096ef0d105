package io.flotilla.simulator.fault;

import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Destroys a machine, corrupts a file, or empties a data directory or restores it from a backup,
 * with or without its state directory.
 */
final class DiskLossFaults {
  private final SimulatedCluster cluster;
  private final Targets targets;
  private final LossGate gate;
  private final Backups backups;

  DiskLossFaults(SimulatedCluster cluster, Targets targets, LossGate gate, Backups backups) {
    this.cluster = cluster;
    this.targets = targets;
    this.gate = gate;
    this.backups = backups;
  }

  List<Fault> listFaults() {
    return List.of(this::emptyDisk, this::rollBackDisk, this::destroyMachine, this::corruptFile);
  }

  private Runnable destroyMachine() {
    SimulatedNode node = targets.pickNode();
    if (!cluster.hasDestroyedNode() && gate.tryBeginLoss(node)) {
      cluster.getLog().recordEvent("Fault destroyed machine: nodeId={}", node.getNodeId());
      cluster.destroyNode(node);
    }
    return () -> {};
  }

  private Runnable corruptFile() {
    SimulatedNode node = targets.pickNode();
    SimulatedDisk disk = node.getMachine().getDataDisk();
    if (disk.listAllFiles().isEmpty()) {
      return () -> {};
    }
    try {
      String path = cluster.pickElement(pickDirectory(disk));
      if (disk.getFileSize(path) > 0 && gate.tryBeginLatentLoss(node)) {
        long position = cluster.getRandom().nextLong(Math.max(1, disk.getSizeWithoutPadding(path)));
        cluster
            .getLog()
            .recordEvent(
                "Fault flipped bit: nodeId={} path={} position={}",
                node.getNodeId(),
                path,
                position);
        disk.flipBit(path, position, cluster.getRandom().nextInt(Byte.SIZE));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return () -> {};
  }

  /** Returns the files of one top-level directory, so that segments do not crowd out the rest. */
  private List<String> pickDirectory(SimulatedDisk disk) {
    Map<String, List<String>> directories =
        disk.listAllFiles().stream()
            .collect(
                Collectors.groupingBy(
                    path -> path.substring(0, path.indexOf('/') + 1),
                    TreeMap::new,
                    Collectors.toList()));
    return cluster.pickElement(List.copyOf(directories.values()));
  }

  private Runnable emptyDisk() {
    SimulatedNode node = targets.pickNode();
    var emptyDisk = new SimulatedDisk(/* seed= */ 0);
    return restoreBackup("Fault emptied disk", node, new Backups.Backup(emptyDisk, emptyDisk));
  }

  private Runnable rollBackDisk() {
    SimulatedNode node = targets.pickNode();
    return restoreBackup("Fault rolled-back disk", node, backups.pickBackup(node));
  }

  private Runnable restoreBackup(String faultName, SimulatedNode node, Backups.Backup backup) {
    if (!gate.tryBeginLoss(node)) {
      return () -> {};
    }
    Restore restore = cluster.pickElement(List.of(Restore.values()));
    cluster.getLog().recordEvent(faultName + ": nodeId={} restore={}", node.getNodeId(), restore);
    restore.restoreBackup(node.getMachine(), backup);
    return node::start;
  }
}
