package io.flotilla.kafka.network;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Counts bytes of one kind for all event loops. Like a {@link MemoryBudget}, it admits work while
 * any capacity is left, so at most one reservation exceeds it. Thread-safe.
 *
 * <p>Waiting reservations are granted alternately from both ends of the queue. Each is granted in
 * bounded time, and a backlog of stalled clients does not delay every client that arrives later.
 */
public final class SharedBudget {
  /** Bytes that are charged, or that wait to be charged. */
  public final class Reservation {
    private final Consumer<Reservation> grantListener;
    private long sizeBytes;
    private boolean charged;

    private Reservation(long sizeBytes, Consumer<Reservation> grantListener) {
      this.sizeBytes = sizeBytes;
      this.grantListener = grantListener;
    }

    /** Replaces the estimate of a granted reservation, without waiting. */
    public void setSize(long newSizeBytes) {
      synchronized (SharedBudget.this) {
        usedBytes += charged ? newSizeBytes - sizeBytes : 0;
        sizeBytes = newSizeBytes;
        grantWaiters();
      }
    }

    /** Returns the bytes, or ends the wait for them. Further calls have no effect. */
    public void release() {
      synchronized (SharedBudget.this) {
        waiters.remove(this);
        setSize(0);
        charged = false;
      }
    }
  }

  private final long capacityBytes;
  private final SequencedSet<Reservation> waiters = new LinkedHashSet<>();
  private long usedBytes;
  private boolean newestIsNext;

  public SharedBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public synchronized boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** {@code grantListener} runs on any thread under a lock, so it must only submit a task. */
  public synchronized Reservation reserveBytes(
      long sizeBytes, Consumer<Reservation> grantListener) {
    var reservation = new Reservation(sizeBytes, grantListener);
    waiters.add(reservation);
    grantWaiters();
    return reservation;
  }

  private void grantWaiters() {
    while (!waiters.isEmpty() && usedBytes < capacityBytes) {
      Reservation reservation = newestIsNext ? waiters.removeLast() : waiters.removeFirst();
      newestIsNext = !newestIsNext;
      reservation.charged = true;
      usedBytes += reservation.sizeBytes;
      reservation.grantListener.accept(reservation);
    }
  }
}
