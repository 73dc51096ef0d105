package io.flotilla.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.DirectoryStore;
import io.flotilla.backup.store.Pack;
import io.flotilla.common.consumer.ConsumerGroupService.CommittedOffset;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
  private static final ProgressListener NO_PROGRESS = (_, _) -> {};

  private final InMemoryNode source = new InMemoryNode();
  @TempDir Path target;

  @BeforeEach
  void createFirstBackup() throws Exception {
    source.topic = new Topic("auth", UUID.randomUUID(), new int[] {0});
    source.appendValues("a", "b", "c", "d", "e");
    runBackup();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 3, 5, 6, 8})
  void restoresLogAfterRetention(long startOffset) throws Exception {
    source.appendValues("f", "g", "h");
    source.expireBelow(startOffset);
    runBackup();
    assertRestoreEqualsSource();
  }

  @Test
  void followsRetentionThatPassesTheEndOfTheCopy() throws Exception {
    source.appendValues("f");
    source.beforeRead =
        () -> {
          source.appendValues("g");
          source.expireBelow(source.endOffset);
        };
    runBackup();
    assertRestoreEqualsSource();
  }

  @Test
  void copiesCompactedLogAgainIfCleanerHasRemovedUnsavedRecord() throws Exception {
    compactTopic();
    source.appendValues("tombstone of a", "g");
    source.batches.keySet().removeAll(List.of(0L, 5L));

    runBackup();

    assertRestoreEqualsSource();
    source.appendValues("h");
    assertThat(runBackup().copiedBytes()).isEqualTo(source.batches.get(7L).length);
    assertRestoreEqualsSource();
  }

  @Test
  void includesRecordThatSupersedesOneDuringTheCopy() throws Exception {
    compactTopic();
    source.appendValues("f", "g");
    source.beforeRead =
        () -> {
          if (source.batches.remove(5L) != null) {
            source.appendValues("successor of f");
          }
        };

    runBackup();

    assertRestoreEqualsSource();
  }

  @Test
  void interruptedRestoreKeepsItsBackup() throws Exception {
    Topic interrupted = new InMemoryNode().runRestore(target).topic;
    source.appendValues("f");
    runBackup();
    var reader = new BackupReader(new DirectoryStore(target));
    BackupSelection latest = BackupSelection.selectBackup(reader, null, Set.of());

    assertThat(interrupted.isPublished()).isFalse();
    assertThat(
            latest
                .selectInterruptedBackup(reader, Set.of(), List.of(interrupted))
                .manifest()
                .number())
        .isEqualTo(1);
    assertThat(latest.selectInterruptedBackup(reader, Set.of(), List.of())).isSameAs(latest);
    assertThatThrownBy(
            () ->
                latest.selectInterruptedBackup(
                    reader, Set.of("auth", "other"), List.of(interrupted)))
        .hasMessageContaining("--number 1");
  }

  @Test
  void interruptedRestoreKeepsItsBackupIfLatestOneLacksTopic() throws Exception {
    Topic interrupted = new InMemoryNode().runRestore(target).topic;
    source.topic = null;
    runBackup();
    var reader = new BackupReader(new DirectoryStore(target));
    BackupSelection latest = BackupSelection.selectBackup(reader, null, Set.of());

    BackupSelection selection =
        latest.selectInterruptedBackup(reader, Set.of(), List.of(interrupted));

    assertThat(selection.manifest().number()).isEqualTo(1);
    assertThat(latest.selectInterruptedBackup(reader, Set.of("other"), List.of(interrupted)))
        .isSameAs(latest);
  }

  private void compactTopic() {
    source.topic =
        source.topic.withConfiguration(Retention.FOREVER, Map.of("cleanup.policy", "compact"));
  }

  @Test
  void keepsRecordsThatRecoveryHasReplacedByGap() throws Exception {
    byte[] lostBatch = source.batches.remove(4L);
    source.endOffset = 1L << 40;
    source.appendValues("f");
    runBackup();
    source.batches.put(4L, lostBatch);
    assertRestoreEqualsSource();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void refusesClusterThatWasRolledBack(int laterRecordCount) {
    source.batches.remove(--source.endOffset);
    source.appendValues(Collections.nCopies(laterRecordCount, "x").toArray(String[]::new));
    assertThatThrownBy(this::runBackup).hasMessageContaining("auth:0 differs at offset 4");
  }

  @Test
  void continuesInterruptedBackupOnlyForTheSameCluster() throws Exception {
    Files.delete(target.resolve("manifests/000000000001"));
    Files.delete(target.resolve("completions/000000000001"));
    assertThatThrownBy(this::runRestore).hasMessageContaining("no complete backup");
    source.clusterId++;
    assertThatThrownBy(this::runBackup).hasMessageContaining("another cluster");
    source.clusterId--;
    assertThat(runBackup().copiedBytes()).isZero();
    assertRestoreEqualsSource();
  }

  @ParameterizedTest
  @ValueSource(strings = {"packs/000000000001", "packs/000000000002", "manifests/000000000002"})
  void detectsEveryChangedByteTruncationAndDeletion(String name) throws Exception {
    source.appendValues("f");
    runBackup();
    Path path = target.resolve(name);
    byte[] original = Files.readAllBytes(path);
    for (int position = 0; position < original.length; position++) {
      byte[] changed = original.clone();
      changed[position] ^= 1;
      Files.write(path, changed);
      assertDamageIsReported(name);
      Files.write(path, Arrays.copyOf(original, position));
      assertDamageIsReported(name);
    }
    Files.delete(path);
    assertDamageIsReported(name);
    assertThatThrownBy(this::runBackup).hasMessageContaining("damaged: " + name);
  }

  @Test
  void restoresEachOfManyBackupsWhoseManifestsListFewPacks() throws Exception {
    int listedPackCount = 0;
    try (Backup backup = source.openBackup(target)) {
      for (int number = 2; number <= 64; number++) {
        source.appendValues("value " + number);
        BackupManifest manifest = backup.runBackup(InMemoryNode.NO_ADMIN_STATE).manifest();
        assertThat(manifest.number()).isEqualTo(number);
        listedPackCount += manifest.packs().size();
        assertRestoreEqualsSource();
      }
    }
    assertThat(listedPackCount).isLessThanOrEqualTo(64 * 4);
  }

  @Test
  void repeatedRunAddsManifestOnlyAfterChange() throws Exception {
    try (Backup backup = source.openBackup(target)) {
      assertThat(backup.runBackup(InMemoryNode.NO_ADMIN_STATE).manifest().number()).isEqualTo(2);
      assertThat(backup.runBackup(InMemoryNode.NO_ADMIN_STATE).manifest().number()).isEqualTo(2);
      source.expireBelow(2);
      assertThat(backup.runBackup(InMemoryNode.NO_ADMIN_STATE).manifest().number()).isEqualTo(3);
    }
    assertRestoreEqualsSource();
  }

  @Test
  void omitsCommitForPartitionThatWasAddedAfterTheCatalogWasRead() throws Exception {
    var savedKey = new PartitionKey(source.topic.topicId(), 0);
    var offset = new CommittedOffset(1, 0, "");
    source.offsets = Map.of(savedKey, offset, new PartitionKey(savedKey.topicId(), 1), offset);

    assertThat(runBackup().manifest().offsetsByGroup().get("group")).containsOnlyKeys(savedKey);
  }

  @Test
  void repeatedRunReportsCorruptPack() throws Exception {
    Path path = target.resolve("packs/000000000001");
    byte[] bytes = Files.readAllBytes(path);
    bytes[0] ^= 1;
    try (Backup backup = source.openBackup(target)) {
      backup.runBackup(InMemoryNode.NO_ADMIN_STATE);
      Files.write(path, bytes);

      assertThatThrownBy(
              () -> {
                for (int run = 0; run < 3000; run++) {
                  backup.runBackup(InMemoryNode.NO_ADMIN_STATE);
                  Thread.sleep(10);
                }
              })
          .hasMessageContaining("packs/000000000001 fails the checksum");
    }
  }

  @Test
  void skipsPackOfConcurrentBackup() throws Exception {
    Files.copy(target.resolve("packs/000000000001"), target.resolve("packs/000000000002"));
    source.appendValues("f");

    assertThat(runBackup().manifest().packs()).extracting(Pack::number).containsExactly(1L, 3L);
    assertRestoreEqualsSource();
  }

  @Test
  void keepsResumeOffsetOfRunThatEndedBeforePublication() throws Exception {
    InMemoryNode destination = runRestore();
    long resumeOffset = destination.endOffset;
    Thread.sleep(2);

    assertThat(destination.runRestore(target).endOffset).isEqualTo(resumeOffset);
    assertThat(destination.publishedEndOffset).isEqualTo(resumeOffset);
  }

  @Test
  void secondRestoreOfBackupResumesAboveTheFirst() throws Exception {
    long firstOffset = runRestore().endOffset;
    Thread.sleep(10);

    assertThat(runRestore().endOffset).isGreaterThan(firstOffset + 5000);
  }

  @Test
  void restoreResumesAboveLaterPromotionAndRecovery() throws Exception {
    long maxPromotionGapLength = ResumeOffsets.getPromotionGapLength(/* wallClockMillis= */ -1);
    long recoveryOffset =
        ResumeOffsets.getResumeOffset(ResumeOffsets.EPOCHS_PER_RECOVERY, source.endOffset);

    assertThat(runRestore().endOffset)
        .isGreaterThan(source.endOffset + maxPromotionGapLength)
        .isGreaterThan(recoveryOffset);
  }

  @Test
  void restoreOfEarlierBackupResumesAboveLatestOne() throws Exception {
    source.endOffset = 1L << 50;
    source.appendValues("f");
    runBackup();

    assertThat(new InMemoryNode().runRestore(target, 1L).endOffset).isGreaterThan(source.endOffset);
  }

  @Test
  void restoreOfEarlierBackupResumesAboveLatestOneWithTopic() throws Exception {
    source.endOffset = 1L << 50;
    source.appendValues("f");
    runBackup();
    source.topic = null;
    runBackup();

    assertThat(new InMemoryNode().runRestore(target, 1L).endOffset).isGreaterThan(source.endOffset);
  }

  @Test
  void restoreOfEarlierBackupToleratesDamagedLatestManifest() throws Exception {
    source.appendValues("f");
    runBackup();
    try (var paths = Files.list(target.resolve("manifests"))) {
      Files.writeString(paths.max(Path::compareTo).orElseThrow(), "damaged");
    }

    assertThat(new InMemoryNode().runRestore(target, 1L).batches)
        .containsKey(4L)
        .doesNotContainKey(5L);
  }

  private void assertDamageIsReported(String name) {
    var verifier = new BackupVerifier(new BackupReader(new DirectoryStore(target)), NO_PROGRESS);
    assertThatThrownBy(() -> verifier.verifyBackups(_ -> {}))
        .hasMessageContaining("damaged: " + name);
    assertThatThrownBy(this::runRestore).hasMessageContaining("damaged: " + name);
  }

  private void assertRestoreEqualsSource() throws Exception {
    InMemoryNode destination = runRestore();
    assertThat(destination.endOffset - source.endOffset)
        .isBetween(1_586_400_000_000L, 1_587_400_000_000L);
    assertThat(destination)
        .usingRecursiveComparison()
        .comparingOnlyFields("startOffset", "batches")
        .isEqualTo(source);
  }

  private Backup.Result runBackup() throws Exception {
    return source.runBackup(target);
  }

  private InMemoryNode runRestore() throws Exception {
    return new InMemoryNode().runRestore(target);
  }
}
