package io.flotilla.node.cleaner;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RecordCompressor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which records one pass keeps. It first maps the keys of the uncleaned range, and then
 * filters the whole log in offset order. Used by one thread at a time.
 */
final class RecordFilter {
  /** The kept records of a read, in at most twice its size, and whether it had any other. */
  record Result(byte[] batches, boolean removed, byte[] firstInputBatch) {}

  private final RecordCompressor compressor;
  private final KeyMap keys;
  private final MessageDigest digest = KeyMap.createDigest();
  private final CleaningPlan plan;

  /** The end of the mapped range. The records from there on stay. */
  private long cleanEndOffset;

  private long tombstoneEndOffset;
  private @Nullable Long uncleanedBatchOffset;

  RecordFilter(CleaningPlan plan, RecordCompressor compressor, long maxMapBytes) {
    this.plan = plan;
    this.compressor = compressor;
    keys = new KeyMap(maxMapBytes);
    cleanEndOffset = plan.dirtyOffsets().endOffset();
  }

  long getCleanEndOffset() {
    return cleanEndOffset;
  }

  /** Returns the offset after the last tombstone that waits for its removal, or 0. */
  long getTombstoneEndOffset() {
    return tombstoneEndOffset;
  }

  /**
   * Returns the base offset of a batch that has stayed whole although it has records to remove, or
   * null. The pass must then not finish. No later pass would map the keys that supersede those
   * records, and they would return when their tombstones expire.
   */
  @Nullable Long findUncleanedBatchOffset() {
    return uncleanedBatchOffset;
  }

  /** Lowers the clean end to the first record whose key does not fit into the map. */
  void mapKeys(byte[] batches) throws IOException {
    for (byte[] batch : splitBatches(batches)) {
      try (var reader = new RecordReader(batch, compressor)) {
        for (RecordReader.Header header = reader.readHeader();
            header != null && header.offset() < cleanEndOffset;
            header = reader.readHeader()) {
          byte[] keyDigest = reader.readKey(digest).digest();
          if (keyDigest != null
              && header.offset() >= plan.dirtyOffsets().startOffset()
              && !keys.tryPutOffset(keyDigest, header.offset())) {
            cleanEndOffset = header.offset();
          }
        }
      }
    }
  }

  /**
   * @param lastOffset that record stays even as an expired tombstone, so the last output is not
   *     empty
   */
  Result filterBatches(byte[] batches, long startOffset, long lastOffset) throws IOException {
    var output = new ByteArrayOutputStream();
    boolean removed = false;
    List<byte[]> inputBatches = splitBatches(batches);
    for (byte[] batch : inputBatches) {
      BitSet keptIndexes = selectRecords(batch, startOffset, lastOffset);
      boolean changed = keptIndexes.cardinality() < RecordBatches.getRecordCount(batch, 0);
      byte[] kept = changed ? BatchRewriter.rewriteBatch(batch, compressor, keptIndexes) : batch;
      if (kept == null) {
        uncleanedBatchOffset = RecordBatches.getBaseOffset(batch, 0);
        output.writeBytes(batch);
      } else {
        output.writeBytes(kept);
        removed |= changed;
      }
    }
    return new Result(
        output.toByteArray(),
        removed,
        inputBatches.isEmpty() ? new byte[0] : inputBatches.getFirst());
  }

  private BitSet selectRecords(byte[] batch, long startOffset, long lastOffset) throws IOException {
    var keptIndexes = new BitSet();
    try (var reader = new RecordReader(batch, compressor)) {
      int index = 0;
      for (RecordReader.Header header = reader.readHeader();
          header != null;
          header = reader.readHeader()) {
        keptIndexes.set(
            index++,
            header.offset() >= startOffset
                && keepRecord(header.offset(), reader.readKey(digest), lastOffset));
      }
    }
    return keptIndexes;
  }

  /** A record without a key precedes the topic's cleanup policy, and nothing supersedes it. */
  private boolean keepRecord(long offset, RecordReader.Key key, long lastOffset) {
    if (offset >= cleanEndOffset || key.digest() == null) {
      return true;
    }
    if (keys.findOffset(key.digest()) > offset) {
      return false;
    }
    if (!key.tombstone()) {
      return true;
    }
    if (offset < plan.expiredTombstoneOffset()) {
      return offset == lastOffset;
    }
    tombstoneEndOffset = Math.max(tombstoneEndOffset, offset + 1);
    return true;
  }

  /** Omits the empty batch that stands for a gap. */
  private static List<byte[]> splitBatches(byte[] bytes) {
    List<byte[]> batches = new ArrayList<>();
    for (int position = 0;
        position < bytes.length;
        position += RecordBatches.getSizeBytes(bytes, position)) {
      if (RecordBatches.getRecordCount(bytes, position) > 0) {
        batches.add(
            Arrays.copyOfRange(
                bytes, position, position + RecordBatches.getSizeBytes(bytes, position)));
      }
    }
    return batches;
  }
}
