package io.flotilla.node.retention;

import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicService;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.RetentionPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Proposes, on a group's leader, the deletions that its topics' retention limits call for. */
public final class RetentionDriver {
  private final NodeContext context;
  private final Replica replica;
  private final Supplier<GroupState> state;
  private final AgeDriver ages;
  private final TopicService catalog;
  private long lastCheckNanos;
  private boolean expiring;

  public RetentionDriver(
      NodeContext context,
      Replica replica,
      Supplier<GroupState> state,
      AgeDriver ages,
      TopicService catalog) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.ages = ages;
    this.catalog = catalog;
    lastCheckNanos = context.getNanoTime();
  }

  public void enforceRetention() {
    if (expiring
        || context.getNanoTime() - lastCheckNanos < context.getTuning().retentionIntervalNanos()) {
      return;
    }
    lastCheckNanos = context.getNanoTime();
    if (!findExpiries().isEmpty()) {
      expiring = true;
      // The local limits can be outdated, and a deletion cannot be undone.
      catalog.refreshTopics(this::proposeExpiries);
    }
  }

  private void proposeExpiries(boolean limitsCurrent) {
    List<GroupCommand.Expiry> expiries = limitsCurrent ? findExpiries() : List.of();
    if (expiries.isEmpty()) {
      expiring = false;
    } else {
      replica.propose(new GroupCommand.ExpireSegments(expiries).encode(), _ -> expiring = false);
    }
  }

  private List<GroupCommand.Expiry> findExpiries() {
    List<GroupCommand.Expiry> expiries = new ArrayList<>();
    for (Topic topic : context.listTopics()) {
      if (topic.retention().equals(Retention.FOREVER)) {
        continue;
      }
      for (int partitionId : topic.partitionIds()) {
        OwnedPartition partition = state.get().findPartition(partitionId);
        GroupCommand.Expiry expiry =
            partition == null
                ? null
                : RetentionPolicy.findExpiry(
                    partition, topic.retention(), ages.getAges(partition, topic.retention()));
        if (expiry != null) {
          expiries.add(expiry);
        }
      }
    }
    return expiries;
  }
}
