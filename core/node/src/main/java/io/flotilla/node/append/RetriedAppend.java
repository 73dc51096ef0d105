package io.flotilla.node.append;

import io.flotilla.common.log.LogService;

/**
 * An append whose producer and sequences are those of the batch stored at {@code baseOffset}.
 *
 * @param late the batch with its first sequence is instead at an unknown offset below that one
 */
public record RetriedAppend(
    int partitionId,
    byte[] batch,
    long baseOffset,
    boolean late,
    LogService.AppendCallback callback) {}
