package io.flotilla.cluster;

import io.flotilla.common.codec.MalformedDataException;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** Compression of topologies. It is the fastest, because every node saves each version. */
final class Deflation {
  private static final int MIN_GROWTH_BYTES = 64;

  private Deflation() {}

  static byte[] compressBytes(byte[] bytes) {
    try (var deflater = new Deflater(Deflater.BEST_SPEED)) {
      deflater.setInput(bytes);
      deflater.finish();
      byte[] output = new byte[0];
      int length = 0;
      while (!deflater.finished()) {
        output = Arrays.copyOf(output, 2 * length + MIN_GROWTH_BYTES);
        length += deflater.deflate(output, length, output.length - length);
      }
      return Arrays.copyOf(output, length);
    }
  }

  static byte[] decompressBytes(byte[] compressed) {
    try (var inflater = new Inflater()) {
      inflater.setInput(compressed);
      byte[] output = new byte[0];
      int length = 0;
      while (!inflater.finished()) {
        output = Arrays.copyOf(output, 2 * length + MIN_GROWTH_BYTES);
        int count = inflater.inflate(output, length, output.length - length);
        if (count == 0 && !inflater.finished()) {
          throw new MalformedDataException(
              "Truncated compressed data: sizeBytes=" + compressed.length);
        }
        length += count;
      }
      return Arrays.copyOf(output, length);
    } catch (DataFormatException e) {
      throw new MalformedDataException("Invalid compressed data: " + e.getMessage());
    }
  }
}
