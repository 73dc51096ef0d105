package io.flotilla.bench.verify;

import org.apache.kafka.common.TopicPartition;

/** The partitions that one of several verifying processes checks. */
public record PartitionShare(int processIndex, int processCount) {
  public static final PartitionShare ALL = new PartitionShare(0, 1);

  public PartitionShare {
    if (processIndex < 0 || processIndex >= processCount) {
      throw new IllegalArgumentException(
          "--process-index must be at least 0 and below --process-count %d: %d"
              .formatted(processCount, processIndex));
    }
  }

  boolean containsPartition(TopicPartition partition) {
    return Math.floorMod((long) partition.topic().hashCode() + partition.partition(), processCount)
        == processIndex;
  }
}
