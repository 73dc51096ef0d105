package io.flotilla.storage.segment;

import io.flotilla.common.log.RecordBatches;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The immutable sparse index of consecutive blocks of a segment. A block is a run of whole batches
 * and the unit of verification.
 *
 * <p>Each block has four longs: end offset, end position, highest timestamp since the start of the
 * segment, and checksum. The footer of a closed segment is these longs in big-endian order, then
 * the block count (4 bytes) and a magic number (4 bytes).
 */
public final class BlockIndex {
  static final int END_OFFSET = 0;
  static final int END_POSITION = 1;
  static final int MAX_TIMESTAMP = 2;
  static final int CHECKSUM = 3;
  static final int FIELD_COUNT = 4;

  private static final int MIN_BLOCK_BYTES = 1 << 10;
  private static final int MAX_BLOCK_BYTES = 64 << 10;
  private static final int FOOTER_MAGIC = 0x464c4958;
  private static final int TRAILER_BYTES = 8;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final long startPosition;
  private final long[] fields;

  BlockIndex(long startPosition, long[] fields) {

    this.startPosition = startPosition;
    this.fields = fields;
  }

  /** Decodes the footer of {@code info} at {@code position}, or returns null if it is corrupt. */
  public static @Nullable BlockIndex decodeFooter(SegmentInfo info, byte[] bytes, int position) {
    if (info.footerBytes() % (FIELD_COUNT * Long.BYTES) != TRAILER_BYTES
        || computeCrc(bytes, position, info.footerBytes()) != info.footerCrc()) {
      return null;
    }
    long[] fields = new long[(info.footerBytes() - TRAILER_BYTES) / Long.BYTES];
    ByteBuffer.wrap(bytes).position(position).asLongBuffer().get(fields);
    BlockIndex index = new BlockIndex(0, fields);
    return index.describesSegment(info) ? index : null;
  }

  /** Returns whether the blocks are in order and end where the batches of {@code info} do. */
  private boolean describesSegment(SegmentInfo info) {
    for (int block = 0; block < getBlockCount(); block++) {
      if (getBlockPosition(block + 1) <= getBlockPosition(block)) {
        return false;
      }
    }
    ActiveSegment.State blocks = new ActiveSegment.State(info.id(), fields);
    return blocks.sizeBytes() == info.getFooterPosition()
        && blocks.endOffset() == info.endOffset()
        && blocks.maxTimestamp() == info.maxTimestamp();
  }

  /** Returns whether {@code bytes} are the last 4 of a footer. */
  static boolean isFooterEnd(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getInt() == FOOTER_MAGIC;
  }

  static int computeCrc(byte[] bytes, int position, int lengthBytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, position, lengthBytes);
    return (int) crc.getValue();
  }

  /**
   * Returns whether a block takes no further batch. Blocks double in size from the start of a
   * segment, so that small segments have a fine index too. This rule is part of the format.
   */
  static boolean isBlockFull(long startPosition, long endPosition) {
    return endPosition - startPosition
        >= Math.clamp(startPosition, MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
  }

  /**
   * Adds a batch to the checksum of a block: its CRC, and the fields that the CRC does not cover.
   * Each step is a bijection, so a change to a single field always changes the result.
   */
  static long foldBatch(long checksum, byte[] bytes, int position) {
    long epochAndCrc =
        (long) RecordBatches.getLeaderEpoch(bytes, position) << 32
            | Integer.toUnsignedLong(RecordBatches.getCrc(bytes, position));
    long folded = mixBits(checksum ^ RecordBatches.getBaseOffset(bytes, position));
    folded = mixBits(folded ^ RecordBatches.getSizeBytes(bytes, position));
    return mixBits(folded ^ epochAndCrc);
  }

  private static long mixBits(long value) {
    return Long.rotateLeft(value * MULTIPLIER, 31);
  }

  /**
   * Returns the first of {@code blockCount} blocks with a field above {@code value}, or the count.
   */
  static int findFirstAbove(long[] fields, int blockCount, int field, long value) {
    int low = 0;
    int high = blockCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (fields[middle * FIELD_COUNT + field] > value) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  public byte[] encodeFooter() {
    ByteBuffer footer = ByteBuffer.allocate(fields.length * Long.BYTES + TRAILER_BYTES);
    footer.asLongBuffer().put(fields);
    footer.position(fields.length * Long.BYTES).putInt(getBlockCount()).putInt(FOOTER_MAGIC);
    return footer.array();
  }

  public long getStartPosition() {
    return startPosition;
  }

  public long getEndPosition() {
    return getBlockPosition(getBlockCount());
  }

  /**
   * Returns the blocks from the one that contains {@code position}, until they cover at least
   * {@code minBytes} from there or the index ends. {@code position} is below the end position.
   */
  public BlockIndex sliceByPosition(long position, int minBytes) {
    int firstBlock = findFirstAbove(fields, getBlockCount(), END_POSITION, position);
    return slice(firstBlock, position + minBytes);
  }

  /** Returns the blocks that a read of {@code maxBytes} from {@code offset} needs. */
  BlockIndex sliceByOffset(long offset, int maxBytes) {
    int firstBlock = findFirstAbove(fields, getBlockCount(), END_OFFSET, offset);
    return slice(firstBlock, getBlockPosition(firstBlock + 1) + maxBytes);
  }

  /** Returns the block with the first batch whose timestamp is at least {@code timestamp}. */
  BlockIndex sliceByTimestamp(long timestamp) {
    int block = findFirstAbove(fields, getBlockCount(), MAX_TIMESTAMP, timestamp - 1);
    return slice(block, 0);
  }

  /** Returns whether {@code bytes} starts with exactly the batches that this index describes. */
  public boolean verifyBlocks(byte[] bytes) {
    return verifyBlocks(bytes, 0);
  }

  /** Like {@link #verifyBlocks(byte[])}, for the bytes from {@code startIndex}. */
  public boolean verifyBlocks(byte[] bytes, int startIndex) {
    if (bytes.length - startIndex < getEndPosition() - startPosition) {
      return false;
    }
    int position = startIndex;
    for (int block = 0; block < getBlockCount(); block++) {
      int limit = startIndex + (int) (getBlockPosition(block + 1) - startPosition);
      long checksum = 0;
      while (position < limit) {
        if (!RecordBatches.isIntact(bytes, position, limit)) {
          return false;
        }
        checksum = foldBatch(checksum, bytes, position);
        position += RecordBatches.getSizeBytes(bytes, position);
      }
      if (checksum != fields[block * FIELD_COUNT + CHECKSUM]) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the offset at which the first block begins that has the end but not the checksum of its
   * counterpart in {@code expected}, or else the end offset. Both begin at {@code baseOffset}.
   */
  long findVerifiedEndOffset(BlockIndex expected, long baseOffset) {
    long endOffset = baseOffset;
    for (int start = 0; start < fields.length; start += FIELD_COUNT) {
      if (start < expected.fields.length
          && fields[start + END_POSITION] == expected.fields[start + END_POSITION]
          && fields[start + CHECKSUM] != expected.fields[start + CHECKSUM]) {
        break;
      }
      endOffset = fields[start + END_OFFSET];
    }
    return endOffset;
  }

  long getMemoryBytes() {
    return (long) fields.length * Long.BYTES + 128;
  }

  private int getBlockCount() {
    return fields.length / FIELD_COUNT;
  }

  private long getBlockPosition(int block) {
    return block == 0 ? startPosition : fields[(block - 1) * FIELD_COUNT + END_POSITION];
  }

  private BlockIndex slice(int firstBlock, long minEndPosition) {
    int lastBlock = findFirstAbove(fields, getBlockCount(), END_POSITION, minEndPosition - 1);
    int endBlock = Math.clamp(lastBlock, firstBlock, getBlockCount() - 1) + 1;
    return new BlockIndex(
        getBlockPosition(firstBlock),
        Arrays.copyOfRange(fields, firstBlock * FIELD_COUNT, endBlock * FIELD_COUNT));
  }
}
