package io.flotilla.transfer;

import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Extends the segments of a store. */
final class AppendSink implements SegmentSink {
  private final SegmentStore store;
  private final SyncBatcher syncBatcher;
  private @Nullable SegmentId lastWrittenId;

  AppendSink(SegmentStore store, SyncBatcher syncBatcher) {
    this.store = store;
    this.syncBatcher = syncBatcher;
  }

  @Override
  public long getLength(SegmentId id) {
    return store.getLength(id);
  }

  @Override
  public void write(SegmentId id, long position, ByteBuffer bytes) {
    lastWrittenId = id;
    store.writeBorrowed(id, position, bytes);
  }

  /** Files that are all written before their first fsync share one commit of the journal. */
  @Override
  public void finishWrites(SegmentId id) {
    store.startWrite(id);
  }

  @Override
  public boolean isOverloaded() {
    return store.hasWriteBacklog()
        || (lastWrittenId != null && store.isAwaitingWriteback(lastWrittenId));
  }

  @Override
  public void sync(List<SegmentId> ids, Runnable callback) {
    syncBatcher.syncSegments(ids, callback);
  }

  @Override
  public boolean isDurable(SegmentExtent extent) {
    return store.getDurableLength(extent.id()) >= extent.sizeBytes();
  }
}
