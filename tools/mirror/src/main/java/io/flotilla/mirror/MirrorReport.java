package io.flotilla.mirror;

import org.jspecify.annotations.Nullable;

/**
 * The state of a mirror.
 *
 * @param lagOffsets the offsets that the source had beyond the target's, when it last answered
 * @param lagMs the target has all that the source had this long ago. Null until this run has caught
 *     up once
 * @param committedOffsetsLagMs the age of the mirrored offsets of the consumer groups, or likewise
 *     null
 * @param slowestPartition the partition with {@code lagMs}
 * @param problem why the mirror has retried lately
 */
public record MirrorReport(
    long topicCount,
    int partitionCount,
    int consumerGroupCount,
    long copiedBytes,
    long durationMs,
    long lagOffsets,
    @Nullable Long lagMs,
    @Nullable Long committedOffsetsLagMs,
    @Nullable String slowestPartition,
    @Nullable String problem) {}
