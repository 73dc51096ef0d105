package io.flotilla.node.cleaner;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RecordCompressor;
import io.flotilla.node.cleaner.RecordReader.StoredRecord;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decides which records one pass keeps. It first maps the keys of the uncleaned range, and then
 * filters the whole log in offset order. Used by one thread at a time.
 */
final class RecordFilter {
  /** The kept records of a read, and whether it had any other. */
  record Result(byte[] batches, boolean removed) {}

  private final RecordCompressor compressor;
  private final KeyMap keys;
  private final CleaningPlan plan;

  /** The end of the mapped range. The records from there on stay. */
  private long cleanEndOffset;

  private long tombstoneEndOffset;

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

  /** Lowers the clean end to the first record whose key does not fit into the map. */
  void mapKeys(byte[] batches) throws IOException {
    for (byte[] batch : splitBatches(batches)) {
      try (var reader = new RecordReader(batch, compressor)) {
        for (StoredRecord record = reader.readRecord();
            record != null && record.offset() < cleanEndOffset;
            record = reader.readRecord()) {
          if (record.key() != null
              && record.offset() >= plan.dirtyOffsets().startOffset()
              && !keys.tryPutOffset(record.key(), record.offset())) {
            cleanEndOffset = record.offset();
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
    for (byte[] batch : splitBatches(batches)) {
      var rewriter = new BatchRewriter(batch, compressor);
      boolean changed = false;
      try (var reader = new RecordReader(batch, compressor)) {
        for (StoredRecord record = reader.readRecord();
            record != null;
            record = reader.readRecord()) {
          if (record.offset() >= startOffset && keepRecord(record, lastOffset)) {
            rewriter.addRecord(record);
          } else {
            changed = true;
          }
        }
      }
      output.writeBytes(changed ? rewriter.finishBatches() : batch);
      removed |= changed;
    }
    return new Result(output.toByteArray(), removed);
  }

  /** A record without a key precedes the topic's cleanup policy, and nothing supersedes it. */
  private boolean keepRecord(StoredRecord record, long lastOffset) {
    if (record.offset() >= cleanEndOffset || record.key() == null) {
      return true;
    }
    if (keys.findOffset(record.key()) > record.offset()) {
      return false;
    }
    if (!record.tombstone()) {
      return true;
    }
    if (record.offset() < plan.expiredTombstoneOffset()) {
      return record.offset() == lastOffset;
    }
    tombstoneEndOffset = Math.max(tombstoneEndOffset, record.offset() + 1);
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
