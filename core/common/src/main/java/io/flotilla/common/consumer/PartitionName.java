package io.flotilla.common.consumer;

/** A partition as a client names it. The name can pass from a deleted topic to a new one. */
public record PartitionName(String topicName, int partitionIndex) {}
