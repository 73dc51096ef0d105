package io.flotilla.node.retention;

import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.log.TopicSetting;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.runtime.SlicedWork;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.RetentionPolicy;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

  /**
   * Every replica closes the segments of one entry in one task, so a check uses several entries.
   */
  private static final int MIN_BATCH_SIZE = 128;

  /** Each entry waits for the previous one, which takes long in an overloaded group. */
  private static final int MAX_ENTRIES_PER_CHECK = 8;

  /** The seal of a move lists all segments of its partition, and must fit into a log entry. */
  private static final int MAX_PARTITION_SEGMENT_COUNT = 100_000;

  private final Scheduler scheduler;
  private final NodeTuning tuning;
  private final ClusterInfo clusterInfo;
  private final SegmentStore store;
  private final Replica replica;
  private final Supplier<GroupState> state;
  private final AgeDriver ages;
  private final TopicService catalog;
  private long lastCheckNanos;
  private long checkCount;
  private int batchSize;
  private boolean expiring;

  public RetentionDriver(
      Scheduler scheduler,
      NodeTuning tuning,
      ClusterInfo clusterInfo,
      SegmentStore store,
      Replica replica,
      Supplier<GroupState> state,
      AgeDriver ages,
      TopicService catalog) {
    this.scheduler = scheduler;
    this.tuning = tuning;
    this.clusterInfo = clusterInfo;
    this.store = store;
    this.replica = replica;
    this.state = state;
    this.ages = ages;
    this.catalog = catalog;
    lastCheckNanos = scheduler.getNanoTime();
  }

  public void enforceRetention() {
    if (expiring || scheduler.getNanoTime() - lastCheckNanos < tuning.retentionIntervalNanos()) {
      return;
    }
    lastCheckNanos = scheduler.getNanoTime();
    checkCount++;
    expiring = true;
    List<Integer> candidates = new ArrayList<>();
    var search = new SlicedWork(scheduler);
    search.addLoop(
        state.get().getPartitions(),
        partition -> {
          if (findExpiry(partition.getPartitionId()) != null) {
            candidates.add(partition.getPartitionId());
          }
        });
    search.addStep(
        () -> {
          batchSize =
              Math.max(MIN_BATCH_SIZE, Math.ceilDiv(candidates.size(), MAX_ENTRIES_PER_CHECK));
          expireCandidates(candidates);
        });
    search.runInSlices();
  }

  private boolean isPurgeDue() {
    return checkCount % CHECKS_PER_PURGE == 0;
  }

  private void expireCandidates(List<Integer> candidates) {
    expiring = !candidates.isEmpty() && replica.isLeading();
    if (expiring) {
      // The local limits can be outdated, and a deletion cannot be undone.
      catalog.refreshTopics(
          limitsCurrent -> proposeExpiries(limitsCurrent ? candidates : List.of()));
    }
  }

  private void proposeExpiries(List<Integer> candidates) {
    int endIndex = Math.min(candidates.size(), batchSize);
    List<Integer> remaining = candidates.subList(endIndex, candidates.size());
    List<GroupCommand.Expiry> expiries = findExpiries(candidates.subList(0, endIndex));
    if (state.get().getRecovery().isSuspended()) {
      expiring = false;
    } else if (expiries.isEmpty()) {
      expireCandidates(remaining);
    } else {
      replica.propose(
          new GroupCommand.ExpireSegments(expiries).encode(),
          applied -> expireCandidates(applied ? remaining : List.of()));
    }
  }

  private List<GroupCommand.Expiry> findExpiries(List<Integer> partitionIds) {
    return partitionIds.stream().map(this::findExpiry).flatMap(Stream::ofNullable).toList();
  }

  private GroupCommand.@Nullable Expiry findExpiry(int partitionId) {
    Topic topic = clusterInfo.findTopicOfPartition(partitionId);
    OwnedPartition partition = state.get().findPartition(partitionId);
    if (topic == null
        || partition == null
        || (!isPurgeDue()
            && topic.retention().equals(Retention.FOREVER)
            && topic.settings().isEmpty())) {
      return null;
    }
    // Only the source of an import decides which records exist, and imports raise the start offset.
    Retention retention =
        partition.isImporting() ? Retention.FOREVER : topic.getEffectiveRetention();
    if (topic.isCompacted()) {
      retention = RetentionPolicy.exemptUncleanedHistory(partition, retention);
    }
    GroupCommand.Expiry expiry =
        RetentionPolicy.findExpiry(
            partition, retention, ages.getAges(partition, retention.maxAgeMillis()));
    if (topic.isCompacted() && retention.maxAgeMillis() != Retention.UNLIMITED) {
      // The cleaner merges old records with newer ones, so their segment may never expire whole.
      long expiredEndOffset = ages.getExpiredEndOffset(partition, retention.maxAgeMillis());
      long startOffset = expiry == null ? partition.getStartOffset() : expiry.startOffset();
      // A gap alone does not expire, so positions in it stay valid.
      if (expiredEndOffset > startOffset
          && partition.countRecordsFrom(startOffset)
              > partition.countRecordsFrom(expiredEndOffset)) {
        expiry =
            new GroupCommand.Expiry(
                partition.getOwnership(),
                expiredEndOffset,
                expiry != null && expiry.closeActiveSegment());
      }
    }
    if ((isPurgeDue() && partition.hasActiveRecordsBelow(partition.getStartOffset()))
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
    // Each segment takes heap, so the settings that only make segments smaller yield to a limit.
    boolean hasRoom =
        store.getSegmentCount() < tuning.maxSegmentCount()
            && partition.getClosedSegments().size() < MAX_PARTITION_SEGMENT_COUNT;
    long maxAgeMillis = hasRoom ? topic.getLongSetting(TopicSetting.SEGMENT_MS) : Long.MAX_VALUE;
    if (topic.isCompacted()) {
      maxAgeMillis =
          Math.min(maxAgeMillis, topic.getLongSetting(TopicSetting.MAX_COMPACTION_LAG_MS));
    }
    return (hasRoom && active.getSizeBytes() >= topic.getLongSetting(TopicSetting.SEGMENT_BYTES))
        || partition.hasActiveRecordsBelow(ages.getExpiredEndOffset(partition, maxAgeMillis));
  }
}
