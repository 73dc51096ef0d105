package io.flotilla.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.ChunkScanner;
import io.flotilla.backup.store.DirectoryStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

/**
 * Reads a full and an incremental backup that release 0.4 has written. A restore would compare
 * their date with the clock, so only the system test {@code upgraded_backups} runs one.
 */
class BackupFixtureTest {
  private final BackupReader reader =
      new BackupReader(new DirectoryStore(Path.of("src/test/resources/release-0.4")));

  @Test
  void verifiesBothBackups() throws Exception {
    List<BackupManifest.SavedTopic> topics = new ArrayList<>();

    var _ =
        new BackupVerifier(reader, (_, _) -> {})
            .verifyBackups(manifest -> topics.addAll(manifest.topics()));

    assertThat(topics).extracting(BackupManifest.SavedTopic::name).containsExactly("auth", "auth");
    assertThat(topics)
        .extracting(topic -> topic.partitions().getFirst().endOffset())
        .containsExactly(2L, 3L);
    assertThat(topics.getLast().retention().maxAgeMillis())
        .isEqualTo(Duration.ofDays(36_500).toMillis());
  }

  @Test
  void readsRecordsOfAllPacks() throws Exception {
    List<String> records = new ArrayList<>();

    try (var scanner =
        new ChunkScanner(reader, reader.listPacks(reader.readManifest(2)), _ -> true)) {
      for (var chunk = scanner.takeNext(); chunk != null; chunk = scanner.takeNext()) {
        MemoryRecords.readableRecords(ByteBuffer.wrap(chunk.batches()))
            .records()
            .forEach(record -> records.add(record.offset() + "=" + UTF_8.decode(record.value())));
      }
    }

    assertThat(records).containsExactlyInAnyOrder("0=a", "1=b", "2=c");
  }
}
