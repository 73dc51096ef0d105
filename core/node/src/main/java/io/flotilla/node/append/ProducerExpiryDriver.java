package io.flotilla.node.append;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.node.context.NodeContext;
import io.flotilla.node.context.ProducerBudget;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.ProducerExpiryPolicy;

/**
 * Expires idle producers of large tables, and of all while a node of the group is short of memory.
 */
final class ProducerExpiryDriver {
  /** Only entries advance the group's clock, so a group that refuses all appends needs these. */
  private static final long CLOCK_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** As many as a partition can have rows. A move carries them in one entry. */
  private static final int MAX_EXPIRED_COUNT = 65_536;

  private final NodeContext context;
  private final Replica replica;
  private boolean proposing;
  private long nextClockNanos;

  ProducerExpiryDriver(NodeContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    nextClockNanos = context.getNanoTime();
  }

  /** On the leader, proposes the next step unless one is in progress. */
  void expireProducers(GroupState state, boolean memoryLow) {
    boolean clockDue = context.getNanoTime() - nextClockNanos >= 0;
    if (proposing || !replica.isLeading() || !replica.hasDiskSpace() || !(memoryLow || clockDue)) {
      return;
    }
    if (clockDue) {
      nextClockNanos = context.getNanoTime() + CLOCK_INTERVAL_NANOS;
    }
    ProducerBudget budget = context.getProducerBudget();
    Integer maxExpiredCount =
        context.getMessenger().getFormatVersion() < 4
            ? null
            : Math.clamp(
                budget.getMaxExpiredCount() / Math.max(1, state.getPartitions().size()),
                0,
                MAX_EXPIRED_COUNT);
    GroupCommand.ExpireProducers command =
        new ProducerExpiryPolicy(budget.getMinIdleMillis(), memoryLow, maxExpiredCount)
            .planExpiry(state, context.getSteadyClockMillis());
    boolean refusing =
        memoryLow || state.getPartitions().stream().anyMatch(OwnedPartition::isProducerTableFull);
    if (command.partitionIds().length > 0 || (clockDue && refusing)) {
      proposing = true;
      replica.propose(command.encode(), _ -> proposing = false);
    }
  }
}
