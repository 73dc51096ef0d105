package io.flotilla.node.append;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.node.context.NodeContext;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.ProducerExpiryPolicy;

/** Expires idle producers while a node of the group is short of memory for their state. */
final class ProducerExpiryDriver {
  /** Only entries advance the group's clock, so a group that refuses all appends needs these. */
  private static final long CLOCK_INTERVAL_NANOS = SECONDS.toNanos(5);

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
  void expireProducers(GroupState state) {
    if (proposing
        || !replica.isLeading()
        || !replica.hasDiskSpace()
        || context.getMessenger().getFormatVersion() < 2) {
      return;
    }
    GroupCommand.ExpireProducers command =
        ProducerExpiryPolicy.planExpiry(state, context.getSteadyClockMillis());
    if (command.partitionIds().length > 0 || context.getNanoTime() - nextClockNanos >= 0) {
      nextClockNanos = context.getNanoTime() + CLOCK_INTERVAL_NANOS;
      proposing = true;
      replica.propose(command.encode(), _ -> proposing = false);
    }
  }
}
