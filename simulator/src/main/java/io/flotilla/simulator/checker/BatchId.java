package io.flotilla.simulator.checker;

/** Identifies a batch independently of its offset. */
record BatchId(int partitionId, long producerId, int baseSequence) {}
