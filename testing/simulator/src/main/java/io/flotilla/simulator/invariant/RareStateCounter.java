package io.flotilla.simulator.invariant;

import io.flotilla.node.group.DataGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.HistoryRange;
import io.flotilla.partition.MoveTable;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.raft.Member;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts the states that a range of seeds must reach for its result to mean something. */
final class RareStateCounter implements Invariant {
  private record Leadership(int groupId, long term) {}

  private record Occurrence(String name, Object subject) {}

  private final SimulatedCluster cluster;
  private final Set<Leadership> leaderships = new HashSet<>();
  private final Set<Occurrence> occurrences = new HashSet<>();

  /** The seals that some replica has applied and whose activation none has. */
  private final Map<PartitionEpoch, List<Integer>> groupIdsBySeal = new LinkedHashMap<>();

  private final Map<Integer, Integer> activatedEpochs = new HashMap<>();

  private RareStateCounter(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  static RareStateCounter create(SimulatedCluster cluster) {
    var counter = new RareStateCounter(cluster);
    cluster
        .getLog()
        .setEventListener(
            "Installed a snapshot",
            arguments -> counter.handleSnapshot((Member) arguments.getFirst()));
    return counter;
  }

  @Override
  public void inspectReplica(SimulatedNode node, Replica replica) {
    var leadership = new Leadership(replica.getGroupId(), replica.getTerm());
    if (replica.getLeaderNodeId() == node.getNodeId() && leaderships.add(leadership)) {
      if (replica.getStatus().configuration().isJoint()) {
        countOnce("leader change in a joint configuration", leadership);
      }
      if (groupIdsBySeal.values().stream().anyMatch(ids -> ids.contains(leadership.groupId))) {
        countOnce("failover between seal and activation", leadership);
      }
    }
    if (replica.getGroup() instanceof DataGroup group) {
      group
          .getState()
          .getMoveTable()
          .getUndeliveredHandoffs()
          .forEach(
              (move, handoff) ->
                  groupIdsBySeal.put(
                      move, List.of(replica.getGroupId(), handoff.destinationGroupId())));
      group
          .getState()
          .getPartitions()
          .forEach(
              partition ->
                  inspectPartition(
                      replica.getGroupId(), group.getState().getMoveTable(), partition));
      groupIdsBySeal
          .keySet()
          .removeIf(move -> move.epoch() <= activatedEpochs.getOrDefault(move.partitionId(), 0));
    }
  }

  private void inspectPartition(int groupId, MoveTable moveTable, OwnedPartition partition) {
    PartitionEpoch ownership = partition.getOwnership();
    activatedEpochs.merge(ownership.partitionId(), ownership.epoch(), Math::max);
    List<HistoryRange> history = partition.getRemoteHistory();
    if (!history.isEmpty() && partition.getStartOffset() > 0) {
      countOnce("move of a partition with expired segments", ownership);
    }
    if (history.size() > 1) {
      countOnce("chained move before adoption", ownership);
      if (history.stream().anyMatch(range -> range.holderGroupId() == groupId)) {
        countOnce("move back to a holder", ownership);
      }
    }
    if (!moveTable.isOpen(new PartitionEpoch(ownership.partitionId(), ownership.epoch() + 1))) {
      countOnce("cancellation before the seal", ownership);
    }
  }

  private void handleSnapshot(Member member) {
    Replica replica = cluster.getNode(member.nodeId()).findReplica(member);
    if (replica != null && replica.isVoter()) {
      cluster.getLog().recordEvent("Rare state - snapshot to a voter: {}", member);
    }
  }

  private void countOnce(String name, Object subject) {
    if (occurrences.add(new Occurrence(name, subject))) {
      cluster.getLog().recordEvent("Rare state - " + name + ": {}", subject);
    }
  }
}
