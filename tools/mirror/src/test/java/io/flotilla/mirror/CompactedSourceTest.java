package io.flotilla.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.OffsetRange;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/**
 * Copies a model of a compacted log, which has appends and a pass of the cleaner between any two
 * reads, and whose tombstones last for one pass.
 */
final class CompactedSourceTest {
  private static final int SEED_COUNT = 3000;
  private static final int KEY_COUNT = 12;

  @Test
  void copyHasLatestValuesOrReportsMissedTombstone() throws Exception {
    int refusalCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var model = new Model(seed);
      try {
        for (int run = 0; run < 4; run++) {
          model.runMirror();
        }
      } catch (MirrorException e) {
        assertThat(model.listDeletedKeysOfTarget()).as("seed=%d %s", seed, e).isNotEmpty();
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(SEED_COUNT / 20, SEED_COUNT * 19 / 20);
  }

  @Test
  void comparisonInSeveralPassesFindsEachDeletedKey() throws Exception {
    for (long deletedOffset = -1; deletedOffset < 100; deletedOffset++) {
      NavigableMap<Long, Entry> target = new TreeMap<>();
      LongStream.range(0, 100)
          .forEach(offset -> target.put(offset, new Entry((byte) offset, true)));
      NavigableMap<Long, Entry> source = new TreeMap<>(target);
      source.remove(deletedOffset);
      source.put(100L, new Entry((byte) 100, true));
      var comparison =
          new KeyComparison(
              offset -> readChunk(source, offset, 101),
              offset -> readChunk(target, offset, 100),
              new OffsetRange(0, 100),
              /* maxKeysPerPass= */ 20);

      assertThat(comparison.findDeletedRecord().orElse(-1)).isEqualTo(deletedOffset);
    }
  }

  private record Entry(byte key, boolean hasValue) {}

  private static FetchResponseData.PartitionData fetchRecords(
      NavigableMap<Long, Entry> log, long offset, long endOffset) {
    var response = new SourceLog();
    log.tailMap(offset, true).entrySet().stream()
        .limit(3)
        .forEach(
            entry ->
                response.addRecord(
                    entry.getKey(),
                    new SimpleRecord(
                        1,
                        new byte[] {entry.getValue().key},
                        entry.getValue().hasValue ? new byte[1] : null)));
    return response.createResponse().setLastStableOffset(endOffset).setHighWatermark(endOffset);
  }

  private static KeyComparison.Chunk readChunk(
      NavigableMap<Long, Entry> log, long offset, long endOffset) {
    var result = BatchConverter.convertBatches(fetchRecords(log, offset, endOffset), offset);
    return new KeyComparison.Chunk(
        result.batches(), result.endOffset(), !result.gaps().isEmpty(), 0, endOffset);
  }

  private static final class Model {
    private final int seed;
    private final Random random;
    private final double tombstoneShare;
    private final NavigableMap<Long, Entry> history = new TreeMap<>();
    private final NavigableMap<Long, Entry> source = new TreeMap<>();
    private final NavigableMap<Long, Entry> target = new TreeMap<>();
    private long cleanEndOffset;
    private long targetEndOffset;

    Model(int seed) {
      this.seed = seed;
      random = new Random(seed * 1_000_003L);
      tombstoneShare = random.nextInt(4) * 0.1;
    }

    /** Some runs are killed. The others end as {@code mirror --once} does, and are checked. */
    void runMirror() throws IOException, InterruptedException {
      appendRecords(1 + random.nextInt(20));
      long endOffset = history.size();
      MirroredPartition partition =
          SourceLog.createPartition(
              Map.of("cleanup.policy", "compact", "delete.retention.ms", "0"));
      var cursor = new PartitionCursor(partition, SourceTopic.Leader.NONE, getLogEnd());
      while (!partition.coversOffset(endOffset)) {
        if (random.nextInt(20) == 0) {
          return;
        }
        long nanos = System.nanoTime();
        for (BatchImport batchImport :
            cursor.createImports(fetchSource(cursor.createFetch(1).fetchOffset))) {
          applyImport(batchImport);
          cursor.confirmImport(batchImport, targetEndOffset);
        }
        cursor.reportProgress(nanos);
        if (cursor.isComparisonNeeded()) {
          cursor.compareKeys(
              this::fetchSource, offset -> readChunk(target, offset, targetEndOffset));
        }
      }
      checkCopy(endOffset);
    }

    /** Each key has a state that it had at the start of the run, or later. */
    private void checkCopy(long endOffset) {
      Map<Byte, Long> copiedOffsets = findLatestOffsets(target);
      findLatestOffsets(history.headMap(endOffset, false))
          .forEach(
              (key, offset) -> {
                Long copiedOffset = copiedOffsets.get(key);
                boolean isAbsent = copiedOffset == null || !target.get(copiedOffset).hasValue;
                assertThat(
                        isAbsent
                            ? history.tailMap(offset, true).containsValue(new Entry(key, false))
                            : copiedOffset >= offset)
                    .as("seed=%d key=%d offset=%d copiedOffset=%s", seed, key, offset, copiedOffset)
                    .isTrue();
              });
    }

    List<Byte> listDeletedKeysOfTarget() {
      return findLatestOffsets(target).entrySet().stream()
          .filter(entry -> target.get(entry.getValue()).hasValue)
          .filter(
              entry ->
                  history.tailMap(entry.getValue(), false).entrySet().stream()
                      .anyMatch(
                          later ->
                              later.getValue().equals(new Entry(entry.getKey(), false))
                                  && !source.containsKey(later.getKey())))
          .map(Map.Entry::getKey)
          .toList();
    }

    private FetchResponseData.PartitionData fetchSource(long offset) {
      appendRecords(random.nextInt(3));
      if (random.nextInt(3) == 0) {
        cleanSource();
      }
      return fetchRecords(source, offset, history.size());
    }

    private void appendRecords(int count) {
      for (int index = 0; index < count; index++) {
        var entry =
            new Entry((byte) random.nextInt(KEY_COUNT), random.nextDouble() >= tombstoneShare);
        source.put((long) history.size(), entry);
        history.put((long) history.size(), entry);
      }
    }

    /** The last record is in the open segment. */
    private void cleanSource() {
      long endOffset = random.nextLong(cleanEndOffset, history.size());
      NavigableMap<Long, Entry> cleaned = source.headMap(endOffset, false);
      cleaned.keySet().retainAll(new HashSet<>(findLatestOffsets(cleaned).values()));
      source.headMap(cleanEndOffset).values().removeIf(entry -> !entry.hasValue);
      cleanEndOffset = endOffset;
    }

    private void applyImport(BatchImport batchImport) {
      assertThat(batchImport.expectedEndOffset()).isEqualTo(targetEndOffset);
      assertThat(batchImport.findOffsetError()).isNull();
      for (Record record : SourceLog.listRecords(batchImport.batches())) {
        target.put(record.offset(), new Entry(record.key().get(), record.hasValue()));
      }
      targetEndOffset = batchImport.endOffset();
    }

    private TargetLogs.LogEnd getLogEnd() {
      RecordStream.Summary[] tail = {null};
      if (!target.isEmpty()) {
        RecordStream.summarizeRecords(
            readChunk(target, target.lastKey(), targetEndOffset).batches(),
            record -> tail[0] = record);
      }
      return new TargetLogs.LogEnd(0, targetEndOffset, tail[0]);
    }

    private static Map<Byte, Long> findLatestOffsets(Map<Long, Entry> log) {
      Map<Byte, Long> offsets = new HashMap<>();
      log.forEach((offset, entry) -> offsets.put(entry.key, offset));
      return offsets;
    }
  }
}
