package io.flotilla.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.common.log.CleanedOffsets;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Backups of a model of a compacted log. A record is the text {@code KEY=VALUE}, and a tombstone
 * has no value.
 */
class CompactedBackupTest {
  private final InMemoryNode source = new InMemoryNode();
  private final NavigableMap<Long, String> appendedRecords = new TreeMap<>();
  private final Random random = new Random();
  @TempDir Path target;

  static IntStream listSeeds() {
    return IntStream.range(0, 100);
  }

  @BeforeEach
  void createTopic() {
    source.topic = new Topic("auth", UUID.randomUUID(), new int[] {0});
    setPolicy("compact");
  }

  /** The restored values are those at one offset, which the log reached during the run. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoresLatestValuesWithPassesBetweenAnyReads(int seed) throws Exception {
    random.setSeed(seed);
    for (int run = 0; run < 5; run++) {
      IntStream.range(0, random.nextInt(8)).forEach(_ -> changeLog());
      setPolicy(random.nextInt(4) == 0 ? "delete" : "compact");
      List<Integer> changeCounts = new ArrayList<>(random.ints(4, 0, 4).boxed().toList());
      source.beforeRead =
          () -> {
            if (!changeCounts.isEmpty() && random.nextBoolean()) {
              IntStream.range(0, changeCounts.removeLast()).forEach(_ -> changeLog());
            }
          };
      long minEndOffset = source.endOffset;

      long savedEndOffset =
          runBackup().manifest().topics().getFirst().partitions().getFirst().endOffset();

      assertThat(savedEndOffset).isGreaterThanOrEqualTo(minEndOffset);
      assertThat(restoreValues())
          .isEqualTo(collectValues(appendedRecords.headMap(savedEndOffset).values()));
    }
  }

  @Test
  void firstBackupThatOutlastsTombstoneOmitsItsKey() throws Exception {
    appendRecords("a=1", "b=1", "c=1", "d=1");
    List<Runnable> steps = new ArrayList<>(List.of(() -> {}, () -> deleteKey("a")));
    source.beforeRead = () -> (steps.isEmpty() ? (Runnable) () -> {} : steps.removeFirst()).run();

    runBackup();

    assertThat(restoreValues()).containsOnlyKeys("b", "c", "d", "last");
  }

  @Test
  void copyThatAlwaysOutlastsTombstonesFails() {
    appendRecords("a=1", "b=1", "c=1", "d=1");
    source.beforeRead = () -> deleteKey("a");

    assertThatThrownBy(this::runBackup)
        .hasMessageContaining("raise the topic's delete.retention.ms");
  }

  @Test
  void gapOfImportDoesNotRepeatTheCopy() throws Exception {
    source.cleanedOffsets = CleanedOffsets.NONE;
    appendRecords("a=1", "b=1");
    runBackup();
    source.endOffset++;
    appendRecords("c=1");

    assertThat(runBackup().copiedBytes()).isEqualTo(source.batches.get(3L).length);
  }

  private void deleteKey(String key) {
    appendRecords(key + "=", "last=1");
    runPass(source.endOffset, /* removesTombstones= */ false, source.endOffset);
    runPass(source.endOffset, /* removesTombstones= */ true, source.endOffset);
  }

  private void changeLog() {
    if (random.nextInt(15) == 0) {
      source.endOffset += 1L << 40;
    }
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      appendRecords(random.nextInt(10) + "=" + (random.nextInt(3) == 0 ? "" : source.endOffset));
    }
    if (source.topic.isCompacted() && random.nextInt(3) > 0) {
      long endOffset = Math.max(getCleanedOffsets().cleanEndOffset(), drawOffset() + 1);
      runPass(endOffset, random.nextBoolean(), random.nextInt(4) == 0 ? drawOffset() : endOffset);
    }
  }

  private long drawOffset() {
    return source.batches.descendingKeySet().stream()
        .skip(Math.min(random.nextInt(6), source.batches.size() - 1))
        .findFirst()
        .orElseThrow();
  }

  /**
   * The pass maps the keys below {@code endOffset}, and is interrupted at a lower {@code
   * stopOffset}.
   */
  private void runPass(long endOffset, boolean removesTombstones, long stopOffset) {
    CleanedOffsets previous = getCleanedOffsets();
    long expiredOffset = removesTombstones ? previous.cleanEndOffset() : 0;
    Map<String, Long> latestOffsets = new HashMap<>();
    source
        .batches
        .subMap(previous.cleanEndOffset(), endOffset)
        .keySet()
        .forEach(offset -> latestOffsets.put(getKey(appendedRecords.get(offset)), offset));
    source
        .batches
        .headMap(Math.min(stopOffset, endOffset - 1))
        .keySet()
        .removeIf(
            offset ->
                latestOffsets.getOrDefault(getKey(appendedRecords.get(offset)), 0L) > offset
                    || (offset < expiredOffset && appendedRecords.get(offset).endsWith("=")));
    source.cleanedOffsets =
        new CleanedOffsets(
            stopOffset < endOffset ? previous.cleanEndOffset() : endOffset,
            Math.max(previous.examinedEndOffset(), endOffset),
            Math.max(previous.removedTombstoneEndOffset(), expiredOffset));
  }

  private CleanedOffsets getCleanedOffsets() {
    return source.cleanedOffsets == null ? CleanedOffsets.NONE : source.cleanedOffsets;
  }

  private void appendRecords(String... records) {
    for (String record : records) {
      appendedRecords.put(source.endOffset, record);
      source.appendValues(record);
    }
  }

  private void setPolicy(String policy) {
    source.topic =
        source.topic.withConfiguration(Retention.FOREVER, Map.of("cleanup.policy", policy));
  }

  private Backup.Result runBackup() throws Exception {
    return source.runBackup(target);
  }

  private Map<String, String> restoreValues() throws Exception {
    List<String> records = new ArrayList<>();
    for (byte[] batch : new InMemoryNode().runRestore(target).batches.values()) {
      MemoryRecords.readableRecords(ByteBuffer.wrap(batch))
          .records()
          .forEach(record -> records.add(UTF_8.decode(record.value()).toString()));
    }
    return collectValues(records);
  }

  private static Map<String, String> collectValues(Iterable<String> records) {
    Map<String, String> values = new TreeMap<>();
    records.forEach(
        record -> values.compute(getKey(record), (_, _) -> record.endsWith("=") ? null : record));
    return values;
  }

  private static String getKey(String record) {
    return record.substring(0, record.indexOf('='));
  }
}
