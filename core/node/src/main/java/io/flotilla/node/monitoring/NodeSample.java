package io.flotilla.node.monitoring;

import io.flotilla.common.metrics.DurationHistogram;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.node.context.NodeMetrics;
import io.flotilla.node.replica.HostedGroup;
import io.flotilla.raft.RaftStatus;
import io.flotilla.transfer.TransferStatus;
import java.util.List;

/** A copy of a node's measurements and state, which any thread can read. */
public record NodeSample(
    int formatVersion,
    NodeMetrics.Totals totals,
    DurationHistogram fsyncLatency,
    long walPendingBytes,
    long walRetainedBytes,
    TransferStatus transfer,
    DiskSpaceMonitor.DiskSpace diskSpace,
    long reservedDiskBytes,
    long producerRowCount,
    long maxProducerRowCount,
    int confirmableReplicaCount,
    List<ReplicaSample> replicas) {

  /** {@code remainingCopyBytes} are those that the replica has yet to copy in order to catch up. */
  public record ReplicaSample(
      int groupId,
      boolean voter,
      boolean leading,
      RaftStatus status,
      HostedGroup.Usage usage,
      long remainingCopyBytes) {}
}
