package io.flotilla.server.disk;

import io.flotilla.common.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.function.Consumer;

/** A file with positional reads and writes. An interrupt of a calling thread would close it. */
final class ChannelFile implements DiskFile {
  /** The JDK copies a heap buffer through a native one of equal size, which the thread keeps. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  private final FileChannel channel;
  private final Consumer<DiskFile> closeListener;

  ChannelFile(FileChannel channel, Consumer<DiskFile> closeListener) {
    this.channel = channel;
    this.closeListener = closeListener;
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    long nextPosition = position;
    while (target.hasRemaining()) {
      int byteCount = channel.read(sliceTransfer(target), nextPosition);
      if (byteCount < 0) {
        return;
      }
      target.position(target.position() + byteCount);
      nextPosition += byteCount;
    }
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    long nextPosition = position;
    while (source.hasRemaining()) {
      int byteCount = channel.write(sliceTransfer(source), nextPosition);
      source.position(source.position() + byteCount);
      nextPosition += byteCount;
    }
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    channel.truncate(sizeBytes);
  }

  @Override
  public void sync() throws IOException {
    channel.force(/* metaData= */ false);
  }

  @Override
  public void close() throws IOException {
    closeListener.accept(this);
    channel.close();
  }

  private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
  }
}
