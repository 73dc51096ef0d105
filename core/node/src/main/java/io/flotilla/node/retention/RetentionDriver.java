package io.flotilla.node.retention;

import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.log.TopicSetting;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.RetentionPolicy;
import io.flotilla.storage.segment.ActiveSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Proposes, on a group's leader, the deletions and segment closures that its topics' limits call
 * for.
 */
public final class RetentionDriver {
  /**
   * The checks between two closures of the segments that have deleted records. Until then, a retry
   * can still be compared with a deleted batch.
   */
  private static final int CHECKS_PER_PURGE = 24;

  private final NodeContext context;
  private final Replica replica;
  private final Supplier<GroupState> state;
  private final AgeDriver ages;
  private final TopicService catalog;
  private long lastCheckNanos;
  private long checkCount;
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
    checkCount++;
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
      boolean purging = checkCount % CHECKS_PER_PURGE == 0;
      if (!purging && topic.retention().equals(Retention.FOREVER) && topic.settings().isEmpty()) {
        continue;
      }
      for (int partitionId : topic.partitionIds()) {
        OwnedPartition partition = state.get().findPartition(partitionId);
        GroupCommand.Expiry expiry =
            partition == null ? null : findExpiry(topic, partition, purging);
        if (expiry != null) {
          expiries.add(expiry);
        }
      }
    }
    return expiries;
  }

  private GroupCommand.@Nullable Expiry findExpiry(
      Topic topic, OwnedPartition partition, boolean purging) {
    Retention retention = topic.getEffectiveRetention();
    GroupCommand.Expiry expiry =
        RetentionPolicy.findExpiry(
            partition, retention, ages.getAges(partition, retention.maxAgeMillis()));
    if (topic.isCompacted() && retention.maxAgeMillis() != Retention.UNLIMITED) {
      // The cleaner merges old records with newer ones, so their segment may never expire whole.
      long expiredEndOffset = ages.getExpiredEndOffset(partition, retention.maxAgeMillis());
      if (expiredEndOffset > (expiry == null ? partition.getStartOffset() : expiry.startOffset())) {
        expiry =
            new GroupCommand.Expiry(
                partition.getOwnership(),
                expiredEndOffset,
                expiry != null && expiry.closeActiveSegment());
      }
    }
    if ((purging && partition.hasActiveRecordsBelow(partition.getStartOffset()))
        || isRollDue(topic, partition)) {
      return new GroupCommand.Expiry(
          partition.getOwnership(),
          expiry == null ? partition.getStartOffset() : expiry.startOffset(),
          /* closeActiveSegment= */ true);
    }
    return expiry;
  }

  private boolean isRollDue(Topic topic, OwnedPartition partition) {
    ActiveSegment active = partition.getActiveSegment();
    if (active == null || topic.settings().isEmpty()) {
      return false;
    }
    long maxAgeMillis = topic.getLongSetting(TopicSetting.SEGMENT_MS);
    if (topic.isCompacted()) {
      maxAgeMillis =
          Math.min(maxAgeMillis, topic.getLongSetting(TopicSetting.MAX_COMPACTION_LAG_MS));
    }
    return active.getSizeBytes() >= topic.getLongSetting(TopicSetting.SEGMENT_BYTES)
        || partition.hasActiveRecordsBelow(ages.getExpiredEndOffset(partition, maxAgeMillis));
  }
}
