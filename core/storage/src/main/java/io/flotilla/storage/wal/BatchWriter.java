package io.flotilla.storage.wal;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.storage.file.Blocks;
import io.flotilla.storage.wal.WalDirectory.SpareFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes and syncs batches. Owned by the WAL thread, which never creates or renames a file. */
final class BatchWriter {
  private static final byte[] PADDING = new byte[DiskFile.BLOCK_BYTES];

  private final ByteBuffer buffer;
  private final CRC32C checksum = new CRC32C();
  private final byte[] integerBytes = new byte[Integer.BYTES];
  private final ByteBuffer integerBuffer = ByteBuffer.wrap(integerBytes);
  private final ArrayDeque<SpareFile> spareFiles = new ArrayDeque<>();
  private final WriteTimer timer;
  private SpareFile currentFile;
  private long fileFirstSequence;
  private long position;

  /** The end of the last complete batch. Only a failed write leaves {@link #position} beyond it. */
  private long durablePosition;

  private long nextSequence;
  private boolean rollRequested;

  BatchWriter(ByteBuffer buffer, SpareFile firstFile, long nextSequence, WriteTimer timer) {
    this.timer = timer;
    this.buffer = buffer;
    this.currentFile = firstFile;
    this.fileFirstSequence = nextSequence;
    this.nextSequence = nextSequence;
  }

  long getDurableSequence() {
    return nextSequence - 1;
  }

  /** Files must be added in ascending order of their numbers. */
  void addSpareFile(SpareFile file) {
    spareFiles.add(file);
  }

  /**
   * Closes the spare files with {@code numbers} that are still unused, and returns their numbers.
   */
  List<Long> removeSpareFiles(List<Long> numbers) throws IOException {
    List<SpareFile> removedFiles =
        spareFiles.stream().filter(file -> numbers.contains(file.number())).toList();
    for (SpareFile file : removedFiles) {
      spareFiles.remove(file);
      file.file().close();
    }
    return removedFiles.stream().map(SpareFile::number).toList();
  }

  /** Makes the next batch the first one of its file, as soon as there is a spare file. */
  void requestRoll() {
    rollRequested = durablePosition > 0;
  }

  /** Makes {@code records} durable, and returns the new extent of the file that holds them. */
  UsedFile writeBatch(WalIdentity identity, List<byte[]> records, int payloadBytes)
      throws IOException {
    position = durablePosition;
    buffer.clear();
    rollIfDue(BatchHeader.getBatchBytes(payloadBytes));
    byte[] header =
        new BatchHeader(
                identity.clusterId(),
                identity.directoryId(),
                currentFile.number(),
                nextSequence,
                payloadBytes)
            .encode();
    checksum.reset();
    checksum.update(header, 0, BatchHeader.FIELD_BYTES);
    putBytes(header);
    for (byte[] record : records) {
      putPayload(encodeInteger(record.length));
      putPayload(record);
    }
    putBytes(encodeInteger((int) checksum.getValue()));
    buffer.put(PADDING, 0, (int) Blocks.alignUp(buffer.position()) - buffer.position());
    writeBuffer();
    currentFile.file().sync();
    durablePosition = position;
    nextSequence += records.size();
    long sizeBytes = Math.max(currentFile.sizeBytes(), position);
    return new UsedFile(currentFile.number(), fileFirstSequence, sizeBytes, position);
  }

  /** Without a spare file the current one grows, which is slower but never waits. */
  private void rollIfDue(long batchBytes) throws IOException {
    if (position > 0
        && (rollRequested || position + batchBytes > currentFile.sizeBytes())
        && !spareFiles.isEmpty()) {
      currentFile.file().close();
      currentFile = spareFiles.remove();
      fileFirstSequence = nextSequence;
      position = 0;
      durablePosition = 0;
      rollRequested = false;
    }
  }

  private byte[] encodeInteger(int value) {
    integerBuffer.putInt(0, value);
    return integerBytes;
  }

  private void putPayload(byte[] bytes) throws IOException {
    checksum.update(bytes);
    putBytes(bytes);
  }

  private void putBytes(byte[] bytes) throws IOException {
    for (int start = 0; start < bytes.length; ) {
      if (!buffer.hasRemaining()) {
        writeBuffer();
        timer.finishStep();
      }
      int byteCount = Math.min(buffer.remaining(), bytes.length - start);
      buffer.put(bytes, start, byteCount);
      start += byteCount;
    }
  }

  private void writeBuffer() throws IOException {
    int byteCount = buffer.position();
    currentFile.file().write(position, buffer.flip());
    position += byteCount;
    buffer.clear();
  }
}
