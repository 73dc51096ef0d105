package io.flotilla.partition;

import io.flotilla.common.log.ImportedBounds;
import io.flotilla.schema.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A committed seal: all that the destination needs, beyond its Prepare, to continue a partition.
 *
 * @param move the partition and its ownership epoch at the destination
 * @param leaderEpoch the highest leader epoch that the source can have published
 * @param clockMillis the partition's clock, against which producers expire
 * @param producerChanges the producers that appended at or after {@code baseOffset}
 * @param history all segments, in offset order
 * @param fenceEpoch the source's, whose recovery has ended before the move began
 */
public record Handoff(
    PartitionEpoch move,
    int destinationGroupId,
    long startOffset,
    long endOffset,
    int leaderEpoch,
    long clockMillis,
    long baseOffset,
    ProducerRows producerChanges,
    List<HistoryRange> history,
    @Since(2) long branchId,
    @Since(2) int fenceEpoch,
    @Since(2) @Nullable AppendAges ages,
    @Since(2) @Nullable Long unvalidatedEndOffset,
    @Since(4) boolean importing,
    @Since(4) @Nullable CleaningProgress cleaningProgress,
    @Since(5) CleaningStep.@Nullable PassBounds cleanedBounds,
    @Since(5) @Nullable ImportedBounds importedBounds) {}
