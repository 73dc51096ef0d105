package io.flotilla.coordinator;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupPhase;
import io.flotilla.common.consumer.GroupResult;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Commits, reads, deletes and expires the offsets of one loaded partition. */
final class OffsetRequests {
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
      Map<PartitionKey, CommittedOffset> offsets) {
    StoredGroup existing = table.findGroup(groupId);
    StoredGroup group = existing == null ? new StoredGroup(groupId) : existing;
    boolean withoutMembership = generation <= ConsumerGroupService.NO_GENERATION && isEmpty(group);
    GroupError error =
        withoutMembership
            ? GroupError.NONE
            : members.renewSession(groupId, identity, generation, GroupPhase.COMPLETING_REBALANCE);
    if (error != GroupError.NONE || offsets.isEmpty()) {
      return error;
    }
    // Consumers commit periodically, also for idle partitions.
    Map<PartitionKey, CommittedOffset> changes = new LinkedHashMap<>();
    long growthBytes = existing == null ? StoredGroup.GROUP_BYTES : 0;
    for (Map.Entry<PartitionKey, CommittedOffset> entry : offsets.entrySet()) {
      CommittedOffset previous = group.getOffsets().get(entry.getKey());
      if (!entry.getValue().equals(previous)) {
        changes.put(entry.getKey(), entry.getValue());
        growthBytes +=
            StoredGroup.estimateBytes(entry.getValue()) - StoredGroup.estimateBytes(previous);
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

  Map<PartitionKey, CommittedOffset> fetchOffsets(
      String groupId, @Nullable List<PartitionKey> partitions) {
    StoredGroup group = table.findGroup(groupId);
    Map<PartitionKey, CommittedOffset> stored = group == null ? Map.of() : group.getOffsets();
    Map<PartitionKey, CommittedOffset> offsets = new LinkedHashMap<>();
    for (PartitionKey partition : partitions == null ? stored.keySet() : partitions) {
      CommittedOffset offset = stored.get(partition);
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
    if (!isEmpty(group)) {
      return GroupError.NON_EMPTY_GROUP;
    }
    store.writeRecord(new GroupRecord.GroupRemoval(groupId));
    return GroupError.NONE;
  }

  /** Removes the empty groups that have no offsets or have outlived the retention. */
  void expireGroups() {
    long cutoffMillis =
        context.scheduler().getWallClockMillis() - context.limits().retention().toMillis();
    for (StoredGroup group : List.copyOf(table.getGroups())) {
      if (isEmpty(group)
          && (group.getOffsets().isEmpty() || group.getLastActiveMillis() < cutoffMillis)) {
        store.writeRecord(new GroupRecord.GroupRemoval(group.getSummary().groupId()));
      }
    }
  }

  void removeOffsetsOfDeletedTopics() {
    Set<UUID> absentTopicIds =
        table.getGroups().stream()
            .flatMap(group -> group.getOffsets().keySet().stream())
            .map(PartitionKey::topicId)
            .filter(this::isAbsent)
            .collect(Collectors.toCollection(HashSet::new));
    if (absentTopicIds.isEmpty()) {
      return;
    }
    // The local view can lack a topic that is newer than it.
    context
        .topicService()
        .refreshTopics(
            viewCurrent -> {
              absentTopicIds.removeIf(topicId -> !viewCurrent || !isAbsent(topicId));
              for (StoredGroup group : table.getGroups()) {
                removeOffsets(
                    group,
                    group.getOffsets().keySet().stream()
                        .filter(partition -> absentTopicIds.contains(partition.topicId()))
                        .toList());
              }
            });
  }

  private boolean isAbsent(UUID topicId) {
    return context.clusterViews().get().findTopic(topicId) == null;
  }

  private static boolean isEmpty(StoredGroup group) {
    return group.getSummary().phase() == GroupPhase.EMPTY;
  }

  private void removeOffsets(StoredGroup group, Collection<PartitionKey> partitions) {
    for (List<PartitionKey> part : StoredGroup.splitPartitions(partitions)) {
      store.writeRecord(new GroupRecord.OffsetRemoval(group.getSummary().groupId(), part));
    }
  }
}
