package io.flotilla.storage.segment;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads the ranges of one copy request into a reused array. Confined to the bulk read thread. */
final class BulkReader {
  private static final int MAX_SCRATCH_BYTES = 1 << 20;

  private final SegmentFiles files;
  private byte[] scratchArray = new byte[0];

  BulkReader(SegmentFiles files) {
    this.files = files;
  }

  /** Returns one buffer per read, which is valid until the next call, and empty without a read. */
  List<ByteBuffer> readRanges(List<Optional<RangeRead>> reads) {
    byte[] bytes =
        getArray(
            reads.stream().flatMap(Optional::stream).mapToInt(RangeRead::getLengthBytes).sum());
    List<ByteBuffer> contents = new ArrayList<>(reads.size());
    int startIndex = 0;
    for (Optional<RangeRead> read : reads) {
      int lengthBytes = 0;
      if (read.isPresent()) {
        lengthBytes = read.get().getLengthBytes();
        read.get().copyBytes(files, bytes, startIndex, /* cached= */ false);
      }
      contents.add(ByteBuffer.wrap(bytes).slice(startIndex, lengthBytes));
      startIndex += lengthBytes;
    }
    return contents;
  }

  private byte[] getArray(int minBytes) {
    if (minBytes > MAX_SCRATCH_BYTES) {
      return new byte[minBytes];
    }
    if (scratchArray.length < minBytes) {
      scratchArray = new byte[Math.min(2 * minBytes, MAX_SCRATCH_BYTES)];
    }
    return scratchArray;
  }
}
