package io.flotilla.simulator.fault;

import static java.util.Objects.requireNonNull;

import io.flotilla.raft.RaftStatus;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Destroys a machine, corrupts a file, or empties a data directory or restores it from a backup,
 * with or without its state directory. To stay within the failure model, a disk is lost only while
 * every group has all its copies.
 */
final class DiskLossFaults {
  /** Longer than an election timeout, so that leaders have noticed the previous loss. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long MAX_ROLLBACK_MILLIS = 600;

  private final SimulatedCluster cluster;
  private final Targets targets;
  private final NetworkFaults network;
  private final Map<SimulatedNode, SimulatedDisk> backups = new LinkedHashMap<>();
  private long lastLossNanos;

  /** Nothing shows when a flipped bit has been repaired, so no other loss follows it. */
  private boolean corrupted;

  DiskLossFaults(SimulatedCluster cluster, Targets targets, NetworkFaults network) {
    this.network = network;
    this.cluster = cluster;
    this.targets = targets;
  }

  List<Fault> listFaults() {
    return List.of(
        () -> loseDisk("Fault emptied disk", targets.pickNode(), SimulatedDisk::erase),
        this::rollBackDisk,
        this::rollBackDecidingVoter,
        this::destroyMachine,
        this::corruptFile);
  }

  private Runnable destroyMachine() {
    SimulatedNode node = targets.pickNode();
    if (!cluster.hasDestroyedNode() && tryBeginLoss(node)) {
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
      if (disk.getFileSize(path) > 0 && tryBeginLoss(node)) {
        corrupted = true;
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

  private boolean tryBeginLoss(SimulatedNode node) {
    if (corrupted
        || node.isDecommissioned()
        || cluster.getNanoTime() - lastLossNanos < MIN_INTERVAL_NANOS
        || !cluster.listNodes().stream().allMatch(SimulatedNode::isRunningOnConfirmedDisk)
        || !cluster.isFullyReplicated()) {
      return false;
    }
    lastLossNanos = cluster.getNanoTime();
    return true;
  }

  private Runnable rollBackDisk() {
    if (backups.isEmpty() || cluster.getRandom().nextInt(3) == 0) {
      SimulatedNode node = targets.pickNode();
      cluster.getLog().recordEvent("Backup: nodeId={}", node.getNodeId());
      backups.put(node, node.getMachine().getDataDisk().copy());
      return () -> {};
    }
    SimulatedNode node = cluster.pickElement(List.copyOf(backups.keySet()));
    SimulatedDisk backup = requireNonNull(backups.get(node));
    return loseDisk("Fault rolled-back disk", node, disk -> disk.restoreFrom(backup));
  }

  /**
   * Lets a leader commit with one follower only, rolls that follower's disk back, and isolates the
   * leader instead of the other follower. Those two form a majority without the committed entries.
   */
  private Runnable rollBackDecidingVoter() {
    List<RaftStatus> groups = List.copyOf(cluster.getGroupStatuses().values());
    if (groups.isEmpty()) {
      return () -> {};
    }
    RaftStatus group = cluster.pickElement(groups);
    List<SimulatedNode> followers =
        group.configuration().voters().stream()
            .filter(voter -> !voter.equals(group.leader()))
            .map(voter -> cluster.getNode(voter.nodeId()))
            .toList();
    if (group.leader() == null || followers.size() < 2 || !tryBeginLoss(followers.getFirst())) {
      return () -> {};
    }
    SimulatedNode leader = cluster.getNode(group.leader().nodeId());
    SimulatedNode victim = followers.getFirst();
    SimulatedDisk backup = victim.getMachine().getDataDisk().copy();
    Runnable healFollower = network.isolateNodes(List.of(followers.getLast()));
    cluster.scheduleWithin(
        100,
        MAX_ROLLBACK_MILLIS,
        () -> {
          lastLossNanos = cluster.getNanoTime();
          // A marker that loses its last updates with the disk, while the leader is unreachable,
          // is a majority failure. So the marker is either synced here or erased by damageDisk.
          SimulatedDisk stateDisk = victim.getMachine().getStateDisk();
          stateDisk.restoreFrom(stateDisk.copy());
          damageDisk(
              "Fault rolled-back disk of a deciding voter",
              victim,
              disk -> disk.restoreFrom(backup));
          cluster.scheduleWithin(500, 2_000, network.isolateNodes(List.of(leader)));
          healFollower.run();
          victim.start();
        });
    return () -> {};
  }

  private Runnable loseDisk(String name, SimulatedNode node, Consumer<SimulatedDisk> damage) {
    if (!tryBeginLoss(node)) {
      return () -> {};
    }
    damageDisk(name, node, damage);
    return node::start;
  }

  private void damageDisk(String name, SimulatedNode node, Consumer<SimulatedDisk> damage) {
    // A node that is down may have lost the marker's last updates in a power loss.
    boolean markerLost = cluster.getRandom().nextBoolean() || node.findNode() == null;
    cluster.getLog().recordEvent(name + ": nodeId={} markerLost={}", node.getNodeId(), markerLost);
    SimulatedMachine machine = node.getMachine();
    machine.losePower();
    damage.accept(machine.getDataDisk());
    if (markerLost) {
      machine.getStateDisk().erase();
    }
  }
}
