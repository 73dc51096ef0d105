package io.flotilla.simulator.checker;

import io.flotilla.common.log.RecordBatches;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The records that one producer has sent to a compacted partition, and the check of reads against
 * them.
 */
public final class KeyedLog {
  /** A record. The value of a tombstone is null. */
  public record KeyedRecord(long offset, byte key, @Nullable Byte value) {}

  private static final int RECORD_COUNT_POSITION = 57;

  private final List<KeyedRecord> records = new ArrayList<>();

  public long getEndOffset() {
    return records.size();
  }

  /** Adds a record with {@code key}, which the next batch must have. */
  public KeyedRecord addRecord(int key, @Nullable Integer value) {
    records.add(
        new KeyedRecord(records.size(), (byte) key, value == null ? null : value.byteValue()));
    return records.getLast();
  }

  /** Returns a batch of up to 4 random records, which must get into the log exactly once. */
  public ProducedBatch createBatch(int partitionId, int keyCount, RandomGenerator random) {
    List<KeyedRecord> added = new ArrayList<>();
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      // Low keys change often, and high ones keep old records alive.
      added.add(
          addRecord(
              random.nextInt(random.nextInt(keyCount) + 1),
              random.nextInt(5) == 0 ? null : random.nextInt(256)));
    }
    return encodeBatch(partitionId, added);
  }

  /** The sequence of a record is its offset. All lengths are varints of one byte. */
  public static ProducedBatch encodeBatch(int partitionId, List<KeyedRecord> added) {
    var encoded = new ByteArrayOutputStream();
    for (int index = 0; index < added.size(); index++) {
      KeyedRecord record = added.get(index);
      Byte value = record.value();
      byte[] tail = value == null ? new byte[] {1, 0} : new byte[] {2, value, 0};
      encoded.writeBytes(
          new byte[] {(byte) (2 * (5 + tail.length)), 0, 0, (byte) (2 * index), 2, record.key()});
      encoded.writeBytes(tail);
    }
    return ProducedBatch.create(
        partitionId,
        /* producerId= */ 1,
        (int) added.getFirst().offset(),
        added.size(),
        0,
        encoded.toByteArray());
  }

  /** Returns the records from {@code minOffset} on, each of which must be the one that was sent. */
  public List<KeyedRecord> parseRecords(byte[] batches, long minOffset) {
    List<KeyedRecord> parsed = new ArrayList<>();
    for (int position = 0;
        position < batches.length;
        position += RecordBatches.getSizeBytes(batches, position)) {
      checkPromise(
          RecordBatches.isIntact(batches, position, batches.length),
          "Cleaned batch is damaged",
          position);
      ByteBuffer bytes = ByteBuffer.wrap(batches).position(position + RECORD_COUNT_POSITION);
      for (int count = bytes.getInt(); count > 0; count--) {
        byte[] fields = new byte[bytes.get() / 2];
        bytes.get(fields);
        var record =
            new KeyedRecord(
                RecordBatches.getBaseOffset(batches, position) + fields[2] / 2,
                fields[4],
                fields[5] == 1 ? null : fields[6]);
        checkPromise(
            record.offset() < records.size() && record.equals(records.get((int) record.offset())),
            "Cleaned record differs",
            record);
        if (record.offset() >= minOffset) {
          parsed.add(record);
        }
      }
    }
    return parsed;
  }

  /**
   * Checks the records of a consumer that has read from offset 0 until it has reached the end,
   * {@code endOffset}. Only one that was {@code timely} must have every tombstone of a value that
   * it has read.
   */
  public void checkScan(List<KeyedRecord> scanned, long endOffset, boolean timely) {
    Map<Byte, KeyedRecord> actual = findLatestRecords(scanned);
    findLatestRecords(records.subList(0, (int) endOffset))
        .forEach(
            (key, expected) -> {
              KeyedRecord read = actual.get(key);
              if (expected.value() != null) {
                checkPromise(
                    expected.equals(read),
                    "Latest value of a key is lost",
                    expected + " read=" + read);
              } else if (timely) {
                checkPromise(
                    read == null || read.value() == null,
                    "Deleted key has returned",
                    expected + " read=" + read);
              }
            });
  }

  /** Returns whether {@code scanned} has no superseded record, and a tombstone only at its end. */
  public static boolean isClean(List<KeyedRecord> scanned) {
    return findLatestRecords(scanned).size() == scanned.size()
        && scanned.stream()
            .allMatch(record -> record.value() != null || record.equals(scanned.getLast()));
  }

  private static Map<Byte, KeyedRecord> findLatestRecords(List<KeyedRecord> list) {
    Map<Byte, KeyedRecord> latest = new TreeMap<>();
    list.forEach(record -> latest.put(record.key(), record));
    return latest;
  }

  private static void checkPromise(boolean held, String violation, Object details) {
    if (!held) {
      throw new PromiseViolation(violation, details.toString());
    }
  }
}
