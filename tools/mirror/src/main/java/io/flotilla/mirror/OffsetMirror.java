package io.flotilla.mirror;

import static java.util.Objects.requireNonNull;

import io.flotilla.backup.ClusterClient;
import io.flotilla.backup.store.BackupException;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.OffsetsTopic;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Gives the consumer groups of the target the committed offsets of the source. Each write expects
 * what the target had before the source was read, so it cannot replace a later offset of another
 * mirror. Confined to one thread.
 */
final class OffsetMirror {
  /** Unchanged offsets are written again, so that those of an idle consumer do not expire. */
  private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final SourceCluster source;
  private final ClusterClient target;
  private final ProblemLog problems;

  /** By group ID, what the target had in its latest response. */
  private final Map<String, Map<PartitionKey, CommittedOffset>> targetOffsets = new HashMap<>();

  private int[] coordinatorPartitionIds = {};
  private long renewedAtNanos = System.nanoTime();
  private final CompletionTime completionTime = new CompletionTime();
  private volatile int groupCount;

  OffsetMirror(SourceCluster source, ClusterClient target, ProblemLog problems) {
    this.source = source;
    this.target = target;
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

  /** Returns whether the target has all offsets that the source had at the start of this call. */
  boolean mirrorOffsets(List<MirroredPartition> partitions)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    boolean renewing = startNanos - renewedAtNanos > RENEWAL_INTERVAL_NANOS;
    Map<TopicPartition, MirroredPartition> partitionsBySource =
        partitions.stream()
            .collect(Collectors.toMap(MirroredPartition::getSourcePartition, Function.identity()));
    Map<String, Map<TopicPartition, OffsetAndMetadata>> sourceOffsets =
        source.readCommittedOffsets();
    targetOffsets.keySet().retainAll(sourceOffsets.keySet());
    boolean complete = true;
    int mirroredCount = 0;
    for (Map.Entry<String, Map<TopicPartition, OffsetAndMetadata>> group :
        sourceOffsets.entrySet()) {
      Map<PartitionKey, CommittedOffset> stored =
          targetOffsets.computeIfAbsent(group.getKey(), _ -> new HashMap<>());
      Map<PartitionKey, CommittedOffset> offsets = new HashMap<>();
      for (Map.Entry<TopicPartition, OffsetAndMetadata> entry : group.getValue().entrySet()) {
        MirroredPartition partition = partitionsBySource.get(entry.getKey());
        if (partition == null || entry.getValue() == null) {
          continue;
        }
        if (partition.getEndOffset() < 0) {
          complete = false;
        } else {
          offsets.put(partition.getTargetKey(), convertOffset(entry.getValue(), partition, stored));
        }
      }
      if (!offsets.isEmpty() && !OffsetsTopic.isValidGroupId(group.getKey())) {
        // The target refuses such a group's consumers too, so none can begin at a wrong offset.
        problems.reportWarning(
            "group '%.80s' is not mirrored: its ID has %d characters, and the target takes 1 to %d"
                .formatted(
                    group.getKey(), group.getKey().length(), OffsetsTopic.MAX_GROUP_ID_CHARACTERS));
        continue;
      }
      mirroredCount += offsets.isEmpty() ? 0 : 1;
      if (!renewing) {
        offsets.entrySet().removeIf(entry -> isSettled(group.getKey(), entry, stored));
      }
      complete &= writeOffsets(group.getKey(), offsets, stored);
    }
    groupCount = mirroredCount;
    renewedAtNanos = renewing ? startNanos : renewedAtNanos;
    if (complete) {
      completionTime.setTime(startNanos);
    }
    return complete;
  }

  /**
   * An offset beyond the mirrored records would make the group skip the first appends after a
   * promotion. A stored one is not beyond them, although this mirror can know a lower end.
   */
  private static CommittedOffset convertOffset(
      OffsetAndMetadata offset,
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
      String groupId,
      Map.Entry<PartitionKey, CommittedOffset> offset,
      Map<PartitionKey, CommittedOffset> stored) {
    CommittedOffset current = stored.get(offset.getKey());
    if (current != null && current.leaderEpoch() != ConsumerGroupService.MIRRORED_LEADER_EPOCH) {
      problems.reportWarning(
          "group '%s' has committed in the target, and the mirror leaves those offsets as they are"
              .formatted(groupId));
      return true;
    }
    return offset.getValue().equals(current);
  }

  /** Updates {@code stored}, and returns whether all {@code offsets} are settled. */
  private boolean writeOffsets(
      String groupId,
      Map<PartitionKey, CommittedOffset> offsets,
      Map<PartitionKey, CommittedOffset> stored)
      throws IOException, InterruptedException {
    for (List<PartitionKey> keys :
        offsets.keySet().stream()
            .gather(Gatherers.windowFixed(BackupRequest.MAX_OFFSET_COUNT / 2))
            .toList()) {
      var request =
          new BackupRequest.MirrorOffsets(
              groupId, selectOffsets(stored, keys), selectOffsets(offsets, keys));
      int partitionId = getCoordinatorPartitionId(groupId);
      BackupResponse response;
      try {
        response = target.tryLeader(partitionId, request);
      } catch (BackupException e) {
        response =
            new BackupResponse.Failure(/* retriable= */ false, String.valueOf(e.getMessage()));
      }
      if (response instanceof BackupResponse.Failure failure) {
        problems.recordProblem(
            "cannot commit the offsets of group '%s' in the target (%s)"
                .formatted(groupId, failure.message()));
        target.refreshRoutes();
        return false;
      }
      keys.forEach(stored::remove);
      stored.putAll(((BackupResponse.Offsets) response).offsets());
    }
    return offsets.entrySet().stream().allMatch(entry -> isSettled(groupId, entry, stored));
  }

  private static Map<PartitionKey, CommittedOffset> selectOffsets(
      Map<PartitionKey, CommittedOffset> offsets, List<PartitionKey> keys) {
    return keys.stream()
        .filter(offsets::containsKey)
        .collect(Collectors.toMap(Function.identity(), key -> requireNonNull(offsets.get(key))));
  }

  private int getCoordinatorPartitionId(String groupId) throws IOException, InterruptedException {
    if (coordinatorPartitionIds.length == 0) {
      coordinatorPartitionIds = target.createOffsetsTopic().partitionIds();
    }
    return coordinatorPartitionIds[OffsetsTopic.getPartitionIndex(groupId)];
  }
}
