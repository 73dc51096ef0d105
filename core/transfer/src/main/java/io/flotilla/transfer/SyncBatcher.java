package io.flotilla.transfer;

import io.flotilla.storage.segment.SegmentId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Merges the syncs that downloads request while one is running. Each sync of the store ends with a
 * commit of its inventory, which would otherwise dominate the copy of a small segment.
 */
final class SyncBatcher {
  private final BiConsumer<Collection<SegmentId>, Runnable> syncOperation;
  private final Set<SegmentId> waitingIds = new LinkedHashSet<>();
  private final List<Runnable> waitingCallbacks = new ArrayList<>();
  private boolean syncing;

  SyncBatcher(BiConsumer<Collection<SegmentId>, Runnable> syncOperation) {
    this.syncOperation = syncOperation;
  }

  void syncSegments(List<SegmentId> ids, Runnable callback) {
    waitingIds.addAll(ids);
    waitingCallbacks.add(callback);
    startBatch();
  }

  private void startBatch() {
    if (syncing || waitingCallbacks.isEmpty()) {
      return;
    }
    syncing = true;
    List<SegmentId> ids = List.copyOf(waitingIds);
    List<Runnable> callbacks = List.copyOf(waitingCallbacks);
    waitingIds.clear();
    waitingCallbacks.clear();
    syncOperation.accept(
        ids,
        () -> {
          callbacks.forEach(Runnable::run);
          syncing = false;
          startBatch();
        });
  }
}
