package io.flotilla.mirror;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flotilla.common.log.OffsetRange;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shows whether a copy has missed a tombstone. Kafka does not report which ones its cleaner has
 * removed, so this reads both logs, and looks for a key that has a value in the target and no
 * record at all in the source.
 */
final class KeyComparison {
  /** The keys of a pass take up to a quarter of the heap, so only one comparison runs at a time. */
  private static final Semaphore MEMORY = new Semaphore(1, /* fair= */ true);

  private static final long MAX_KEYS_PER_PASS = Runtime.getRuntime().maxMemory() / 256;

  /**
   * The records from an offset on.
   *
   * @param hasGap whether the cleaner can have removed some below {@code nextOffset}
   * @param startOffset that of the log
   * @param endOffset the offset below which the log can be read and cleaned
   */
  record Chunk(
      List<byte[]> batches, long nextOffset, boolean hasGap, long startOffset, long endOffset) {}

  /** At {@code nanos}, the source's cleaner had seen no record from {@code offset} on. */
  record SourceEnd(long offset, long nanos) {}

  interface LogReader {
    Chunk readChunk(long offset) throws IOException, InterruptedException;
  }

  /** The keys of one pass: those whose mixed hashes end with {@code bits}. */
  private record HashRange(int bitCount, long bits) {
    boolean containsHash(long keyHash) {
      return (HashCommon.murmurHash3(keyHash) & ((1L << bitCount) - 1)) == bits;
    }

    List<HashRange> divideRange() {
      return List.of(
          new HashRange(bitCount + 1, bits), new HashRange(bitCount + 1, bits | 1L << bitCount));
    }
  }

  private final LogReader source;
  private final LogReader target;
  private final OffsetRange copiedOffsets;
  private final long maxKeysPerPass;

  /** The uncopied tombstones, and the uncopied records that stand for keys of the target. */
  private final LongArrayList neededOffsets = new LongArrayList();

  private long sourceStartOffset;
  private @Nullable SourceEnd comparedEnd;

  /** {@code copiedOffsets} are those from the source's start to the target's end. */
  KeyComparison(LogReader source, LogReader target, OffsetRange copiedOffsets) {
    this(source, target, copiedOffsets, MAX_KEYS_PER_PASS);
  }

  KeyComparison(
      LogReader source, LogReader target, OffsetRange copiedOffsets, long maxKeysPerPass) {
    this.source = source;
    this.target = target;
    this.copiedOffsets = copiedOffsets;
    this.maxKeysPerPass = maxKeysPerPass;
    sourceStartOffset = copiedOffsets.startOffset();
  }

  /** Returns the offset of a record of the target whose key the source has deleted. */
  OptionalLong findDeletedRecord() throws IOException, InterruptedException {
    MEMORY.acquire();
    try {
      Deque<HashRange> pendingRanges = new ArrayDeque<>(List.of(new HashRange(0, 0)));
      while (!pendingRanges.isEmpty()) {
        HashRange range = pendingRanges.pop();
        Long2LongMap offsetsByKey = readTargetKeys(range);
        if (offsetsByKey == null) {
          pendingRanges.addAll(range.divideRange());
          continue;
        }
        markSourceKeys(offsetsByKey);
        for (long offset : offsetsByKey.values()) {
          if (offset < 0) {
            neededOffsets.add(~offset);
          } else if (offset >= sourceStartOffset && hasTargetRecord(offset)) {
            return OptionalLong.of(offset);
          }
        }
      }
      neededOffsets.sort(null);
      return OptionalLong.empty();
    } finally {
      MEMORY.release();
    }
  }

  /** Returns whether {@code gap} lacks a record on which the result of the comparison depends. */
  boolean needsRecordIn(OffsetRange gap) {
    int index =
        Arrays.binarySearch(neededOffsets.elements(), 0, neededOffsets.size(), gap.startOffset());
    return index >= 0
        || (-index - 1 < neededOffsets.size()
            && neededOffsets.getLong(-index - 1) < gap.endOffset());
  }

  /** The comparison has seen all tombstones below this end. */
  SourceEnd getComparedEnd() {
    return requireNonNull(comparedEnd);
  }

  /** Returns the offsets of the latest values, or null if {@code range} has too many keys. */
  private @Nullable Long2LongMap readTargetKeys(HashRange range)
      throws IOException, InterruptedException {
    Long2LongMap offsetsByKey = new Long2LongOpenHashMap();
    for (long offset = sourceStartOffset; offset < copiedOffsets.endOffset(); ) {
      Chunk chunk = target.readChunk(offset);
      RecordStream.summarizeRecords(
          chunk.batches(),
          record -> {
            if (record.hasKey()
                && record.offset() < copiedOffsets.endOffset()
                && range.containsHash(record.keyHash())) {
              if (record.hasValue()) {
                offsetsByKey.put(record.keyHash(), record.offset());
              } else {
                offsetsByKey.remove(record.keyHash());
              }
            }
          });
      if (offsetsByKey.size() > maxKeysPerPass) {
        return null;
      }
      offset = chunk.nextOffset();
    }
    return offsetsByKey;
  }

  /**
   * Removes the keys that the source has among the copied records, and gives those that it has only
   * later the complement of their last offset there.
   *
   * <p>The cleaner removes a value before its tombstone. So a value shows that no tombstone of its
   * key has been missed only if it is read after the tombstones.
   */
  private void markSourceKeys(Long2LongMap offsetsByKey) throws IOException, InterruptedException {
    Consumer<RecordStream.Summary> markKey =
        record -> {
          if (record.offset() < copiedOffsets.endOffset()) {
            offsetsByKey.remove(record.keyHash());
          } else {
            offsetsByKey.replace(record.keyHash(), ~record.offset());
          }
        };
    SourceEnd end =
        readSource(
            copiedOffsets.endOffset(),
            Long.MAX_VALUE,
            markKey.andThen(
                record -> {
                  if (comparedEnd == null && !record.hasValue()) {
                    neededOffsets.add(record.offset());
                  }
                }));
    comparedEnd = requireNonNullElse(comparedEnd, end);
    var _ = readSource(sourceStartOffset, copiedOffsets.endOffset(), markKey);
    var _ = readSource(end.offset(), Long.MAX_VALUE, markKey);
  }

  /** A record that the cleaner removes meanwhile has a successor, so a gap extends the read. */
  private SourceEnd readSource(
      long startOffset, long maxEndOffset, Consumer<RecordStream.Summary> keyListener)
      throws IOException, InterruptedException {
    SourceEnd end = null;
    long offset = startOffset;
    do {
      long requestNanos = System.nanoTime();
      Chunk chunk = source.readChunk(offset);
      if (end == null || chunk.hasGap()) {
        end = new SourceEnd(chunk.endOffset(), requestNanos);
      }
      RecordStream.summarizeRecords(
          chunk.batches(),
          record -> {
            if (record.hasKey() && record.offset() >= startOffset) {
              keyListener.accept(record);
            }
          });
      sourceStartOffset = Math.max(sourceStartOffset, chunk.startOffset());
      offset = chunk.nextOffset();
    } while (offset < Math.min(end.offset(), maxEndOffset));
    return end;
  }

  /** The target's cleaner can have removed a value and its tombstone during the pass. */
  private boolean hasTargetRecord(long offset) throws IOException, InterruptedException {
    var offsets = new LongArrayList();
    RecordStream.summarizeRecords(
        target.readChunk(offset).batches(), record -> offsets.add(record.offset()));
    return offsets.contains(offset);
  }
}
