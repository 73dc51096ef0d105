package io.flotilla.backup.store;

import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;

/**
 * Consecutive batches of one partition in a pack.
 *
 * @param previousEndOffset the end of the partition's previous chunk, or 0. It distinguishes a
 *     missing chunk from a gap in the log
 */
public record Chunk(
    PartitionKey partition,
    long previousEndOffset,
    LogTail tail,
    int position,
    int sizeBytes,
    int crc) {}
