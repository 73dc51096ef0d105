package io.flotilla.partition;

/** One ownership of a partition, or one attempt to move it. Also names the copy made during it. */
public record PartitionEpoch(int partitionId, int epoch) {}
