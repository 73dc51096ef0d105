package io.flotilla.kafka.network;

/**
 * The node-wide budgets of requests other than Produce. A request takes at most one of the first
 * three, then one of the next two, and then the last, so requests cannot wait for each other in a
 * cycle.
 *
 * @param fetchRequests parsed Fetch requests
 * @param catalogRequests parsed requests that always wait for the catalog, which can be unavailable
 * @param otherRequests all other parsed requests
 * @param timestampBatches the batches that lookups by timestamp read
 * @param copiedState what requests copy from consumer groups and partitions
 * @param largeResponses unwritten responses, other than those of Produce and Fetch
 * @param turns of the expensive requests, which get theirs before any reservation
 */
public record SharedBudgets(
    SharedBudget fetchRequests,
    SharedBudget catalogRequests,
    SharedBudget otherRequests,
    SharedBudget timestampBatches,
    SharedBudget copiedState,
    SharedBudget largeResponses,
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
        new TurnQueues());
  }
}
