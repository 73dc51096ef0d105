package io.flotilla.mirror;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flotilla.backup.ClusterClient;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.OffsetsTopic;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Gives the consumer groups of the target the committed offsets of the source. Each write expects
 * what the target had before the source was read, so it cannot replace a later offset of another
 * mirror. Confined to one thread.
 */
final class OffsetMirror {
  /** Unchanged offsets are written again, so that those of an idle consumer do not expire. */
  private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long OFFSETS_TOPIC_RETRY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /**
   * The offsets to write for one group.
   *
   * @param mirrored whether the group has any commit for a mirrored partition
   * @param complete false if a partition has not been compared with its source yet
   */
  private record Changes(
      Map<MirroredPartition, CommittedOffset> offsets, boolean mirrored, boolean complete) {}

  private final SourceCluster source;
  private final SourceGroups sourceGroups;
  private final TargetGroups target;
  private final boolean once;
  private final ProblemLog problems;

  /** By group ID, what the target had in its latest response. */
  private final Map<String, Map<PartitionKey, CommittedOffset>> targetOffsets = new HashMap<>();

  /** By group ID, the latest time at which the source had the offsets that the target has. */
  private final Map<String, Long> completionNanos = new HashMap<>();

  /** The groups that can have mirrored offsets. Null until the target has listed its own. */
  private @Nullable Set<String> knownIds;

  private long offsetsTopicRetryNanos = System.nanoTime();
  private long renewedAtNanos = System.nanoTime();
  private final CompletionTime completionTime = new CompletionTime();
  private volatile int groupCount;

  OffsetMirror(SourceCluster source, ClusterClient target, boolean once, ProblemLog problems) {
    this.source = source;
    sourceGroups = new SourceGroups(problems, /* requiresStableOffsets= */ once);
    this.target = new TargetGroups(target);
    this.once = once;
    this.problems = problems;
  }

  /** Thread-safe. */
  int getGroupCount() {
    return groupCount;
  }

  /** Returns the age of the mirrored offsets. Thread-safe. */
  @Nullable Long findLagMillis() {
    return completionTime.findAgeMillis();
  }

  /** Returns whether the target has all offsets that the source had at the first call, or later. */
  boolean mirrorOffsets(SourceConnection connection, Collection<MirroredPartition> partitions)
      throws IOException, InterruptedException {
    SourceView view = readView(connection);
    long startNanos = view.getStartNanos();
    if (knownIds == null) {
      var _ =
          problems.tryStep(
              () -> {
                knownIds = target.listGroupIds();
                return true;
              });
    }
    SourceGroups.Listing listing =
        sourceGroups.readGroups(connection, view, requireNonNullElse(knownIds, Set.of()));
    if (listing.complete()) {
      targetOffsets.keySet().retainAll(listing.listedIds());
      completionNanos.keySet().retainAll(listing.listedIds());
    }
    boolean renewing = startNanos - renewedAtNanos > RENEWAL_INTERVAL_NANOS;
    Map<TopicPartition, MirroredPartition> partitionsBySource =
        partitions.stream()
            .collect(Collectors.toMap(MirroredPartition::getSourcePartition, Function.identity()));
    Map<String, Changes> changesByGroup = new HashMap<>();
    listing
        .commitsByGroup()
        .forEach(
            (groupId, commits) ->
                changesByGroup.put(
                    groupId, findChanges(groupId, commits, partitionsBySource, renewing)));
    groupCount = (int) changesByGroup.values().stream().filter(Changes::mirrored).count();
    // A commit names its topic, which the source can have created again before it.
    Set<MirroredPartition> changedPartitions = new HashSet<>();
    changesByGroup.values().forEach(changes -> changedPartitions.addAll(changes.offsets.keySet()));
    Set<MirroredPartition> identifiedPartitions =
        changedPartitions.isEmpty()
            ? Set.of()
            : source.selectIdentifiedPartitions(connection, changedPartitions);
    for (Map.Entry<String, Changes> group : changesByGroup.entrySet()) {
      if (problems.tryStep(
              () -> writeOffsets(group.getKey(), group.getValue(), identifiedPartitions))
          && completionNanos.put(group.getKey(), startNanos) == null) {
        problems.recordStep();
      }
    }
    renewedAtNanos = renewing ? startNanos : renewedAtNanos;
    return checkPermissions(listing, partitions) && recordCompletion(listing, startNanos);
  }

  /** The source logs each denial, so a hidden offsets topic is requested seldom. */
  private SourceView readView(SourceConnection connection)
      throws IOException, InterruptedException {
    if (System.nanoTime() - offsetsTopicRetryNanos < 0) {
      return source.readBrokers(connection);
    }
    SourceView view = source.readView(connection, Set.of(OffsetsTopic.NAME));
    if (view.findOffsetsTopic() == null && view.isComplete()) {
      offsetsTopicRetryNanos = System.nanoTime() + OFFSETS_TOPIC_RETRY_NANOS;
    }
    return view;
  }

  private boolean recordCompletion(SourceGroups.Listing listing, long startNanos) {
    long maxAgeNanos = 0;
    for (String groupId : listing.listedIds()) {
      Long nanos = completionNanos.get(groupId);
      if (!listing.commitsByGroup().containsKey(groupId) && (nanos == null || !once)) {
        problems.recordProblem(
            "the source does not report the offsets of group '%.80s'".formatted(groupId));
      }
      if (nanos == null) {
        return false;
      }
      maxAgeNanos = Math.max(maxAgeNanos, startNanos - nanos);
    }
    if (listing.complete()) {
      completionTime.setTime(startNanos - maxAgeNanos);
    }
    return listing.complete();
  }

  /** Returns whether the source shows each group that has mirrored offsets. */
  private boolean checkPermissions(
      SourceGroups.Listing listing, Collection<MirroredPartition> partitions)
      throws IOException, InterruptedException {
    Set<String> groupIds = knownIds;
    if (groupIds == null) {
      return false;
    }
    listing.listedIds().stream().filter(OffsetsTopic::isValidGroupId).forEach(groupIds::add);
    for (String groupId : listing.deniedIds()) {
      if (listing.listedIds().contains(groupId)
          || target.hasMirroredOffset(
              groupId,
              partitions.stream()
                  .map(MirroredPartition::getTargetKey)
                  .collect(Collectors.toSet()))) {
        MirrorException denial =
            SourceCluster.createDenial(
                "read the offsets of group '%.80s'".formatted(groupId),
                Errors.GROUP_AUTHORIZATION_FAILED.exception());
        if (once) {
          throw denial;
        }
        problems.recordProblem(String.valueOf(denial.getMessage()));
        return false;
      }
    }
    if (listing.complete() && !partitions.isEmpty()) {
      groupIds.retainAll(listing.listedIds());
    }
    return true;
  }

  private Changes findChanges(
      String groupId,
      Map<TopicPartition, SourceGroups.Commit> commits,
      Map<TopicPartition, MirroredPartition> partitionsBySource,
      boolean renewing) {
    Map<PartitionKey, CommittedOffset> stored =
        targetOffsets.computeIfAbsent(groupId, _ -> new HashMap<>());
    Map<MirroredPartition, CommittedOffset> offsets = new HashMap<>();
    boolean complete = true;
    for (Map.Entry<TopicPartition, SourceGroups.Commit> entry : commits.entrySet()) {
      MirroredPartition partition = partitionsBySource.get(entry.getKey());
      if (partition != null && partition.getEndOffset() < 0) {
        complete = false;
      } else if (partition != null) {
        offsets.put(partition, convertOffset(entry.getValue(), partition, stored));
      }
    }
    if (!offsets.isEmpty() && !OffsetsTopic.isValidGroupId(groupId)) {
      // The target refuses such a group's consumers too, so none can begin at a wrong offset.
      problems.reportWarning(
          "group '%.80s' is not mirrored: its ID has %d characters, and the target takes 1 to %d"
              .formatted(groupId, groupId.length(), OffsetsTopic.MAX_GROUP_ID_CHARACTERS));
      offsets.clear();
    }
    boolean mirrored = !offsets.isEmpty();
    if (!renewing) {
      offsets
          .entrySet()
          .removeIf(
              entry ->
                  isSettled(groupId, stored.get(entry.getKey().getTargetKey()), entry.getValue()));
    }
    return new Changes(offsets, mirrored, complete);
  }

  /**
   * An offset beyond the mirrored records would make the group skip the first appends after a
   * promotion. A stored one is not beyond them, although this mirror can know a lower end.
   */
  private static CommittedOffset convertOffset(
      SourceGroups.Commit offset,
      MirroredPartition partition,
      Map<PartitionKey, CommittedOffset> stored) {
    CommittedOffset previous = stored.get(partition.getTargetKey());
    long maxOffset = Math.max(partition.getEndOffset(), previous == null ? 0 : previous.offset());
    return new CommittedOffset(
        Math.min(offset.offset(), maxOffset),
        ConsumerGroupService.MIRRORED_LEADER_EPOCH,
        offset.metadata());
  }

  /** Returns whether the target has {@code offset}, or one that a mirror does not replace. */
  private boolean isSettled(
      String groupId, @Nullable CommittedOffset current, CommittedOffset offset) {
    if (current != null && current.leaderEpoch() != ConsumerGroupService.MIRRORED_LEADER_EPOCH) {
      problems.reportWarning(
          "group '%s' has committed in the target, and the mirror leaves those offsets as they are"
              .formatted(groupId));
      return true;
    }
    return offset.equals(current);
  }

  /** Returns whether all offsets of the group are settled. */
  private boolean writeOffsets(
      String groupId, Changes changes, Set<MirroredPartition> identifiedPartitions)
      throws IOException, InterruptedException {
    Map<PartitionKey, CommittedOffset> stored = requireNonNull(targetOffsets.get(groupId));
    Map<PartitionKey, CommittedOffset> offsets = new HashMap<>();
    changes.offsets.forEach(
        (partition, offset) -> {
          if (identifiedPartitions.contains(partition) && problems.findFailure(partition) == null) {
            offsets.put(partition.getTargetKey(), offset);
          }
        });
    for (List<PartitionKey> keys :
        offsets.keySet().stream()
            .gather(Gatherers.windowFixed(BackupRequest.MAX_OFFSET_COUNT / 2))
            .toList()) {
      Map<PartitionKey, CommittedOffset> results =
          target.writeOffsets(groupId, selectOffsets(stored, keys), selectOffsets(offsets, keys));
      keys.forEach(stored::remove);
      stored.putAll(results);
    }
    return changes.complete
        && offsets.size() == changes.offsets.size()
        && offsets.entrySet().stream()
            .allMatch(entry -> isSettled(groupId, stored.get(entry.getKey()), entry.getValue()));
  }

  private static Map<PartitionKey, CommittedOffset> selectOffsets(
      Map<PartitionKey, CommittedOffset> offsets, List<PartitionKey> keys) {
    return keys.stream()
        .filter(offsets::containsKey)
        .collect(Collectors.toMap(Function.identity(), key -> requireNonNull(offsets.get(key))));
  }
}
