package io.flotilla.backup;

import static java.util.Objects.requireNonNull;

import io.flotilla.backup.store.BackupException;
import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.Pack;
import io.flotilla.backup.store.ParallelReads;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicImport;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.security.AccessPolicy;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * One run of a restore. It fills unpublished topics, commits their consumers' offsets, and only
 * then shows them to clients. Its progress is the end offsets of the partitions, so it keeps no
 * state.
 */
public final class Restore {
  private static final int MAX_TOPICS_PER_CREATION = 1000;
  private static final int MAX_TOPICS_PER_PUBLICATION = 10_000;
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

  private final ClusterClient cluster;
  private final BackupReader reader;
  private final BackupManifest manifest;
  private final List<BackupManifest.SavedTopic> savedTopics;
  private final ProgressListener progress;

  /** What else must be in place before clients see the topics. */
  public interface Prerequisite {
    void restoreState(AccessPolicy currentPolicy) throws InterruptedException;
  }

  public Restore(
      ClusterClient cluster,
      BackupReader reader,
      BackupSelection selection,
      ProgressListener progress) {
    this.cluster = cluster;
    this.reader = reader;
    this.progress = progress;
    manifest = selection.manifest();
    savedTopics = selection.topics();
  }

  /** Returns the size of the batches that this run has imported. */
  public long runRestore(Prerequisite prerequisite) throws IOException, InterruptedException {
    Map<String, Topic> existingTopics = readOwnTopics();
    if (!savedTopics.isEmpty()
        && existingTopics.size() == savedTopics.size()
        && existingTopics.values().stream().allMatch(Topic::isPublished)) {
      checkImportsAreIntact(existingTopics);
      // An earlier run can have selected all topics by name, and so restored no other state.
      prerequisite.restoreState(cluster.readCatalog().accessPolicy());
      return 0;
    }
    long backupAgeMillis = computeMaxBackupAgeMillis();
    List<Pack> packs = reader.listPacks(manifest);
    Map<PartitionKey, Long> sizes = reader.checkIndexes(manifest, packs);
    Map<String, Long> latestEndOffsets = readLatestEndOffsets();
    Map<String, Topic> topics = createTopics();
    List<PartitionRestore> partitions = new ArrayList<>();
    Map<UUID, UUID> newTopicIds = new HashMap<>();
    for (BackupManifest.SavedTopic saved : savedTopics) {
      Topic topic = requireNonNull(topics.get(saved.name()));
      // The consumers of a published topic can have committed later offsets.
      if (!topic.isPublished()) {
        newTopicIds.put(saved.topicId(), topic.topicId());
      }
      long latestEndOffset = latestEndOffsets.getOrDefault(saved.name(), 0L);
      for (int index = 0; index < saved.partitions().size(); index++) {
        partitions.add(new PartitionRestore(saved, topic, index, latestEndOffset, backupAgeMillis));
      }
    }
    ToLongFunction<PartitionRestore> getSize =
        partition -> sizes.getOrDefault(partition.getSavedKey(), 0L);
    List<List<PartitionRestore>> assignments =
        cluster.assignWorkers(partitions, PartitionRestore::getPartitionId, getSize);
    commitImports(assignments, partition -> BatchImport.createQuery(partition.getPartitionId()));
    long copiedBytes =
        new ChunkDispatcher(cluster, assignments)
            .importPacks(reader, packs, partitions.stream().mapToLong(getSize).sum(), progress);
    // A backup of release 0.4 can have commits for partitions that were added during its run.
    Set<PartitionKey> savedKeys =
        partitions.stream().map(PartitionRestore::getSavedKey).collect(Collectors.toSet());
    new CommittedOffsets(cluster)
        .importOffsets(
            CommittedOffsets.selectOffsets(manifest.offsetsByGroup(), savedKeys), newTopicIds);
    prerequisite.restoreState(cluster.readCatalog().accessPolicy());
    // This also detects a recovery of a partition whose worker had already finished.
    commitImports(assignments, PartitionRestore::createLastImport);
    long maxEndOffset =
        partitions.stream().mapToLong(PartitionRestore::getEndOffset).max().orElse(0);
    for (List<Topic> window :
        topics.values().stream()
            .gather(Gatherers.windowFixed(MAX_TOPICS_PER_PUBLICATION))
            .toList()) {
      cluster.callAnyNode(
          new BackupRequest.PublishTopics(
              window.stream().collect(Collectors.toMap(Topic::name, Topic::topicId)), maxEndOffset),
          BackupResponse.Completed.class);
    }
    return copiedBytes;
  }

  /**
   * Returns the highest end offset of each selected topic name in the latest readable backup that
   * has the name and follows the restored one, which can lack its gaps.
   */
  private Map<String, Long> readLatestEndOffsets() throws IOException {
    Set<String> missingNames = new HashSet<>();
    savedTopics.forEach(topic -> missingNames.add(topic.name()));
    Map<String, Long> endOffsetsByName = new HashMap<>();
    Set<Long> numbers =
        reader.requireBackupNumbers().tailSet(manifest.number(), false).descendingSet();
    try (var topicLists = ParallelReads.readAll(numbers, this::readTopicsIfIntact)) {
      while (!missingNames.isEmpty()) {
        List<BackupManifest.SavedTopic> topics = topicLists.takeNext();
        if (topics == null) {
          break;
        }
        for (BackupManifest.SavedTopic topic : topics) {
          if (missingNames.remove(topic.name())) {
            topic
                .partitions()
                .forEach(
                    saved -> endOffsetsByName.merge(topic.name(), saved.endOffset(), Math::max));
          }
        }
      }
    }
    return endOffsetsByName;
  }

  private List<BackupManifest.SavedTopic> readTopicsIfIntact(long number) {
    try {
      return reader.readManifest(number).topics();
    } catch (IOException _) {
      // A damaged later backup can be the reason for restoring an earlier one.
      return List.of();
    }
  }

  /**
   * The age raises the resume offsets, so it must be positive and grow from one restore to the
   * next, also if the machine of the backup had a later clock.
   */
  private long computeMaxBackupAgeMillis() throws BackupException {
    long ageMillis = System.currentTimeMillis() - manifest.startedAtMillis();
    if (ageMillis < -MAX_CLOCK_SKEW.toMillis()) {
      throw new BackupException(
          "backup %d began at %s, which is more than %d hours ahead of this machine's clock; correct the clock"
              .formatted(
                  manifest.number(),
                  Instant.ofEpochMilli(manifest.startedAtMillis()),
                  MAX_CLOCK_SKEW.toHours()));
    }
    return ageMillis + MAX_CLOCK_SKEW.toMillis();
  }

  /** Throws if a recovery has changed a partition since an earlier run, before its resumption. */
  private void checkImportsAreIntact(Map<String, Topic> topics)
      throws IOException, InterruptedException {
    List<PartitionRestore> partitions = new ArrayList<>();
    for (BackupManifest.SavedTopic saved : savedTopics) {
      Topic topic = requireNonNull(topics.get(saved.name()));
      Set<Integer> importingIds = Set.copyOf(requireNonNull(topic.importState()).partitionIds());
      for (int index = 0; index < saved.partitions().size(); index++) {
        if (importingIds.contains(topic.partitionIds()[index])) {
          partitions.add(
              new PartitionRestore(
                  saved, topic, index, /* latestEndOffset= */ 0, /* backupAgeMillis= */ 0));
        }
      }
    }
    commitImports(
        cluster.assignWorkers(partitions, PartitionRestore::getPartitionId, _ -> 1),
        partition -> BatchImport.createQuery(partition.getPartitionId()));
  }

  /**
   * Returns, by name, the topics that a restore of this backup has created. Throws if another has
   * one of the names.
   */
  private Map<String, Topic> readOwnTopics() throws BackupException, InterruptedException {
    Set<String> names =
        savedTopics.stream().map(BackupManifest.SavedTopic::name).collect(Collectors.toSet());
    Map<String, Topic> topics = new HashMap<>();
    for (Topic topic : cluster.readCatalog().topics()) {
      if (!names.contains(topic.name())) {
        continue;
      }
      TopicImport state = topic.importState();
      if (state == null || !state.importId().equals(manifest.backupId())) {
        throw new BackupException(
            topic.isPublished()
                ? "topic '%s' already exists, and a restore never overwrites one; delete it, or select other topics with --topic"
                    .formatted(topic.name())
                : "topic '%s' has an incomplete restore of another backup than number %d; continue that one with --number, or delete the topic"
                    .formatted(topic.name(), manifest.number()));
      }
      topics.put(topic.name(), topic);
    }
    return topics;
  }

  private Map<String, Topic> createTopics() throws BackupException, InterruptedException {
    var timer = new RetryTimer();
    for (int previousCount = -1; ; ) {
      Map<String, Topic> topics = readOwnTopics();
      if (topics.size() == savedTopics.size()) {
        return topics;
      }
      List<TopicService.NewTopic> absentTopics =
          savedTopics.stream()
              .filter(saved -> !topics.containsKey(saved.name()))
              .limit(MAX_TOPICS_PER_CREATION)
              .map(
                  saved ->
                      new TopicService.NewTopic(
                          saved.name(),
                          saved.partitions().size(),
                          saved.retention(),
                          manifest.backupId(),
                          saved.settings()))
              .toList();
      if (topics.size() > previousCount) {
        timer.recordSuccess();
      } else {
        timer.waitForRetry(
            "topic '%s' is still being deleted".formatted(absentTopics.getFirst().name()));
      }
      previousCount = topics.size();
      cluster.callAnyNode(
          new BackupRequest.CreateTopics(absentTopics), BackupResponse.Completed.class);
    }
  }

  /** Commits one import for each partition. */
  private void commitImports(
      List<List<PartitionRestore>> assignments,
      Function<PartitionRestore, BatchImport> createImport)
      throws IOException, InterruptedException {
    Workers.runTasks(
        assignments.stream()
            .<Workers.Task>map(
                assigned ->
                    () ->
                        new PartitionImporter(cluster, assigned)
                            .commitForAllPartitions(createImport))
            .toList(),
        () -> {});
  }
}
