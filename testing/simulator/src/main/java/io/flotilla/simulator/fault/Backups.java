package io.flotilla.simulator.fault;

import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Copies of each node's directories: one from before its first replica, and later random ones. */
final class Backups {
  private static final int MAX_BACKUPS_PER_NODE = 4;
  private static final int MAX_POLL_INTERVAL_MILLIS = 200;

  /** One poll in this many copies a node that already has a backup. */
  private static final int BACKUP_PERIOD = 50;

  private static final List<String> LIVE_BACKUP_PREFIXES =
      List.of("segments/", "segments/inventory", "replicas/", "wal/");

  record Backup(SimulatedDisk dataDisk, SimulatedDisk stateDisk) {
    static Backup copyDisks(SimulatedNode node) {
      SimulatedMachine machine = node.getMachine();
      return new Backup(machine.getDataDisk().copy(), machine.getStateDisk().copy());
    }
  }

  private final SimulatedCluster cluster;
  private final Map<SimulatedNode, List<Backup>> backupsByNode = new LinkedHashMap<>();

  private Backups(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  static Backups install(SimulatedCluster cluster) {
    var backups = new Backups(cluster);
    cluster.getSimulation().schedule(0, backups::takeBackups);
    return backups;
  }

  Backup getOldestBackup(SimulatedNode node) {
    return listBackups(node).getFirst();
  }

  Backup pickBackup(SimulatedNode node) {
    Backup backup = cluster.pickElement(listBackups(node));
    if (cluster.getRandom().nextInt(3) > 0) {
      return backup;
    }
    // As in the copy of a running node, some files have another age. It has no state directory.
    SimulatedDisk other = cluster.pickElement(listBackups(node)).dataDisk;
    String prefix = cluster.pickElement(LIVE_BACKUP_PREFIXES);
    if (!hasReplica(backup.dataDisk) || !hasReplica(other)) {
      return backup;
    }
    cluster
        .getLog()
        .recordEvent("Backup of a running node: nodeId={} prefix={}", node.getNodeId(), prefix);
    return new Backup(
        LiveBackup.replaceFiles(backup.dataDisk, other, path -> path.startsWith(prefix)),
        new SimulatedDisk(/* seed= */ 0));
  }

  /** A node refuses a directory that mixes files from before and after it has joined a cluster. */
  private static boolean hasReplica(SimulatedDisk disk) {
    return disk.listAllFiles().stream().anyMatch(path -> path.endsWith(".manifest"));
  }

  private List<Backup> listBackups(SimulatedNode node) {
    return backupsByNode.computeIfAbsent(
        node, _ -> new ArrayList<>(List.of(Backup.copyDisks(node))));
  }

  private void takeBackups() {
    for (SimulatedNode node : cluster.listNodes()) {
      List<Backup> backups = listBackups(node);
      if (cluster.getRandom().nextInt(BACKUP_PERIOD) == 0) {
        if (backups.size() == MAX_BACKUPS_PER_NODE) {
          backups.remove(cluster.getRandom().nextInt(1, backups.size()));
        }
        backups.add(Backup.copyDisks(node));
      }
    }
    cluster.scheduleWithin(0, MAX_POLL_INTERVAL_MILLIS, this::takeBackups);
  }
}
