package io.flotilla.node.group;

import io.flotilla.partition.OwnedPartition;
import java.util.ArrayList;
import java.util.List;

/**
 * A partition that takes writes at its destination while its history is still being copied.
 *
 * @param bytesRemaining what the destination's voters have yet to copy, of {@code bytesTotal}
 */
public record IncomingMove(
    int partitionId,
    int sourceGroupId,
    int destinationGroupId,
    long bytesTotal,
    long bytesRemaining) {

  /** Returns the moves into {@code group}, or none unless the local replica leads it. */
  public static List<IncomingMove> listMoves(DataGroup group) {
    List<IncomingMove> moves = new ArrayList<>();
    DataGroup.LeaderDrivers drivers = group.getDrivers();
    if (drivers == null) {
      return moves;
    }
    for (OwnedPartition partition : group.getState().getPartitions()) {
      if (!partition.getRemoteHistory().isEmpty()) {
        moves.add(
            new IncomingMove(
                partition.getPartitionId(),
                partition.getRemoteHistory().getLast().holderGroupId(),
                group.getReplica().getGroupId(),
                partition.getRemoteBytes(),
                drivers.adoption().getUncopiedBytes(partition)));
      }
    }
    return moves;
  }
}
