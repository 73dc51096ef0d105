package io.flotilla.simulator.invariant;

import io.flotilla.node.group.DataGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.HistoryRange;
import io.flotilla.partition.MoveTable;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A group drops its copy of a sealed partition only after a later owner has adopted or expired it,
 * or when its topic is deleted. {@code SurvivorsStayReadable} checks the copies that a recovery
 * reconciles.
 */
final class HoldersKeepHistory implements Invariant {
  /** The holder of a copy, and an index of its log at which the copy existed. */
  private record Holder(int groupId, long appliedIndex) {}

  private final Map<PartitionEpoch, Holder> holders = new LinkedHashMap<>();

  /** By partition ID: the copies of lower ownership epochs are redundant. */
  private final Map<Integer, Integer> firstNeededEpochs = new HashMap<>();

  private final SimulatedCluster cluster;
  private int fenceEpoch;

  HoldersKeepHistory(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void inspectReplica(SimulatedNode node, Replica replica) {
    if (!(replica.getGroup() instanceof DataGroup group)) {
      return;
    }
    if (group.getState().getRecovery().isSuspended()) {
      return;
    }
    fenceEpoch = Math.max(fenceEpoch, group.getState().getRecovery().getClosedEpoch());
    MoveTable moveTable = group.getState().getMoveTable();
    group
        .getState()
        .getPartitions()
        .forEach(owned -> recordNeed(owned.getOwnership(), owned.getRemoteHistory()));
    moveTable
        .getUndeliveredHandoffs()
        .forEach((move, handoff) -> recordNeed(move, handoff.history()));
    var current = new Holder(replica.getGroupId(), replica.getAppliedIndex());
    moveTable.getHeldCopies().keySet().forEach(copy -> holders.putIfAbsent(copy, current));
    holders.forEach(
        (copy, holder) -> {
          if (holder.groupId == current.groupId
              && holder.appliedIndex <= current.appliedIndex
              && !moveTable.getHeldCopies().containsKey(copy)
              && isNeeded(copy)) {
            throw new PromiseViolation(
                "Copy is released before its adoption",
                "copy=%s holder=%s".formatted(copy, holder));
          }
        });
    holders.keySet().removeIf(copy -> !isNeeded(copy));
  }

  private void recordNeed(PartitionEpoch ownership, List<HistoryRange> history) {
    firstNeededEpochs.merge(
        ownership.partitionId(),
        history.isEmpty() ? ownership.epoch() : history.getFirst().holderEpoch(),
        Math::max);
  }

  private boolean isNeeded(PartitionEpoch copy) {
    return copy.epoch() >= fenceEpoch
        && !cluster.isPartitionDeleted(copy.partitionId())
        && copy.epoch() >= firstNeededEpochs.getOrDefault(copy.partitionId(), 0);
  }
}
