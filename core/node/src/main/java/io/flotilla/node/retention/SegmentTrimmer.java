package io.flotilla.node.retention;

import static java.util.Objects.requireNonNull;

import io.flotilla.coordinator.CoordinatorContext;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.List;
import java.util.stream.Stream;

/** Deletes the whole segments below an offset, and closes the open one for the next call. */
public record SegmentTrimmer(PartitionRouter router) implements CoordinatorContext.LogTrimmer {
  @Override
  public void trimLog(int partitionId, long offset) {
    ServingGroup group = router.findServingGroup(partitionId);
    if (group == null) {
      return;
    }
    OwnedPartition partition = requireNonNull(group.getState().findPartition(partitionId));
    long startOffset =
        Stream.concat(
                partition.getRemoteHistory().stream().flatMap(range -> range.segments().stream()),
                partition.getClosedSegments().stream())
            .mapToLong(SegmentInfo::endOffset)
            .filter(endOffset -> endOffset <= offset)
            .max()
            .orElse(partition.getStartOffset());
    var expiry =
        new GroupCommand.Expiry(
            partition.getOwnership(), startOffset, /* closeActiveSegment= */ true);
    group.getReplica().propose(new GroupCommand.ExpireSegments(List.of(expiry)).encode(), _ -> {});
  }
}
