package io.flotilla.catalog.planner;

import io.flotilla.cluster.protocol.GroupResponse;
import org.jspecify.annotations.Nullable;

/** What the planner knows beyond the catalog's state. Values that were not measured are zero. */
public interface Measurements {
  boolean isUp(int nodeId);

  /** Returns whether the node runs a release that cannot read the cluster's messages. */
  default boolean hasOutdatedRelease(int nodeId) {
    return false;
  }

  long getFreeDiskBytes(int nodeId);

  default long getMaxHeapBytes(int nodeId) {
    return 0;
  }

  /** Returns the size of one replica of the group. */
  long getStoredBytes(int groupId);

  /** Returns the latest status from the partition's owner. */
  GroupResponse.@Nullable PartitionStatus findPartition(int partitionId);
}
