package io.flotilla.backup;

import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupWriter;
import io.flotilla.backup.store.ObjectStore;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.Topic;
import io.flotilla.common.runtime.ClusterSetting;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One run of a backup. It reads the catalog, then the committed offsets, then the end offsets, and
 * copies the records below those. So no saved commit is ahead of the saved records.
 */
public final class Backup {
  /** {@code copiedBytes} are the batches that this run has added. */
  public record Result(BackupManifest manifest, long copiedBytes) {}

  private final ClusterClient cluster;
  private final ObjectStore store;
  private final ProgressListener progress;
  private final Set<UUID> deletedTopicIds = ConcurrentHashMap.newKeySet();
  private final CopyMeter meter = new CopyMeter();
  private final PartitionFetcher fetcher;

  public Backup(ClusterClient cluster, ObjectStore store, ProgressListener progress) {
    this.cluster = cluster;
    this.store = store;
    this.progress = progress;
    fetcher = new PartitionFetcher(cluster, deletedTopicIds);
  }

  /** {@code recoveredPartitions} are the names of those that a recovery has left read-only. */
  public Result runBackup(Map<ClusterSetting, Long> settings, Set<String> recoveredPartitions)
      throws IOException, InterruptedException {
    try (Closeable _ = store.acquireLock()) {
      long startedAtMillis = System.currentTimeMillis();
      BackupResponse.Catalog catalog = cluster.readCatalog();
      var writer = new BackupWriter(store, catalog.clusterId());
      var offsetsByGroup = new CommittedOffsets(cluster).readOffsets(catalog);
      List<Topic> topics =
          catalog.topics().stream()
              .filter(topic -> topic.isPublished() && !topic.name().equals(OffsetsTopic.NAME))
              .toList();
      List<PartitionBackup> partitions = new ArrayList<>();
      for (Topic topic : topics) {
        for (int index = 0; index < topic.partitionIds().length; index++) {
          partitions.add(new PartitionBackup(topic, index, writer::getTail));
        }
      }
      copyPartitions(partitions, recoveredPartitions, writer);
      partitions.removeIf(partition -> deletedTopicIds.contains(partition.getKey().topicId()));
      var manifest =
          new BackupManifest(
              writer.getBackupNumber(),
              UUID.randomUUID(),
              catalog.clusterId(),
              startedAtMillis,
              describeTopics(topics, partitions),
              offsetsByGroup,
              catalog.accessPolicy(),
              settings,
              writer.listPacks(),
              writer.collectOtherTails(
                  partitions.stream().map(PartitionBackup::getKey).collect(Collectors.toSet())));
      writer.commitManifest(manifest);
      return new Result(manifest, meter.getSizeBytes());
    }
  }

  private void copyPartitions(
      List<PartitionBackup> partitions, Set<String> recoveredPartitions, BackupWriter writer)
      throws IOException, InterruptedException {
    Workers.runTasks(
        createTasks(partitions, assigned -> () -> readBounds(assigned, recoveredPartitions)),
        () -> {});
    Workers.runTasks(
        createTasks(partitions, assigned -> () -> copyBatches(assigned, writer)),
        () ->
            progress.reportProgress(
                meter.getSizeBytes(),
                meter.estimateBytes(
                    partitions.stream()
                        .mapToLong(PartitionBackup::estimateRemainingRecords)
                        .sum())));
  }

  private List<Workers.Task> createTasks(
      List<PartitionBackup> partitions, Function<List<PartitionBackup>, Workers.Task> createTask)
      throws IOException, InterruptedException {
    return cluster
        .assignWorkers(
            partitions, PartitionBackup::getPartitionId, PartitionBackup::estimateRemainingRecords)
        .stream()
        .map(createTask)
        .toList();
  }

  private void readBounds(List<PartitionBackup> partitions, Set<String> recoveredPartitions)
      throws IOException, InterruptedException {
    fetcher.fetchPartitions(
        partitions,
        requested ->
            new BackupRequest.ReadBounds(
                requested.stream().map(PartitionBackup::getPartitionId).toList()),
        (partition, bounds) -> {
          partition.setBounds(bounds, recoveredPartitions.contains(partition.getName()));
          return PartitionFetcher.Outcome.COMPLETE;
        });
  }

  private void copyBatches(List<PartitionBackup> partitions, BackupWriter writer)
      throws IOException, InterruptedException {
    try (BackupWriter.PackWriter packs = writer.createPackWriter()) {
      fetcher.fetchPartitions(
          partitions.stream().filter(partition -> !partition.isComplete()).toList(),
          requested ->
              new BackupRequest.ReadBatches(
                  requested.stream().map(PartitionBackup::getPosition).toList()),
          (partition, data) -> {
            if (!partition.saveBatches(data, packs, meter)) {
              return PartitionFetcher.Outcome.UNCHANGED;
            }
            return partition.isComplete()
                ? PartitionFetcher.Outcome.COMPLETE
                : PartitionFetcher.Outcome.ADVANCED;
          });
      packs.commitPack();
    }
  }

  private static List<BackupManifest.SavedTopic> describeTopics(
      List<Topic> topics, List<PartitionBackup> partitions) {
    Map<UUID, List<BackupManifest.SavedPartition>> entriesByTopic =
        partitions.stream()
            .collect(
                Collectors.groupingBy(
                    partition -> partition.getKey().topicId(),
                    Collectors.mapping(PartitionBackup::createManifestEntry, Collectors.toList())));
    List<BackupManifest.SavedTopic> savedTopics = new ArrayList<>();
    for (Topic topic : topics) {
      List<BackupManifest.SavedPartition> entries = entriesByTopic.get(topic.topicId());
      if (entries != null) {
        savedTopics.add(
            new BackupManifest.SavedTopic(
                topic.name(), topic.topicId(), topic.retention(), entries, topic.settings()));
      }
    }
    return savedTopics;
  }
}
