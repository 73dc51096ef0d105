package io.flotilla.coordinator;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupPhase;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Topic;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Commits, reads and deletes the offsets of one loaded partition. */
final class OffsetRequests {
  private static final long REMOVAL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private final CoordinatorContext context;
  private final GroupStore store;
  private final MemberRequests members;
  private final GroupTable table;

  OffsetRequests(CoordinatorContext context, GroupStore store, MemberRequests members) {
    this.context = context;
    this.store = store;
    this.members = members;
    table = store.getTable();
  }

  GroupError commitOffsets(
      String groupId,
      MemberIdentity identity,
      int generation,
      long connectionOrdinal,
      Map<PartitionKey, CommittedOffset> offsets) {
    StoredGroup existing = table.findGroup(groupId);
    StoredGroup group = existing == null ? new StoredGroup(groupId) : existing;
    boolean withoutMembership = generation <= ConsumerGroupService.NO_GENERATION && group.isEmpty();
    GroupError error =
        withoutMembership
            ? GroupError.NONE
            : members.renewSession(groupId, identity, generation, GroupPhase.COMPLETING_REBALANCE);
    if (error != GroupError.NONE || offsets.isEmpty()) {
      return error;
    }
    if (!withoutMembership && !members.tryAdvanceConnection(groupId, identity, connectionOrdinal)) {
      return GroupError.COORDINATOR_NOT_AVAILABLE;
    }
    Set<Topic> recreatedTopics =
        withoutMembership ? Set.of() : findRecreatedTopics(groupId, identity, offsets);
    if (!recreatedTopics.isEmpty()) {
      recreatedTopics.forEach(topic -> store.storeInitialOffsets(group, topic));
      // Only the loss of its membership makes every kind of consumer drop its positions.
      var _ = members.leaveGroup(groupId, identity);
      return GroupError.UNKNOWN_MEMBER_ID;
    }
    GroupError outcome = storeOffsets(group, offsets, withoutMembership);
    if (outcome == GroupError.INVALID_COMMIT_OFFSET_SIZE) {
      // The error stays that of the whole request: librdkafka takes a partial failure for a
      // success.
      Map<PartitionKey, CommittedOffset> updates = new LinkedHashMap<>(offsets);
      updates.entrySet().removeIf(entry -> computeGrowthBytes(group, entry) > 0);
      if (!updates.isEmpty()) {
        var _ = storeOffsets(group, updates, withoutMembership);
      }
    }
    return outcome;
  }

  private static long computeGrowthBytes(
      StoredGroup group, Map.Entry<PartitionKey, CommittedOffset> entry) {
    return StoredGroup.estimateBytes(entry.getValue())
        - StoredGroup.estimateBytes(group.getOffsets().findOffset(entry.getKey()));
  }

  GroupError importOffsets(String groupId, Map<PartitionKey, CommittedOffset> offsets) {
    StoredGroup group = requireNonNullElse(table.findGroup(groupId), new StoredGroup(groupId));
    // A delayed import must not replace what a consumer has committed since.
    Map<PartitionKey, CommittedOffset> absentOffsets = new LinkedHashMap<>(offsets);
    absentOffsets.keySet().removeIf(key -> group.getOffsets().findOffset(key) != null);
    return absentOffsets.isEmpty()
        ? GroupError.NONE
        : storeOffsets(group, absentOffsets, group.isEmpty());
  }

  /** See {@link ConsumerGroupService#mirrorOffsets}. */
  GroupResult<Map<PartitionKey, CommittedOffset>> mirrorOffsets(
      String groupId,
      Map<PartitionKey, CommittedOffset> expectedOffsets,
      Map<PartitionKey, CommittedOffset> offsets) {
    StoredGroup group = requireNonNullElse(table.findGroup(groupId), new StoredGroup(groupId));
    ClusterView view = context.clusterViews().get();
    Map<PartitionKey, CommittedOffset> accepted = new LinkedHashMap<>();
    offsets.forEach(
        (key, offset) -> {
          Topic topic = view.findTopic(key.topicId());
          CommittedOffset stored = group.getOffsets().findOffset(key);
          if (topic != null
              && topic.isMirrored()
              && (stored == null
                  || (isMirrored(stored) && stored.equals(expectedOffsets.get(key))))) {
            accepted.put(key, offset.withLeaderEpoch(ConsumerGroupService.MIRRORED_LEADER_EPOCH));
          }
        });
    GroupError error =
        accepted.isEmpty() ? GroupError.NONE : storeOffsets(group, accepted, group.isEmpty());
    return error == GroupError.NONE
        ? GroupResult.createSuccess(findStoredOffsets(groupId, List.copyOf(offsets.keySet())))
        : GroupResult.createFailure(error);
  }

  private static boolean isMirrored(CommittedOffset offset) {
    return offset.leaderEpoch() == ConsumerGroupService.MIRRORED_LEADER_EPOCH;
  }

  private GroupError storeOffsets(
      StoredGroup group, Map<PartitionKey, CommittedOffset> offsets, boolean withoutMembership) {
    String groupId = group.getSummary().groupId();
    // Consumers commit periodically, also for idle partitions.
    Map<PartitionKey, CommittedOffset> changes = new LinkedHashMap<>();
    long growthBytes = table.findGroup(groupId) == null ? StoredGroup.GROUP_BYTES : 0;
    for (Map.Entry<PartitionKey, CommittedOffset> entry : offsets.entrySet()) {
      CommittedOffset previous = group.getOffsets().findOffset(entry.getKey());
      if (!entry.getValue().equals(previous)) {
        changes.put(entry.getKey(), entry.getValue());
        growthBytes += computeGrowthBytes(group, entry);
      }
    }
    if (!store.hasRoom(growthBytes)) {
      return GroupError.INVALID_COMMIT_OFFSET_SIZE;
    }
    if (withoutMembership) {
      store.writeRecord(
          new GroupRecord.Header(group.getSummary(), context.scheduler().getWallClockMillis()));
    }
    StoredGroup.createOffsetRecords(groupId, changes).forEach(store::writeRecord);
    return GroupError.NONE;
  }

  /**
   * Returns the topics for which a member commits what can follow from a position in a deleted
   * topic. A current leader epoch shows only that it has read on from some position.
   */
  private Set<Topic> findRecreatedTopics(
      String groupId, MemberIdentity identity, Map<PartitionKey, CommittedOffset> offsets) {
    ClusterView view = context.clusterViews().get();
    Set<Topic> topics = new LinkedHashSet<>();
    offsets.forEach(
        (key, offset) -> {
          Topic topic = view.findTopic(key.topicId());
          if (topic != null && offset.offset() > 0) {
            topics.add(topic);
          }
        });
    topics.removeIf(topic -> !members.isAssignedPredecessor(groupId, identity, topic));
    return topics;
  }

  Map<PartitionKey, CommittedOffset> fetchOffsets(
      String groupId, @Nullable List<PartitionKey> partitions) {
    Map<PartitionKey, CommittedOffset> offsets = findStoredOffsets(groupId, partitions);
    offsets.replaceAll(
        (_, offset) ->
            isMirrored(offset) ? offset.withLeaderEpoch(LogService.ANY_LEADER_EPOCH) : offset);
    return offsets;
  }

  /** Returns a modifiable copy. */
  private Map<PartitionKey, CommittedOffset> findStoredOffsets(
      String groupId, @Nullable List<PartitionKey> partitions) {
    StoredGroup group = table.findGroup(groupId);
    if (group == null) {
      return new LinkedHashMap<>();
    }
    if (partitions == null) {
      return group.getOffsets().copyOffsets();
    }
    Map<PartitionKey, CommittedOffset> offsets = new LinkedHashMap<>();
    for (PartitionKey partition : partitions) {
      CommittedOffset offset = group.getOffsets().findOffset(partition);
      if (offset != null) {
        offsets.put(partition, offset);
      }
    }
    return offsets;
  }

  GroupResult<Set<String>> deleteOffsets(
      String groupId, Map<String, List<PartitionKey>> partitionsByTopicName) {
    StoredGroup group = table.findGroup(groupId);
    if (group == null) {
      return GroupResult.createFailure(GroupError.GROUP_ID_NOT_FOUND);
    }
    Set<String> subscribedNames = new HashSet<>();
    for (GroupRecord.Member member : group.getMembers()) {
      Set<String> names = Protocols.findTopics(group.getSummary().protocolType(), member.profile());
      if (names == null) {
        return GroupResult.createFailure(GroupError.NON_EMPTY_GROUP);
      }
      subscribedNames.addAll(names);
    }
    partitionsByTopicName.forEach(
        (topicName, partitions) -> {
          if (!subscribedNames.contains(topicName)) {
            removeOffsets(group, partitions);
          }
        });
    return GroupResult.createSuccess(subscribedNames);
  }

  GroupError deleteGroup(String groupId) {
    StoredGroup group = table.findGroup(groupId);
    if (group == null) {
      return GroupError.GROUP_ID_NOT_FOUND;
    }
    if (!group.isEmpty()) {
      return GroupError.NON_EMPTY_GROUP;
    }
    store.getPendingSubscriptions().removeGroup(groupId);
    store.writeRecord(new GroupRecord.GroupRemoval(groupId));
    return GroupError.NONE;
  }

  void removeOffsetsOfDeletedTopics() {
    List<PartitionKey> absentKeys =
        table.getPartitionKeys().stream().filter(this::isAbsent).toList();
    if (absentKeys.isEmpty()) {
      return;
    }
    // The local view can lack a topic that is newer than it.
    context
        .topicService()
        .refreshTopics(
            viewCurrent -> {
              if (viewCurrent) {
                removeOffsetsOfAllGroups(
                    absentKeys.stream().filter(this::isAbsent).collect(Collectors.toSet()),
                    new ArrayDeque<>(table.getGroupIds()));
              }
            });
  }

  /** Visits one group per task, because all of them can have a million offsets. */
  private void removeOffsetsOfAllGroups(
      Set<PartitionKey> keys, ArrayDeque<String> remainingGroupIds) {
    if (remainingGroupIds.isEmpty()) {
      return;
    }
    StoredGroup group = table.findGroup(remainingGroupIds.removeFirst());
    if (group != null) {
      removeOffsets(
          group,
          group.getOffsets().copyOffsets().keySet().stream().filter(keys::contains).toList());
    }
    context
        .scheduler()
        .schedule(REMOVAL_INTERVAL_NANOS, () -> removeOffsetsOfAllGroups(keys, remainingGroupIds));
  }

  private boolean isAbsent(PartitionKey key) {
    return context.clusterViews().get().findTopic(key.topicId()) == null;
  }

  private void removeOffsets(StoredGroup group, Collection<PartitionKey> partitions) {
    for (List<PartitionKey> part : StoredGroup.splitPartitions(partitions)) {
      store.writeRecord(new GroupRecord.OffsetRemoval(group.getSummary().groupId(), part));
    }
  }
}
