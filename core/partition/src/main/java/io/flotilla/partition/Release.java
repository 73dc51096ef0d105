package io.flotilla.partition;

/** A copy that its holder may delete, because a later owner has adopted its segments. */
public record Release(int holderGroupId, PartitionEpoch copy) {}
