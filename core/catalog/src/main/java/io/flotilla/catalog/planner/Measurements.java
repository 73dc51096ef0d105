package io.flotilla.catalog.planner;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.raft.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the planner knows beyond the catalog's state. Values that were not measured are zero. */
public interface Measurements {
  /** The throughput that counts as much load as one append per second. */
  double BYTES_PER_APPEND = 16 << 10;

  boolean isUp(int nodeId);

  /** Returns whether the node runs a release that cannot read the cluster's messages. */
  default boolean hasOutdatedRelease(int nodeId) {
    return false;
  }

  /** Returns whether the node is up and not about to exit. */
  default boolean isServing(int nodeId) {
    return isUp(nodeId);
  }

  /** Returns whether the node's disk hangs, or its learner has just been given up as silent. */
  default boolean isStalled(int nodeId) {
    return false;
  }

  /** Returns the data groups that have no leader and cannot elect one soon. */
  default List<Integer> listStoppedGroupIds() {
    return List.of();
  }

  /** Returns the free space beyond the node's reserve, which is negative on a full disk. */
  long getUsableDiskBytes(int nodeId);

  default long getMaxHeapBytes(int nodeId) {
    return 0;
  }

  /** Returns the size of one replica of the group. */
  long getStoredBytes(int groupId);

  /** Returns the size of the history that the group has not adopted yet. */
  default long getRemoteBytes(int groupId) {
    return 0;
  }

  /** Returns the part of {@link #getRemoteBytes} that the group's slowest voter lacks. */
  default long getUncopiedBytes(int groupId) {
    return 0;
  }

  /** Returns the part of {@link #getStoredBytes} that {@code member} has yet to copy. */
  default long getMissingBytes(CatalogGroup group, Member member) {
    return 0;
  }

  /**
   * Returns whether the owner has reported that a move of the partition's history is unfinished.
   */
  default boolean hasUnsettledHistory(int partitionId) {
    GroupResponse.PartitionStatus status = findPartition(partitionId);
    return status != null && !status.settled();
  }

  /** Returns the load of a partition, in appends per second. */
  default double getLoad(GroupResponse.PartitionStatus status) {
    return status.appendsPerSecond() + status.bytesPerSecond() / BYTES_PER_APPEND;
  }

  /** Returns the latest status from the partition's owner. */
  GroupResponse.@Nullable PartitionStatus findPartition(int partitionId);
}
