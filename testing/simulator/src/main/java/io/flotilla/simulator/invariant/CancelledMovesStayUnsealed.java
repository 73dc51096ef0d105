package io.flotilla.simulator.invariant;

import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.node.group.DataGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.MoveTable;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** A group never seals a move that it has cancelled, because the controller has closed the move. */
final class CancelledMovesStayUnsealed implements Invariant {
  /** A recovery begins a new generation, whose log can lack a cancellation. */
  private record GroupGeneration(int groupId, long generation) {}

  private final Map<GroupGeneration, Set<PartitionEpoch>> cancelledMoves = new HashMap<>();

  @Override
  public void inspectReplica(SimulatedNode node, Replica replica) {
    if (!(replica.getGroup() instanceof DataGroup group)) {
      return;
    }
    MoveTable moveTable = group.getState().getMoveTable();
    Set<PartitionEpoch> moves =
        cancelledMoves.computeIfAbsent(
            new GroupGeneration(
                replica.getGroupId(), Recovery.getGeneration(replica.getAppliedIndex())),
            _ -> new LinkedHashSet<>());
    for (OwnedPartition partition : group.getState().getPartitions()) {
      int highestEpoch = moveTable.getHighestEpoch(partition.getPartitionId());
      if (highestEpoch > partition.getOwnership().epoch()) {
        moves.add(new PartitionEpoch(partition.getPartitionId(), highestEpoch));
      }
    }
    for (PartitionEpoch move : moves) {
      if (moveTable.isSealed(move)) {
        throw new PromiseViolation(
            "Cancelled move is sealed", "groupId=%d move=%s".formatted(replica.getGroupId(), move));
      }
    }
  }
}
