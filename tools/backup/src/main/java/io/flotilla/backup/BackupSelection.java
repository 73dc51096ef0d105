package io.flotilla.backup;

import io.flotilla.backup.store.BackupException;
import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.ParallelReads;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicImport;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The backup that a restore reads, and the topics that it takes from it. */
public record BackupSelection(BackupManifest manifest, List<BackupManifest.SavedTopic> topics) {
  /**
   * Selects the latest backup that has all of {@code topicNames}, so that the backups since the
   * deletion of a topic do not hide it.
   *
   * @param number if not null, the only candidate
   * @param topicNames empty for all topics
   */
  public static BackupSelection selectBackup(
      BackupReader reader, @Nullable Long number, Set<String> topicNames) throws IOException {
    NavigableSet<Long> numbers = reader.requireBackupNumbers();
    String location = reader.store().getLocation();
    if (number != null && !numbers.contains(number)) {
      throw new BackupException(
          "%s has no backup with --number %d; the latest is %d"
              .formatted(location, number, numbers.last()));
    }
    Set<Long> candidates = number == null ? numbers.descendingSet() : Set.of(number);
    try (var manifests = ParallelReads.readAll(candidates, reader::readManifest)) {
      for (var manifest = manifests.takeNext(); manifest != null; manifest = manifests.takeNext()) {
        BackupSelection selection = selectTopics(manifest, topicNames);
        if (selection.topics.size() >= topicNames.size()) {
          return selection;
        }
      }
    }
    throw new BackupException(
        "no backup in %s%s has the topics %s; 'flotilla backup verify --json' lists the topics of each"
            .formatted(location, number == null ? "" : " with --number " + number, topicNames));
  }

  /**
   * Returns the earlier backup whose interrupted restore occupies one of {@code topicNames}, or
   * else this selection. Without {@code topicNames}, a topic that this selection lacks counts too.
   *
   * @throws BackupException if that restore has not created all of {@code topicNames}, so that it
   *     can have been meant for other topics
   */
  public BackupSelection selectInterruptedBackup(
      BackupReader reader, Set<String> topicNames, List<Topic> clusterTopics) throws IOException {
    Map<UUID, Set<String>> namesByImportId = new HashMap<>();
    Set<UUID> interruptedIds = new HashSet<>();
    for (Topic topic : clusterTopics) {
      TopicImport state = topic.importState();
      if (state != null && !state.importId().equals(manifest.backupId())) {
        namesByImportId.computeIfAbsent(state.importId(), _ -> new HashSet<>()).add(topic.name());
        if (!state.published() && (topicNames.isEmpty() || topicNames.contains(topic.name()))) {
          interruptedIds.add(state.importId());
        }
      }
    }
    if (interruptedIds.isEmpty()) {
      return this;
    }
    Set<Long> numbers =
        reader.requireBackupNumbers().headSet(manifest.number(), false).descendingSet();
    try (var manifests = ParallelReads.readAll(numbers, reader::readManifest)) {
      for (var earlier = manifests.takeNext(); earlier != null; earlier = manifests.takeNext()) {
        if (interruptedIds.contains(earlier.backupId())) {
          BackupSelection selection = selectTopics(earlier, topicNames);
          Set<String> createdNames = namesByImportId.getOrDefault(earlier.backupId(), Set.of());
          if (createdNames.containsAll(selection.getTopicNames())
              && createdNames.containsAll(topicNames)) {
            return selection;
          }
          throw new BackupException(
              "the cluster has an incomplete restore of some topics of backup %d; continue it with --number %d, or delete its topics"
                  .formatted(earlier.number(), earlier.number()));
        }
      }
    }
    return this;
  }

  private Set<String> getTopicNames() {
    return topics.stream().map(BackupManifest.SavedTopic::name).collect(Collectors.toSet());
  }

  private static BackupSelection selectTopics(BackupManifest manifest, Set<String> topicNames) {
    return new BackupSelection(
        manifest,
        manifest.topics().stream()
            .filter(topic -> topicNames.isEmpty() || topicNames.contains(topic.name()))
            .toList());
  }
}
