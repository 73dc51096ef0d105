package io.flotilla.node.monitoring;

import io.flotilla.common.metrics.LatencyHistory;
import io.flotilla.node.group.IncomingMove;
import io.flotilla.schema.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node contributes to the status page.
 *
 * @param groups the groups that the node leads
 * @param largestMoves the moves into those groups that have the most bytes remaining
 */
public record NodeActivity(
    List<LatencyHistory.Second> appendSeconds,
    List<Group> groups,
    List<IncomingMove> largestMoves,
    @Since(4) @Nullable Disk disk) {
  public static final int MAX_MOVE_COUNT = 12;

  /** A node's data disk. */
  public record Disk(int node, long totalBytes, long freeBytes) {}

  /** A data group as its leader sees it. */
  public record Group(
      int id, long storedBytes, double appendsPerSecond, int incomingPartitionCount) {}
}
