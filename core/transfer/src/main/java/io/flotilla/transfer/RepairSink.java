package io.flotilla.transfer;

import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Overwrites one stored extent from a given position. The intact parts of the local copy never go
 * away, so copies that are damaged in different blocks repair each other.
 */
final class RepairSink implements SegmentSink {
  private static final int MAX_PENDING_WRITES = 4;

  private final TransferContext context;
  private final SegmentStore store;
  private final SegmentExtent extent;
  private long repairedLength;
  private int pendingWriteCount;

  RepairSink(
      TransferContext context, SegmentStore store, SegmentExtent extent, long startPosition) {
    this.context = context;
    this.store = store;
    this.extent = extent;
    repairedLength = startPosition;
  }

  @Override
  public long getLength(SegmentId id) {
    boolean deleted = store.getLength(id) < extent.sizeBytes();
    return deleted ? extent.sizeBytes() : repairedLength;
  }

  @Override
  public void write(SegmentId id, long position, ByteBuffer source) {
    byte[] bytes = new byte[source.remaining()];
    source.get(source.position(), bytes);
    repairedLength = Math.max(repairedLength, position + bytes.length);
    pendingWriteCount++;
    // Each overwrite has its own fsync, so a small one is charged as a whole chunk.
    int chargedBytes = Math.max(bytes.length, context.options().chunkBytes());
    context.downloads().chargeMemory(chargedBytes);
    store.overwrite(
        id,
        position,
        bytes,
        () -> {
          pendingWriteCount--;
          context.downloads().chargeMemory(-chargedBytes);
        });
  }

  @Override
  public boolean isOverloaded() {
    return pendingWriteCount >= MAX_PENDING_WRITES;
  }

  @Override
  public void sync(List<SegmentId> ids, Runnable callback) {
    // Overwrites are durable and complete in order, so an empty one is a barrier.
    store.overwrite(extent.id(), 0, new byte[0], callback);
  }

  @Override
  public boolean isDurable(SegmentExtent repaired) {
    return getLength(repaired.id()) >= repaired.sizeBytes();
  }
}
