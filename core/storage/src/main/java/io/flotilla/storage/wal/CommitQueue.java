package io.flotilla.storage.wal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Passes flushed records from the node thread to the WAL thread. A queued write task takes its
 * records only when it starts, so it includes all that arrived during the previous fsync and needs
 * no round trip through the node thread. On one simulated thread the behavior is deterministic.
 */
final class CommitQueue {
  /** The records of one fsync. {@code payloadBytes} includes their length prefixes. */
  record Batch(List<byte[]> records, int payloadBytes) {}

  private record Burst(List<byte[]> records, @Nullable Burst previous) {}

  private final AtomicReference<@Nullable Burst> newestBurst = new AtomicReference<>();

  /** Owned by the WAL thread. */
  private final ArrayDeque<byte[]> backlog = new ArrayDeque<>();

  /** Owned by the WAL thread. */
  private @Nullable Batch unwrittenBatch;

  static int getPayloadBytes(byte[] record) {
    return Integer.BYTES + record.length;
  }

  /** Returns true if no queued task will take {@code records}, so the caller must submit one. */
  boolean addRecords(List<byte[]> records) {
    return newestBurst.getAndUpdate(previous -> new Burst(records, previous)) == null;
  }

  /**
   * Returns the oldest records, up to {@code maxBytes} but at least one if there is any. They stay
   * the same until {@link #removeBatch}, so that a repeated write has the bytes of the failed one.
   */
  Batch getBatch(int maxBytes) {
    if (unwrittenBatch == null || unwrittenBatch.records.isEmpty()) {
      unwrittenBatch = takeBatch(maxBytes);
    }
    return unwrittenBatch;
  }

  void removeBatch() {
    unwrittenBatch = null;
  }

  private Batch takeBatch(int maxBytes) {
    ArrayDeque<Burst> bursts = new ArrayDeque<>();
    for (Burst burst = newestBurst.getAndSet(null); burst != null; burst = burst.previous()) {
      bursts.addFirst(burst);
    }
    bursts.forEach(burst -> backlog.addAll(burst.records()));
    List<byte[]> records = new ArrayList<>();
    int payloadBytes = 0;
    while (!backlog.isEmpty()
        && (records.isEmpty() || payloadBytes + getPayloadBytes(backlog.element()) <= maxBytes)) {
      payloadBytes += getPayloadBytes(backlog.element());
      records.add(backlog.remove());
    }
    return new Batch(records, payloadBytes);
  }

  /** Returns whether the last {@link #getBatch} left records. Called on the WAL thread. */
  boolean hasBacklog() {
    return !backlog.isEmpty();
  }
}
