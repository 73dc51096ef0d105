package io.flotilla.storage.segment;

import static io.flotilla.storage.segment.BlockIndex.CHECKSUM;
import static io.flotilla.storage.segment.BlockIndex.END_OFFSET;
import static io.flotilla.storage.segment.BlockIndex.END_POSITION;
import static io.flotilla.storage.segment.BlockIndex.FIELD_COUNT;
import static io.flotilla.storage.segment.BlockIndex.MAX_TIMESTAMP;

import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.schema.Tag;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a partition's open segment: a function of the appended batches alone. The
 * bytes are in a {@link SegmentStore}. Owned by the node thread.
 */
public final class ActiveSegment {
  /** An immutable capture. {@code blocks} has the layout of a {@link BlockIndex}. */
  @Tag(0x04c7d471)
  public record State(SegmentId id, long[] blocks) implements SegmentExtent {
    @Override
    public long endOffset() {
      return getLastField(END_OFFSET, id.baseOffset());
    }

    @Override
    public long sizeBytes() {
      return getLastField(END_POSITION, 0);
    }

    @Override
    public long maxTimestamp() {
      return getLastField(MAX_TIMESTAMP, Long.MIN_VALUE);
    }

    @Override
    public BlockIndex findIndex() {
      return new BlockIndex(0, blocks);
    }

    private long getLastField(int field, long emptyValue) {
      return blocks.length == 0 ? emptyValue : blocks[blocks.length - FIELD_COUNT + field];
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof State state
          && id.equals(state.id)
          && Arrays.equals(blocks, state.blocks);
    }

    @Override
    public int hashCode() {
      return 31 * id.hashCode() + Arrays.hashCode(blocks);
    }

    @Override
    public String toString() {
      return "State[id=%s, endOffset=%d, sizeBytes=%d]".formatted(id, endOffset(), sizeBytes());
    }
  }

  private final SegmentId id;

  /** The full blocks. The last, partial block is in the fields below. */
  private long[] blocks;

  private int fullBlockCount;
  private long blockPosition;
  private long blockChecksum;
  private long endOffset;
  private long sizeBytes;
  private long maxTimestamp;
  private boolean closed;

  /** The start of a recent batch, or of the segment. Not part of the replicated state. */
  private long lastBatchOffset;

  private long lastBatchPosition;

  /** The latest capture, until the next append. */
  private @Nullable State state;

  /** Saves a hash lookup per append. */
  private @Nullable StoredSegment stored;

  public ActiveSegment(SegmentId id) {
    this(new State(id, new long[0]));
  }

  /** Resumes from {@code state}. The store must hold its bytes before the next append or close. */
  public ActiveSegment(State state) {
    this.state = state;
    id = state.id();
    lastBatchOffset = id.baseOffset();
    blocks = state.blocks().clone();
    endOffset = state.endOffset();
    sizeBytes = state.sizeBytes();
    maxTimestamp = state.maxTimestamp();
    fullBlockCount = blocks.length / FIELD_COUNT;
    blockPosition = sizeBytes;
    if (fullBlockCount > 0) {
      long lastBlockPosition = getBlockPosition(fullBlockCount - 1);
      if (!BlockIndex.isBlockFull(lastBlockPosition, sizeBytes)) {
        fullBlockCount--;
        blockPosition = lastBlockPosition;
        blockChecksum = blocks[fullBlockCount * FIELD_COUNT + CHECKSUM];
      }
    }
  }

  public SegmentId getId() {
    return id;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the offset of the next record. */
  public long getEndOffset() {
    return endOffset;
  }

  /** Returns the highest batch timestamp, or {@link Long#MIN_VALUE} without batches. */
  public long getMaxTimestamp() {
    return maxTimestamp;
  }

  /**
   * Copies the batch at {@code position} to {@code store}. Its CRC is correct, its leader epoch is
   * set, and its base offset is {@link #getEndOffset}, or higher in a sparse segment.
   */
  public void append(byte[] bytes, int position, SegmentStore store) {
    long baseOffset = RecordBatches.getBaseOffset(bytes, position);
    if (!id.canContinueAt(endOffset, baseOffset) || closed) {
      throw new InvariantViolationError(
          "Invalid append: segmentId=%s baseOffset=%d expectedOffset=%d closed=%b"
              .formatted(id, baseOffset, endOffset, closed));
    }
    int batchBytes = RecordBatches.getSizeBytes(bytes, position);
    if (stored == null || stored.deleted) {
      stored = store.getOrCreate(id);
    }
    store.writeStored(stored, sizeBytes, bytes, position, batchBytes);
    indexBatch(bytes, position, batchBytes);
  }

  /** Adds a batch that the store has at {@link #getSizeBytes} to the index. */
  void indexBatch(byte[] bytes, int position, int batchBytes) {
    state = null;
    lastBatchOffset = endOffset;
    lastBatchPosition = sizeBytes;
    sizeBytes += batchBytes;
    endOffset = RecordBatches.getEndOffset(bytes, position);
    maxTimestamp = Math.max(maxTimestamp, RecordBatches.getMaxTimestamp(bytes, position));
    blockChecksum = BlockIndex.foldBatch(blockChecksum, bytes, position);
    if (BlockIndex.isBlockFull(blockPosition, sizeBytes)) {
      completeBlock();
    }
  }

  /** Appends the footer. Nothing can be appended afterwards. */
  public SegmentInfo close(SegmentStore store) {
    closed = true;
    byte[] footer = capture().findIndex().encodeFooter();
    store.write(id, sizeBytes, footer, 0, footer.length);
    int footerCrc = BlockIndex.computeCrc(footer, 0, footer.length);
    return new SegmentInfo(
        id, endOffset, sizeBytes + footer.length, maxTimestamp, footer.length, footerCrc);
  }

  /** Copies 32 bytes per block, or nothing if no batch was appended since the last capture. */
  public State capture() {
    if (state == null) {
      boolean partialBlock = sizeBytes > blockPosition;
      long[] copy = Arrays.copyOf(blocks, (fullBlockCount + (partialBlock ? 1 : 0)) * FIELD_COUNT);
      if (partialBlock) {
        writeLastBlock(copy);
      }
      state = new State(id, copy);
    }
    return state;
  }

  /** Returns a batch boundary in the block of {@code offset}, at or before its batch. */
  long findScanPosition(long offset) {
    long position =
        getBlockPosition(BlockIndex.findFirstAbove(blocks, fullBlockCount, END_OFFSET, offset));
    return offset >= lastBatchOffset ? Math.max(position, lastBatchPosition) : position;
  }

  private long getBlockPosition(int block) {
    return block == 0 ? 0 : blocks[(block - 1) * FIELD_COUNT + END_POSITION];
  }

  private void completeBlock() {
    if (blocks.length == fullBlockCount * FIELD_COUNT) {
      blocks = Arrays.copyOf(blocks, Math.max(4, 2 * fullBlockCount) * FIELD_COUNT);
    }
    writeLastBlock(blocks);
    fullBlockCount++;
    blockPosition = sizeBytes;
    blockChecksum = 0;
  }

  private void writeLastBlock(long[] target) {
    int start = fullBlockCount * FIELD_COUNT;
    target[start + END_OFFSET] = endOffset;
    target[start + END_POSITION] = sizeBytes;
    target[start + MAX_TIMESTAMP] = maxTimestamp;
    target[start + CHECKSUM] = blockChecksum;
  }
}
