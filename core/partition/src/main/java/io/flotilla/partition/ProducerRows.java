package io.flotilla.partition;

import static io.flotilla.partition.ProducerTable.COUNT_BITS;
import static io.flotilla.partition.ProducerTable.FIRST_BATCH_WORD;
import static io.flotilla.partition.ProducerTable.ROW_WORDS;

import io.flotilla.common.codec.MalformedDataException;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.schema.Since;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Immutable rows of a {@link ProducerTable}, as manifests and moves carry them.
 *
 * <p>Every value is a zigzag varint. A row has its first three words, each as the difference from
 * the previous row. Then each batch has its record count and the difference of its base offset from
 * that of the previous batch. A count of 0 ends a row with fewer than five batches.
 *
 * @param highestExpiredId the highest ID whose row has expired while {@code expired} was null
 * @param expired null until an expiry of format version 4, and in a subset of a table's rows
 */
public record ProducerRows(
    int rowCount,
    byte[] packedRows,
    long highestExpiredId,
    @Since(4) @Nullable ExpiredProducers expired) {
  static final ProducerRows EMPTY =
      new ProducerRows(0, new byte[0], RecordBatches.NO_PRODUCER_ID, null);

  private static final int MAX_ROW_BYTES = 10 * ROW_WORDS;

  /** Packs the first {@code rowCount} rows of {@code words}. */
  static ProducerRows packRows(long[] words, int rowCount, long highestExpiredId) {
    byte[] packedRows = new byte[rowCount * MAX_ROW_BYTES];
    ByteBuffer target = ByteBuffer.wrap(packedRows);
    long previousOffset = 0;
    for (int start = 0; start < rowCount * ROW_WORDS; start += ROW_WORDS) {
      for (int i = start; i < start + FIRST_BATCH_WORD; i++) {
        writeVarint(words[i] - (start == 0 ? 0 : words[i - ROW_WORDS]), target);
      }
      for (int i = start + FIRST_BATCH_WORD; i < start + ROW_WORDS; i++) {
        writeVarint(words[i] & RecordBatches.MAX_RECORD_COUNT, target);
        if (words[i] == 0) {
          break;
        }
        writeVarint((words[i] >>> COUNT_BITS) - previousOffset, target);
        previousOffset = words[i] >>> COUNT_BITS;
      }
    }
    return new ProducerRows(
        rowCount, Arrays.copyOf(packedRows, target.position()), highestExpiredId, null);
  }

  ProducerRows withExpired(@Nullable ExpiredProducers expiredProducers) {
    return new ProducerRows(rowCount, packedRows, highestExpiredId, expiredProducers);
  }

  long[] unpackRows() {
    if (rowCount < 0 || rowCount > packedRows.length) {
      throw new MalformedDataException(
          "Invalid producer rows: rowCount=%d sizeBytes=%d".formatted(rowCount, packedRows.length));
    }
    ByteBuffer source = ByteBuffer.wrap(packedRows);
    long[] words = new long[rowCount * ROW_WORDS];
    long offset = 0;
    for (int start = 0; start < words.length; start += ROW_WORDS) {
      for (int i = start; i < start + FIRST_BATCH_WORD; i++) {
        words[i] = readVarint(source) + (start == 0 ? 0 : words[i - ROW_WORDS]);
      }
      for (int i = start + FIRST_BATCH_WORD; i < start + ROW_WORDS; i++) {
        long recordCount = readVarint(source);
        if (recordCount == 0) {
          break;
        }
        offset += readVarint(source);
        words[i] = (offset << COUNT_BITS) | recordCount;
      }
    }
    return words;
  }

  private static void writeVarint(long value, ByteBuffer target) {
    long bits = (value << 1) ^ (value >> 63);
    for (; (bits & ~0x7fL) != 0; bits >>>= 7) {
      target.put((byte) (bits | 0x80));
    }
    target.put((byte) bits);
  }

  private static long readVarint(ByteBuffer source) {
    long bits = 0;
    for (int shift = 0; source.hasRemaining(); shift += 7) {
      byte next = source.get();
      bits |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new MalformedDataException("Truncated producer rows: sizeBytes=" + source.limit());
  }
}
