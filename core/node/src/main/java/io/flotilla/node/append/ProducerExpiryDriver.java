package io.flotilla.node.append;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.ProducerBudget;
import io.flotilla.node.context.SteadyClock;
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

  private final Scheduler scheduler;
  private final SteadyClock steadyClock;
  private final Messenger messenger;
  private final ProducerBudget producerBudget;
  private final Replica replica;
  private boolean proposing;
  private long nextClockNanos;

  ProducerExpiryDriver(
      Scheduler scheduler,
      SteadyClock steadyClock,
      Messenger messenger,
      ProducerBudget producerBudget,
      Replica replica) {
    this.scheduler = scheduler;
    this.steadyClock = steadyClock;
    this.messenger = messenger;
    this.producerBudget = producerBudget;
    this.replica = replica;
    nextClockNanos = scheduler.getNanoTime();
  }

  /** On the leader, proposes the next step unless one is in progress. */
  void expireProducers(GroupState state, boolean memoryLow) {
    boolean clockDue = scheduler.getNanoTime() - nextClockNanos >= 0;
    if (proposing || !replica.isLeading() || !replica.hasDiskSpace() || !(memoryLow || clockDue)) {
      return;
    }
    if (clockDue) {
      nextClockNanos = scheduler.getNanoTime() + CLOCK_INTERVAL_NANOS;
    }
    ProducerBudget budget = producerBudget;
    Integer maxExpiredCount =
        messenger.getFormatVersion() < 4
            ? null
            : Math.clamp(
                budget.getMaxExpiredCount() / Math.max(1, state.getPartitions().size()),
                0,
                MAX_EXPIRED_COUNT);
    GroupCommand.ExpireProducers command =
        new ProducerExpiryPolicy(budget.getMinIdleMillis(), memoryLow, maxExpiredCount)
            .planExpiry(state, steadyClock.getMillis());
    boolean refusing =
        memoryLow || state.getPartitions().stream().anyMatch(OwnedPartition::isProducerTableFull);
    if (command.partitionIds().length > 0 || (clockDue && refusing)) {
      proposing = true;
      replica.propose(command.encode(), _ -> proposing = false);
    }
  }
}
