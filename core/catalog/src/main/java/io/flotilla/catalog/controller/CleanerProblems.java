package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.cluster.protocol.CleanerStall;
import java.util.HashMap;
import java.util.Map;

/** The compacted partitions whose leaders cannot finish a pass of the cleaner. */
final class CleanerProblems {
  private CleanerProblems() {}

  static void addProblems(ControllerContext context, ProblemCollector problems) {
    Map<Integer, CleanerStall> stalls = new HashMap<>();
    for (CatalogNode node : context.getNodeGroupTable().listNodes()) {
      stalls.putAll(context.nodes().getCleanerStalls(node.getNodeId()));
    }
    for (CleanerStall stall : CleanerStall.values()) {
      if (stalls.containsValue(stall)) {
        problems.addProblem(
            AdminResponse.ProblemKind.COMPACTION_STALLED,
            describeStall(stall),
            partitionId -> stalls.get(partitionId) == stall,
            "flotilla status --problems");
      }
    }
  }

  private static String describeStall(CleanerStall stall) {
    return switch (stall) {
      case OVERSIZED_OUTPUT ->
          "The cleaner cannot compress a batch as well as its producer did, so the batch keeps its superseded records and no later tombstone is removed. The leader's log names its offset. Append its other records again, in batches of their own";
      case MALFORMED_BATCH ->
          "The cleaner cannot parse a batch, so nothing after it is compacted. The leader's log has the cause";
      case DAMAGED_SEGMENT ->
          "Compaction waits for the repair of a segment that no replica can read";
      case FULL_DISK ->
          "Compaction waits for disk space, because no segment would shrink enough to be rewritten within the reserve";
      case MEMBER_BEHIND -> "Compaction waits until a member of the group has caught up";
    };
  }
}
