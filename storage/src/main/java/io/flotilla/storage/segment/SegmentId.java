package io.flotilla.storage.segment;

/** Names one append-only byte string in the whole cluster. */
public record SegmentId(int partitionId, long baseOffset) {}
