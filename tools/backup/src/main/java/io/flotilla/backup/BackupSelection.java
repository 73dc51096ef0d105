package io.flotilla.backup;

import io.flotilla.backup.store.BackupException;
import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.ParallelReads;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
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
        List<BackupManifest.SavedTopic> topics =
            manifest.topics().stream()
                .filter(topic -> topicNames.isEmpty() || topicNames.contains(topic.name()))
                .toList();
        if (topics.size() >= topicNames.size()) {
          return new BackupSelection(manifest, topics);
        }
      }
    }
    throw new BackupException(
        "no backup in %s%s has the topics %s; 'flotilla backup verify --json' lists the topics of each"
            .formatted(location, number == null ? "" : " with --number " + number, topicNames));
  }
}
