package io.flotilla.kafka.batch;

import io.flotilla.common.log.RecordBatches;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.GzipOutputStream;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.xerial.snappy.SnappyOutputStream;

/** The compression codecs of a batch, which are the low three bits of its attributes. */
public final class Codecs {
  static final int MASK = 0x07;
  static final int NONE = 0;
  private static final int GZIP = 1;
  private static final int SNAPPY = 2;
  private static final int LZ4 = 3;
  private static final int ZSTD = 4;
  private static final int ATTRIBUTES_LOW_BYTE_POSITION = 22;

  private Codecs() {}

  static int getCodec(byte[] bytes, int position) {
    return bytes[position + ATTRIBUTES_LOW_BYTE_POSITION] & MASK;
  }

  /** Returns whether any of the whole, consecutive {@code batches} uses zstd. */
  public static boolean containsZstd(byte[] batches) {
    for (int position = 0;
        position < batches.length;
        position += RecordBatches.getSizeBytes(batches, position)) {
      if (getCodec(batches, position) == ZSTD) {
        return true;
      }
    }
    return false;
  }

  static InputStream openRecordStream(
      byte[] batch, BufferSupplier buffers, Supplier<ZstdDecoder> zstdDecoder)
      throws InvalidBatchException {

    int codec = getCodec(batch, 0);
    if (codec == SNAPPY) {
      return new SnappyBlockStream(batch, RecordBatches.HEADER_BYTES);
    }
    if (codec == ZSTD) {
      return zstdDecoder.get().openStream(batch, RecordBatches.HEADER_BYTES);
    }
    Compression compression =
        switch (codec) {
          case GZIP -> Compression.gzip().build();
          case LZ4 -> Compression.lz4().build();

          default -> throw new InvalidBatchException("Unknown compression codec=" + codec);
        };
    ByteBuffer records = ByteBuffer.wrap(batch).position(RecordBatches.HEADER_BYTES).slice();
    return compression.wrapForInput(records, BatchValidator.MAGIC, buffers);
  }

  /**
   * The default levels are those of Kafka's producer. The high ones also find the distant
   * repetitions that the libraries of other clients find.
   */
  static OutputStream openCompressor(
      int codec, long contentBytes, OutputStream target, boolean highLevel) throws IOException {
    return switch (codec) {
      case GZIP -> new GzipOutputStream(target, /* size= */ 8192, /* level= */ highLevel ? 9 : 6);
      case SNAPPY ->
          highLevel ? new SnappyEncoder(target, contentBytes) : new SnappyOutputStream(target);
      // Level 9 selects the fast compressor. The block sizes 4 and 7 stand for 64 KiB and 4 MiB.
      case LZ4 ->
          new Lz4BlockOutputStream(
              target,
              /* blockSize= */ highLevel ? 7 : 4,
              /* level= */ highLevel ? 10 : 9,
              /* blockChecksum= */ false,
              /* useBrokenFlagDescriptorChecksum= */ false);
      case ZSTD -> new ZstdEncoder(target, highLevel, contentBytes);
      default -> throw new IOException("Unknown compression codec=" + codec);
    };
  }
}
