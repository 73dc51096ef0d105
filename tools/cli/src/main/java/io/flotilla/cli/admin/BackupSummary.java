package io.flotilla.cli.admin;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.flotilla.backup.store.BackupManifest;
import io.flotilla.cli.console.Formats;
import java.time.Instant;
import java.util.List;

/** What the commands print about one backup, or about the restored part of it. */
record BackupSummary(long number, long startedAtMs, List<String> topics, int partitionCount) {
  /** The result of a backup or a restore. */
  record Transfer(@JsonUnwrapped BackupSummary backup, long bytesCopied, long durationMs) {}

  static BackupSummary summarizeBackup(
      BackupManifest manifest, List<BackupManifest.SavedTopic> topics) {
    return new BackupSummary(
        manifest.number(),
        manifest.startedAtMillis(),
        topics.stream().map(BackupManifest.SavedTopic::name).toList(),
        topics.stream().mapToInt(topic -> topic.partitions().size()).sum());
  }

  String formatText() {
    return "backup %d of %s, with %s and %s"
        .formatted(
            number,
            Instant.ofEpochSecond(startedAtMs / 1000),
            Formats.formatCount(topics.size(), "topic"),
            Formats.formatCount(partitionCount, "partition"));
  }
}
