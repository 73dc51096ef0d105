package io.flotilla.kafka.network;

import io.flotilla.common.runtime.SharedBudget;

/**
 * The node-wide budgets of requests other than Produce. A request takes at most one of the first
 * three, then some of the next three, which it holds while it waits for no other, and then the
 * last. So requests cannot wait for each other in a cycle.
 *
 * @param fetchRequests parsed Fetch requests
 * @param catalogRequests parsed requests that always wait for the catalog, which can be unavailable
 * @param otherRequests all other parsed requests
 * @param timestampBatches the batches that lookups by timestamp read from the local store
 * @param remoteTimestampBatches those that they read from other nodes, which can be unreachable
 * @param copiedState what requests copy from consumer groups and partitions
 * @param largeResponses unwritten responses, other than those of Produce and Fetch
 * @param fetchedRecords the records of Fetch responses, from before their read until they are
 *     written. A Fetch takes it last.
 * @param turns of the expensive requests, which get theirs before any reservation
 */
public record SharedBudgets(
    SharedBudget fetchRequests,
    SharedBudget catalogRequests,
    SharedBudget otherRequests,
    SharedBudget timestampBatches,
    SharedBudget remoteTimestampBatches,
    SharedBudget copiedState,
    SharedBudget largeResponses,
    SharedBudget fetchedRecords,
    TurnQueues turns) {
  public static SharedBudgets createBudgets(ConnectionLimits limits) {
    long capacityBytes = limits.budgetBytes() / 2;
    return new SharedBudgets(
        new SharedBudget(capacityBytes),
        new SharedBudget(capacityBytes),
        new SharedBudget(capacityBytes),
        new SharedBudget(capacityBytes),
        new SharedBudget(capacityBytes),
        new SharedBudget(capacityBytes),
        new SharedBudget(capacityBytes),
        new SharedBudget(limits.budgetBytes()),
        new TurnQueues());
  }
}
