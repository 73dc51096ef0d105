package io.flotilla.storage.wal;

/** A file that holds at least one synced batch. Its batches end at {@code endPosition}. */
record UsedFile(long number, long firstSequence, long sizeBytes, long endPosition) {}
