package io.flotilla.partition;

/** The producer state of a partition when its end offset was {@code baseOffset}. */
public record ProducerBase(PartitionEpoch move, long baseOffset, ProducerRows producers) {}
