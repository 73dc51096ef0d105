package io.flotilla.mirror;

import org.jspecify.annotations.Nullable;

/**
 * The state of a mirror.
 *
 * @param lagOffsets the offsets that the source had beyond the target's, when it last answered
 * @param lagMs the target has all that the source had this long ago. During the first copy, it is
 *     the time since the start
 * @param committedOffsetsLagMs the age of the mirrored offsets of the consumer groups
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
    long lagMs,
    long committedOffsetsLagMs,
    @Nullable String slowestPartition,
    @Nullable String problem) {}
