package io.flotilla.simulated;

import io.flotilla.common.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link SimulatedDisk}. Misuse throws an unchecked exception. */
final class SimulatedFile implements DiskFile {
  enum Mode {
    BUFFERED,
    DIRECT,
    MAPPED
  }

  private final SimulatedDisk disk;
  private final String path;
  private final Inode inode;
  private final Mode mode;

  SimulatedFile(SimulatedDisk disk, String path, Inode inode, Mode mode) {
    this.disk = disk;
    this.path = path;
    this.inode = inode;
    this.mode = mode;
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    checkAccess(position, target);
    disk.startFileOperation(this, "read", path);
    checkReadable(position, target.remaining());
    inode.read(position, target);
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    checkAccess(position, source);
    long growthBytes = position + source.remaining() - inode.getSize();
    if (mode == Mode.MAPPED && growthBytes > 0) {
      throw new IllegalArgumentException(
          "Write past the mapping: path=%s position=%d byteCount=%d sizeBytes=%d"
              .formatted(path, position, source.remaining(), inode.getSize()));
    }
    disk.startFileOperation(this, "write", path);
    disk.checkCapacity(path, growthBytes);
    // The kernel reads a block before it changes a part of it.
    for (long boundary : new long[] {position, position + source.remaining()}) {
      if (boundary % BLOCK_BYTES != 0) {
        checkReadable(boundary, 1);
      }
    }
    inode.write(Math.toIntExact(position), source);
  }

  @Override
  public long getSize() throws IOException {
    disk.checkOpen(this);
    return inode.getSize();
  }

  /** Like {@code FileChannel.truncate}, it never extends the file. */
  @Override
  public void truncate(long sizeBytes) throws IOException {
    disk.startFileOperation(this, "truncate", path);
    inode.resize((int) Math.min(sizeBytes, inode.getSize()));
  }

  @Override
  public void sync() throws IOException {
    disk.syncFile(this, path, inode);
  }

  @Override
  public void close() {
    disk.closeFile(this);
  }

  private void checkReadable(long position, int lengthBytes) throws DiskFaultException {
    if (inode.isUnreadable(position, lengthBytes)) {
      throw new DiskFaultException(
          "Input/output error: path=%s position=%d".formatted(path, position));
    }
  }

  private void checkAccess(long position, ByteBuffer buffer) {
    if (position < 0 || (mode == Mode.DIRECT && !isAligned(position, buffer))) {
      throw new IllegalArgumentException(
          "Negative or unaligned access: path=%s mode=%s position=%d buffer=%s"
              .formatted(path, mode, position, buffer));
    }
  }

  private static boolean isAligned(long position, ByteBuffer buffer) {
    return position % BLOCK_BYTES == 0
        && buffer.remaining() % BLOCK_BYTES == 0
        && buffer.isDirect()
        && buffer.alignmentOffset(buffer.position(), BLOCK_BYTES) == 0;
  }
}
