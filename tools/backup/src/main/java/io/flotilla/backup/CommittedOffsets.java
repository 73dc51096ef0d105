package io.flotilla.backup;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Topic;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Copies the committed offsets of consumer groups out of a cluster, and into one. */
record CommittedOffsets(ClusterClient cluster) {
  /**
   * Asks each partition of the offsets topic, because a listing by node can miss groups that move.
   */
  Map<String, Map<PartitionKey, CommittedOffset>> readOffsets(BackupResponse.Catalog catalog)
      throws IOException, InterruptedException {
    Map<String, Map<PartitionKey, CommittedOffset>> offsetsByGroup = new ConcurrentSkipListMap<>();
    runForEachPartition(
        catalog.topics(),
        (index, partitionId) ->
            () -> {
              for (String groupId :
                  cluster
                      .callLeader(
                          partitionId,
                          new BackupRequest.ListGroups(index),
                          BackupResponse.GroupIds.class)
                      .groupIds()) {
                offsetsByGroup.put(
                    groupId,
                    cluster
                        .callLeader(
                            partitionId,
                            new BackupRequest.ReadOffsets(groupId),
                            BackupResponse.Offsets.class)
                        .offsets());
              }
            });
    return offsetsByGroup;
  }

  /** Returns the offsets of {@code partitions}, in their original order. */
  static Map<String, Map<PartitionKey, CommittedOffset>> selectOffsets(
      Map<String, Map<PartitionKey, CommittedOffset>> offsetsByGroup,
      Set<PartitionKey> partitions) {
    Map<String, Map<PartitionKey, CommittedOffset>> selected = new LinkedHashMap<>(offsetsByGroup);
    selected.replaceAll((_, offsets) -> new LinkedHashMap<>(offsets));
    selected.values().forEach(offsets -> offsets.keySet().retainAll(partitions));
    return selected;
  }

  /** Commits the offsets of the topics that {@code newTopicIds} maps to their restored ones. */
  void importOffsets(
      Map<String, Map<PartitionKey, CommittedOffset>> savedOffsets, Map<UUID, UUID> newTopicIds)
      throws IOException, InterruptedException {
    List<BackupRequest.ImportOffsets> requests = new ArrayList<>();
    savedOffsets.forEach(
        (groupId, offsets) ->
            offsets.entrySet().stream()
                .filter(entry -> newTopicIds.containsKey(entry.getKey().topicId()))
                .gather(Gatherers.windowFixed(BackupRequest.MAX_OFFSET_COUNT))
                .forEach(
                    entries ->
                        requests.add(
                            new BackupRequest.ImportOffsets(
                                groupId, convertOffsets(entries, newTopicIds)))));
    if (requests.isEmpty()) {
      return;
    }
    runForEachPartition(
        List.of(cluster.createOffsetsTopic()),
        (index, partitionId) ->
            () -> {
              for (BackupRequest.ImportOffsets request : requests) {
                if (OffsetsTopic.getPartitionIndex(request.groupId()) == index) {
                  cluster.callLeader(partitionId, request, BackupResponse.Completed.class);
                }
              }
            });
  }

  /**
   * Drops the leader epochs. A consumer would compare them with the unrelated ones of the new
   * partitions.
   */
  private static Map<PartitionKey, CommittedOffset> convertOffsets(
      List<Map.Entry<PartitionKey, CommittedOffset>> entries, Map<UUID, UUID> newTopicIds) {
    return entries.stream()
        .collect(
            Collectors.toMap(
                entry ->
                    new PartitionKey(
                        requireNonNull(newTopicIds.get(entry.getKey().topicId())),
                        entry.getKey().partitionIndex()),
                entry ->
                    new CommittedOffset(
                        entry.getValue().offset(),
                        LogService.ANY_LEADER_EPOCH,
                        entry.getValue().metadata())));
  }

  /** {@code createTask} takes the index and the ID of a partition of the offsets topic. */
  private static void runForEachPartition(
      List<Topic> topics, BiFunction<Integer, Integer, Workers.Task> createTask)
      throws IOException, InterruptedException {
    for (Topic topic : topics) {
      if (topic.name().equals(OffsetsTopic.NAME)) {
        Workers.runTasks(
            IntStream.range(0, topic.partitionIds().length)
                .mapToObj(index -> createTask.apply(index, topic.partitionIds()[index]))
                .toList(),
            () -> {});
      }
    }
  }
}
