package io.flotilla.simulator.checker;

/** Identifies a batch independently of its offset. A rebuilt batch differs in its {@code crc}. */
record BatchId(int partitionId, long producerId, int baseSequence, int crc) {}
