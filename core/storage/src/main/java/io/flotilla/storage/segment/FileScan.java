package io.flotilla.storage.segment;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Finds the intact bytes of a segment file without trusting the inventory. Blocks. */
final class FileScan {
  private FileScan() {}

  /**
   * Returns the length of the intact batches at the start of the file of {@code segment}, and of
   * their footer if it follows. A file with a footer at its recorded length is not read further.
   */
  static long findIntactLength(SegmentFiles files, StoredSegment segment) throws IOException {
    long length = segment.getLength();
    if (length > Integer.BYTES
        && BlockIndex.isFooterEnd(
            readBytes(files, segment, length - Integer.BYTES, Integer.BYTES))) {
      return length;
    }
    long fileLength = files.getFileLength(segment);
    var prefix = new ActiveSegment(segment.id);
    byte[] bytes;
    do {
      long position = prefix.getSizeBytes();
      bytes =
          readBytes(
              files,
              segment,
              position,
              Math.clamp(fileLength - position, 0, PrefixScan.READ_BYTES));
    } while (PrefixScan.indexBatches(prefix, bytes, Long.MAX_VALUE) >= 0);

    byte[] footer = prefix.capture().findIndex().encodeFooter();
    return prefix.getSizeBytes()
        + (Arrays.equals(footer, readBytes(files, segment, prefix.getSizeBytes(), footer.length))
            ? footer.length
            : 0);
  }

  private static byte[] readBytes(
      SegmentFiles files, StoredSegment segment, long position, int lengthBytes) {
    ByteBuffer buffer = ByteBuffer.allocate(lengthBytes);
    files.read(segment, position, buffer);
    return buffer.array();
  }
}
