package io.flotilla.mirror;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of a mirror.
 *
 * @param lagOffsets the offsets that the source had beyond the target's, when it last answered
 * @param lagMs the target has all that the source had this long ago. Null until this run has caught
 *     up once, and while a topic has failed
 * @param committedOffsetsLagMs the age of the mirrored offsets of the consumer groups, or likewise
 *     null
 * @param slowestPartition the partition with {@code lagMs}
 * @param problem why the mirror has retried lately
 * @param failedTopics by name, why topics are not copied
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
    @Nullable String problem,
    Map<String, String> failedTopics) {}
