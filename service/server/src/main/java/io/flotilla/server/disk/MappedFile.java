package io.flotilla.server.disk;

import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.function.Consumer;

/** A memory-mapped file of a fixed size. */
final class MappedFile implements DiskFile {
  private final Arena arena;
  private final MemorySegment memory;
  private final Consumer<DiskFile> closeListener;

  private MappedFile(Arena arena, MemorySegment memory, Consumer<DiskFile> closeListener) {
    this.arena = arena;
    this.memory = memory;
    this.closeListener = closeListener;
  }

  /** The mapping stays valid after {@code channel} is closed. */
  @SuppressWarnings("MustBeClosedChecker") // The result owns the arena.
  static MappedFile mapChannel(FileChannel channel, int sizeBytes, Consumer<DiskFile> closeListener)
      throws IOException {
    // A store into a hole would raise SIGBUS on a full disk, so the blocks are allocated now.
    while (channel.size() < sizeBytes) {
      channel.write(ByteBuffer.allocate(sizeBytes - (int) channel.size()), channel.size());
    }
    Arena arena = Arena.ofShared();
    return new MappedFile(
        arena, channel.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes, arena), closeListener);
  }

  @Override
  public void read(long position, ByteBuffer target) {
    if (position < memory.byteSize()) {
      long byteCount = Math.min(target.remaining(), memory.byteSize() - position);
      target.put(memory.asSlice(position, byteCount).asByteBuffer());
    }
  }

  @Override
  public void write(long position, ByteBuffer source) {
    memory.asSlice(position, source.remaining()).asByteBuffer().put(source);
  }

  @Override
  public long getSize() {
    return memory.byteSize();
  }

  @Override
  public void truncate(long sizeBytes) {
    throw new InvariantViolationError("A mapped file has a fixed size: sizeBytes=" + sizeBytes);
  }

  @Override
  public void sync() throws IOException {
    try {
      memory.force();
    } catch (UncheckedIOException e) {
      throw new IOException("Cannot sync a mapped file", e);
    }
  }

  @Override
  public void close() {
    closeListener.accept(this);
    if (arena.scope().isAlive()) {
      arena.close();
    }
  }
}
