package io.flotilla.cluster;

import io.flotilla.common.codec.MalformedDataException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** Compression of what is encoded once and sent to every node. */
final class Deflation {
  private Deflation() {}

  static byte[] compressBytes(byte[] bytes) {
    try (var input = new DeflaterInputStream(new ByteArrayInputStream(bytes))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static byte[] decompressBytes(byte[] compressed) {
    try (var input = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new MalformedDataException("Invalid compressed data: " + e.getMessage());
    }
  }
}
