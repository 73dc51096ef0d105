package io.flotilla.transfer;

import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Extends the segments of a store. */
final class AppendSink implements SegmentSink {
  private final SegmentStore store;
  private final boolean urgent;
  private @Nullable SegmentId lastWrittenId;

  AppendSink(SegmentStore store, boolean urgent) {
    this.store = store;
    this.urgent = urgent;
  }

  @Override
  public long getLength(SegmentId id) {
    return store.getLength(id);
  }

  @Override
  public void write(SegmentId id, long position, byte[] bytes) {
    lastWrittenId = id;
    store.write(id, position, bytes, 0, bytes.length);
  }

  @Override
  public boolean isOverloaded() {
    return store.isOverloaded()
        || (lastWrittenId != null && store.isAwaitingWriteback(lastWrittenId));
  }

  @Override
  public void sync(List<SegmentId> ids, Runnable callback) {
    if (urgent) {
      store.syncUrgently(ids, callback);
    } else {
      store.sync(ids, callback);
    }
  }

  @Override
  public boolean isDurable(SegmentExtent extent) {
    return store.getDurableLength(extent.id()) >= extent.sizeBytes();
  }
}
