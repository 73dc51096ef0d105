package io.flotilla.simulator.fault;

import io.flotilla.raft.RaftStatus;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.fault.Backups.Backup;
import java.util.List;

/**
 * Lets a leader commit with one follower only, rolls that follower's disk back, and then removes
 * the leader for seconds instead of the other follower. The two followers form a majority without
 * the committed entries, and the restored one restarts repeatedly meanwhile. Of five voters, two
 * are isolated and two are rolled back.
 */
final class DecidingVoterFault implements Fault {
  private record Roles(SimulatedNode leader, SimulatedNode restored, Runnable healFollower) {}

  private final SimulatedCluster cluster;
  private final NetworkFaults network;
  private final LossGate gate;
  private final Backups backups;

  DecidingVoterFault(
      SimulatedCluster cluster, NetworkFaults network, LossGate gate, Backups backups) {
    this.cluster = cluster;
    this.network = network;
    this.gate = gate;
    this.backups = backups;
  }

  @Override
  public Runnable inject() {
    List<RaftStatus> groups = List.copyOf(cluster.getGroupStatuses().values());
    if (!groups.isEmpty()) {
      isolateFollower(cluster.pickElement(groups));
    }
    return () -> {};
  }

  private void isolateFollower(RaftStatus group) {
    List<SimulatedNode> followers =
        group.configuration().voters().stream()
            .filter(voter -> !voter.equals(group.leader()))
            .map(voter -> cluster.getNode(voter.nodeId()))
            .toList();
    if (group.leader() == null
        || followers.size() < 2
        || !gate.tryBeginLoss(followers.getFirst())) {
      return;
    }
    Backup recent = Backup.copyDisks(followers.getFirst());
    int lossCount = Math.min(followers.size() / 2, gate.getToleratedLossCount());
    var roles =
        new Roles(
            cluster.getNode(group.leader().nodeId()),
            followers.getFirst(),
            network.isolateNodes(
                followers.subList(followers.size() - lossCount, followers.size())));
    Runnable secondRollback = lossCount > 1 ? prepareSecondRollback(followers.get(1)) : () -> {};
    cluster.scheduleWithin(
        100,
        900,
        () -> {
          if (gate.getToleratedLossCount() == 0) {
            roles.healFollower.run();
          } else {
            secondRollback.run();
            rollBackDisk(roles, recent);
          }
        });
  }

  /** The backup is recent, because two voters can be a majority of an earlier membership. */
  private Runnable prepareSecondRollback(SimulatedNode node) {
    Backup recent = Backup.copyDisks(node);
    return () -> {
      if (gate.getToleratedLossCount() > 1) {
        Restore restore =
            cluster.getRandom().nextBoolean()
                ? Restore.MACHINE_SNAPSHOT
                : cluster.pickElement(List.of(Restore.values()));
        cluster
            .getLog()
            .recordEvent(
                "Fault second rolled-back disk: nodeId={} restore={}", node.getNodeId(), restore);
        gate.markOutdated(node);
        restore.restoreBackup(node.getMachine(), recent);
        node.start();
      }
    };
  }

  private void rollBackDisk(Roles roles, Backup recent) {
    switch (cluster.getRandom().nextInt(5)) {
      case 0 -> restoreBackup(roles, Restore.VOLUME_SNAPSHOT, recent);
      case 1 ->
          restoreBackup(roles, Restore.WITH_ERASED_STATE, backups.getOldestBackup(roles.restored));
      case 2 ->
          restoreBackup(
              roles,
              cluster.pickElement(List.of(Restore.AFTER_POWER_LOSS, Restore.MACHINE_SNAPSHOT)),
              recent);
      default ->
          restoreBackup(
              roles,
              cluster.pickElement(List.of(Restore.values())),
              cluster.getRandom().nextBoolean() ? recent : backups.pickBackup(roles.restored));
    }
  }

  private void restoreBackup(Roles roles, Restore restore, Backup backup) {
    recordRollback(roles, restore.name());
    restore.restoreBackup(roles.restored.getMachine(), backup);
    removeLeader(roles);
  }

  private void recordRollback(Roles roles, String kind) {
    gate.extendLoss();
    cluster
        .getLog()
        .recordEvent(
            "Fault rolled-back disk of a deciding voter, " + kind + ": nodeId={}",
            roles.restored.getNodeId());
  }

  private void removeLeader(Roles roles) {
    gate.extendLoss();
    Runnable returnLeader = roles.leader::start;
    switch (cluster.getRandom().nextInt(4)) {
      case 0 -> {
        cluster.getLog().recordEvent("Fault power loss of all nodes and late start of a leader");
        cluster.listNodes().forEach(node -> node.getMachine().losePower());
        cluster.listNodes().stream()
            .filter(node -> !node.equals(roles.leader))
            .forEach(node -> cluster.scheduleWithin(0, 500, node::start));
      }
      case 1 -> roles.leader.getMachine().crashProcess();
      default -> returnLeader = network.isolateNodes(List.of(roles.leader));
    }
    cluster.scheduleWithin(1_500, 6_000, returnLeader);
    roles.healFollower.run();
    roles.restored.start();
    scheduleRestarts(roles.restored, cluster.getRandom().nextInt(4));
  }

  private void scheduleRestarts(SimulatedNode node, int restartCount) {
    if (restartCount == 0) {
      return;
    }
    cluster.scheduleWithin(
        100,
        1_500,
        () -> {
          cluster
              .getLog()
              .recordEvent("Fault restart during a repair: nodeId={}", node.getNodeId());
          node.getMachine().crashProcess();
          node.start();
          scheduleRestarts(node, restartCount - 1);
        });
  }
}
