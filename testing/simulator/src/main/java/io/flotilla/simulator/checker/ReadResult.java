package io.flotilla.simulator.checker;

import java.util.List;

/**
 * A successful read of one partition. A request for the bounds has no batches.
 *
 * @param startNanos when the client sent the request
 * @param offset the requested position
 */
public record ReadResult(
    int partitionId, long startNanos, long offset, long endOffset, List<StoredBatch> batches) {}
