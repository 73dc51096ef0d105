package io.flotilla.backup;

import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.BackupWriter;
import io.flotilla.backup.store.ObjectStore;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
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
import org.jspecify.annotations.Nullable;

/**
 * Adds backups to a target, which it holds until it is closed. Each run takes its number, and then
 * reads the settings, the catalog, then the committed offsets, then the end offsets, and copies the
 * records below those. So no saved commit is ahead of the saved records, and no backup is older
 * than the one before it.
 */
public final class Backup implements Closeable {
  /**
   * The outcome of one run.
   *
   * @param startedAtMillis the start of this run. It is later than that of an unchanged manifest
   * @param copiedBytes the size of the batches that this run has added
   */
  public record Result(BackupManifest manifest, long startedAtMillis, long copiedBytes) {}

  /**
   * What a run needs from the admin API.
   *
   * @param recoveredPartitions the names of those that a recovery has left read-only
   */
  public record AdminState(Map<ClusterSetting, Long> settings, Set<String> recoveredPartitions) {}

  /** Is called once per run. */
  public interface AdminStateReader {
    AdminState readState() throws InterruptedException;
  }

  private final ClusterClient cluster;
  private final ObjectStore store;
  private final ProgressListener progress;
  private final Set<UUID> deletedTopicIds = ConcurrentHashMap.newKeySet();
  private final PartitionFetcher fetcher;
  private final TargetMonitor target;
  private final Closeable lock;
  private CopyMeter meter = new CopyMeter();

  /** The state after the previous run, if that has succeeded. */
  private record Continuation(BackupWriter writer, BackupManifest manifest) {}

  private @Nullable Continuation continuation;

  public Backup(ClusterClient cluster, ObjectStore store, ProgressListener progress)
      throws IOException {
    this.cluster = cluster;
    this.store = store;
    this.progress = progress;
    fetcher = new PartitionFetcher(cluster, deletedTopicIds);
    target = new TargetMonitor(new BackupReader(store));
    lock = store.beginWrites();
  }

  /** Returns the manifest of this object's previous run if nothing has changed since. */
  public Result runBackup(AdminStateReader adminReader) throws IOException, InterruptedException {
    Continuation previous = continuation;
    continuation = null;
    meter = new CopyMeter();
    deletedTopicIds.clear();
    long startedAtMillis = System.currentTimeMillis();
    if (previous != null) {
      target.startCheckIfDue(previous.manifest.number());
    }
    BackupWriter writer =
        previous == null
            ? new BackupWriter(store, cluster.readCatalog().clusterId())
            : previous.writer;
    AdminState adminState = adminReader.readState();
    BackupResponse.Catalog catalog = cluster.readCatalog();
    writer.checkClusterId(catalog.clusterId());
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
    copyPartitions(partitions, adminState.recoveredPartitions, writer);
    partitions.removeIf(partition -> deletedTopicIds.contains(partition.getKey().topicId()));
    Set<PartitionKey> savedKeys =
        partitions.stream().map(PartitionBackup::getKey).collect(Collectors.toSet());
    var manifest =
        new BackupManifest(
            writer.getBackupNumber(),
            UUID.randomUUID(),
            catalog.clusterId(),
            startedAtMillis,
            describeTopics(topics, partitions),
            CommittedOffsets.selectOffsets(offsetsByGroup, savedKeys),
            catalog.accessPolicy(),
            adminState.settings,
            writer.listPacks(),
            writer.collectOtherTails(savedKeys));
    target.collectResult();
    if (previous != null && previous.manifest.hasStateOf(manifest)) {
      manifest = previous.manifest;
    } else {
      writer.commitManifest(manifest);
    }
    continuation = new Continuation(writer, manifest);
    return new Result(manifest, startedAtMillis, meter.getSizeBytes());
  }

  @Override
  public void close() throws IOException {
    lock.close();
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
    writer.commitRemainders();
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
      packs.finishWrites();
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
