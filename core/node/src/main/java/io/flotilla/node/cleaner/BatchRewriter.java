package io.flotilla.node.cleaner;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RecordCompressor;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams the kept records of one batch into new batches. Each begins and ends with a record,
 * because old consumers fail or stall on a response without one at their position.
 */
public final class BatchRewriter {
  /** Limits the result as a multiple of the original, whose producer can compress better. */
  private static final int MAX_GROWTH_FACTOR = 2;

  /** The kept records of one new batch. {@code sizeBytes} is their uncompressed size. */
  private record Part(
      int startIndex, int endIndex, OffsetRange offsets, long maxTimestamp, long sizeBytes) {}

  private final byte[] original;
  private final RecordCompressor compressor;
  private final BitSet keptIndexes;
  private final ByteArrayOutputStream batches = new ByteArrayOutputStream();

  private BatchRewriter(byte[] original, RecordCompressor compressor, BitSet keptIndexes) {
    this.original = original;
    this.compressor = compressor;
    this.keptIndexes = keptIndexes;
  }

  /**
   * Returns whole batches with the records of {@code original} at {@code keptIndexes}, or null if
   * they exceed the size limit of a batch or {@link #MAX_GROWTH_FACTOR}.
   */
  public static byte @Nullable [] rewriteBatch(
      byte[] original, RecordCompressor compressor, BitSet keptIndexes) throws IOException {
    var rewriter = new BatchRewriter(original, compressor, keptIndexes);
    return rewriter.tryAddBatches(0, keptIndexes.length()) ? rewriter.batches.toByteArray() : null;
  }

  /** Divides the records only if they exceed one batch, since each part is compressed alone. */
  private boolean tryAddBatches(int minIndex, int limitIndex) throws IOException {
    int startIndex = keptIndexes.nextSetBit(minIndex);
    int endIndex = keptIndexes.previousSetBit(limitIndex - 1) + 1;
    if (startIndex < 0 || startIndex >= endIndex) {
      return true;
    }
    int availableBytes = MAX_GROWTH_FACTOR * original.length - batches.size();
    int maxBytes = Math.min(availableBytes, RecordBatches.MAX_BATCH_BYTES);
    Part part = writeRecords(startIndex, endIndex, OutputStream.nullOutputStream(), () -> false);
    if (tryAddBatch(part, maxBytes, /* highLevel= */ false)
        || tryAddBatch(part, maxBytes, /* highLevel= */ true)) {
      return true;
    }
    int middleIndex = (startIndex + endIndex) / 2;
    return availableBytes > maxBytes
        && middleIndex > startIndex
        && tryAddBatches(startIndex, middleIndex)
        && tryAddBatches(middleIndex, endIndex);
  }

  private boolean tryAddBatch(Part part, int maxBytes, boolean highLevel) throws IOException {
    var encoded = new LimitedBuffer(maxBytes - RecordBatches.HEADER_BYTES);
    try (var output =
        new BufferedOutputStream(
            RecordBatches.isCompressed(original, 0)
                ? compressor.openCompressor(original, part.sizeBytes, encoded, highLevel)
                : encoded)) {
      var _ = writeRecords(part.startIndex, part.endIndex, output, () -> encoded.overflowed);
    }
    if (!encoded.overflowed) {
      batches.writeBytes(
          RecordBatches.replaceRecords(
              original,
              part.offsets,
              keptIndexes.get(part.startIndex, part.endIndex).cardinality(),
              part.maxTimestamp,
              encoded.bytes.toByteArray()));
    }
    return !encoded.overflowed;
  }

  /** The records at {@code startIndex} and before {@code endIndex} are kept ones. */
  private Part writeRecords(
      int startIndex, int endIndex, OutputStream output, BooleanSupplier isCancelled)
      throws IOException {
    long baseOffset = 0;
    long endOffset = 0;
    long maxTimestamp = Long.MIN_VALUE;
    long sizeBytes = 0;
    try (var reader = new RecordReader(original, compressor)) {
      for (int index = 0; index < endIndex && !isCancelled.getAsBoolean(); index++) {
        RecordReader.Header header = requireNonNull(reader.readHeader());
        if (index >= startIndex && keptIndexes.get(index)) {
          baseOffset = index == startIndex ? header.offset() : baseOffset;
          sizeBytes += writeRecord(header, header.offset() - baseOffset, reader, output);
          endOffset = header.offset() + 1;
          long timestamp = RecordBatches.getBaseTimestamp(original, 0) + header.timestampDelta();
          maxTimestamp = Math.max(maxTimestamp, timestamp);
        }
      }
    }
    return new Part(
        startIndex, endIndex, new OffsetRange(baseOffset, endOffset), maxTimestamp, sizeBytes);
  }

  /** Returns the number of bytes written. */
  private static long writeRecord(
      RecordReader.Header header, long offsetDelta, RecordReader reader, OutputStream output)
      throws IOException {
    long length =
        1
            + countVarintBytes(header.timestampDelta())
            + countVarintBytes(offsetDelta)
            + header.bodyBytes();
    writeVarint(length, output);
    output.write(header.attributes());
    writeVarint(header.timestampDelta(), output);
    writeVarint(offsetDelta, output);
    reader.copyBody(output);
    return countVarintBytes(length) + length;
  }

  private static void writeVarint(long value, OutputStream output) throws IOException {
    long zigzag = encodeZigzag(value);
    for (; (zigzag & ~0x7fL) != 0; zigzag >>>= 7) {
      output.write((int) zigzag | 0x80);
    }
    output.write((int) zigzag);
  }

  private static int countVarintBytes(long value) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(encodeZigzag(value) | 1), 7);
  }

  private static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> (Long.SIZE - 1));
  }

  /** Discards what follows its first {@code maxBytes}. */
  private static final class LimitedBuffer extends OutputStream {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    final int maxBytes;
    boolean overflowed;

    LimitedBuffer(int maxBytes) {
      this.maxBytes = maxBytes;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int position, int length) {
      overflowed |= bytes.size() + length > maxBytes;
      if (!overflowed) {
        bytes.write(source, position, length);
      }
    }
  }
}
