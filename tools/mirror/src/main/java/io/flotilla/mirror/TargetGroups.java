package io.flotilla.mirror;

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
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Single attempts at the consumer groups of the target. Confined to one thread. */
final class TargetGroups {
  private final ClusterClient cluster;
  private int[] coordinatorPartitionIds = {};

  TargetGroups(ClusterClient cluster) {
    this.cluster = cluster;
  }

  Set<String> listGroupIds() throws IOException, InterruptedException {
    cluster.readCatalog().topics().stream()
        .filter(topic -> topic.name().equals(OffsetsTopic.NAME))
        .forEach(topic -> coordinatorPartitionIds = topic.partitionIds());
    Set<String> groupIds = new HashSet<>();
    for (int index = 0; index < coordinatorPartitionIds.length; index++) {
      groupIds.addAll(
          ((BackupResponse.GroupIds)
                  callCoordinator(index, new BackupRequest.ListGroups(index), "list the groups"))
              .groupIds());
    }
    return groupIds;
  }

  /** Returns whether a mirror has committed one of the group's offsets for {@code keys}. */
  boolean hasMirroredOffset(String groupId, Set<PartitionKey> keys)
      throws IOException, InterruptedException {
    Map<PartitionKey, CommittedOffset> offsets =
        new HashMap<>(callGroup(groupId, new BackupRequest.ReadOffsets(groupId)));
    offsets.keySet().retainAll(keys);
    // Only a write shows the marks. It expects no offsets, so it changes none.
    for (var entry : offsets.entrySet()) {
      if (writeOffsets(groupId, Map.of(), Map.of(entry.getKey(), entry.getValue()))
          .values()
          .stream()
          .anyMatch(offset -> offset.leaderEpoch() == ConsumerGroupService.MIRRORED_LEADER_EPOCH)) {
        return true;
      }
    }
    return false;
  }

  /** See {@link ConsumerGroupService#mirrorOffsets}. */
  Map<PartitionKey, CommittedOffset> writeOffsets(
      String groupId,
      Map<PartitionKey, CommittedOffset> expectedOffsets,
      Map<PartitionKey, CommittedOffset> offsets)
      throws IOException, InterruptedException {
    return callGroup(groupId, new BackupRequest.MirrorOffsets(groupId, expectedOffsets, offsets));
  }

  private Map<PartitionKey, CommittedOffset> callGroup(String groupId, BackupRequest request)
      throws IOException, InterruptedException {
    return ((BackupResponse.Offsets)
            callCoordinator(
                OffsetsTopic.getPartitionIndex(groupId),
                request,
                "commit the offsets of group '%s'".formatted(groupId)))
        .offsets();
  }

  private BackupResponse callCoordinator(int index, BackupRequest request, String action)
      throws IOException, InterruptedException {
    if (coordinatorPartitionIds.length == 0) {
      coordinatorPartitionIds = cluster.createOffsetsTopic().partitionIds();
    }
    BackupResponse response;
    try {
      response = cluster.tryLeader(coordinatorPartitionIds[index], request);
    } catch (BackupException e) {
      response = new BackupResponse.Failure(/* retriable= */ false, String.valueOf(e.getMessage()));
    }
    if (response instanceof BackupResponse.Failure failure) {
      cluster.refreshRoutes();
      throw new IOException("cannot %s in the target (%s)".formatted(action, failure.message()));
    }
    return response;
  }
}
