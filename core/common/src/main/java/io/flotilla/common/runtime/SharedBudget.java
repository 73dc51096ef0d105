package io.flotilla.common.runtime;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts bytes of one kind for all threads. It admits work while any capacity is left, so one
 * reservation can exceed it. Beside the client that holds the most, the others can always use half
 * of the capacity. Thread-safe.
 *
 * <p>Waiting clients take turns. Both the clients and each one's reservations are granted
 * alternately from both ends of their queue. So each is granted in bounded time, and a backlog of
 * stalled connections does not delay every one that arrives later.
 */
public final class SharedBudget {
  /** Bytes that are charged, or that wait to be charged. */
  public final class Reservation {
    private final Holder holder;
    private final Consumer<Reservation> grantListener;
    private long sizeBytes;
    private boolean charged;

    private Reservation(Holder holder, long sizeBytes, Consumer<Reservation> grantListener) {
      this.holder = holder;
      this.sizeBytes = sizeBytes;
      this.grantListener = grantListener;
    }

    public boolean isWaiting() {
      synchronized (SharedBudget.this) {
        return holder.waiters.contains(this);
      }
    }

    /** Replaces the estimate of a granted reservation, without waiting. */
    public void setSize(long newSizeBytes) {
      synchronized (SharedBudget.this) {
        if (charged) {
          chargeHolder(holder, newSizeBytes - sizeBytes);
        }
        sizeBytes = newSizeBytes;
        grantWaiters();
      }
    }

    /** Returns the bytes, or ends the wait for them. Further calls have no effect. */
    public void release() {
      synchronized (SharedBudget.this) {
        if (holder.waiters.remove(this) && holder.waiters.isEmpty()) {
          waitingHolders.remove(holder);
        }
        setSize(0);
        charged = false;
        if (holder.reservations.remove(this) && holder.reservations.isEmpty()) {
          holdersByClient.remove(holder.client);
        }
      }
    }
  }

  private static final class Holder {
    final Object client;
    final SequencedSet<Reservation> reservations = new LinkedHashSet<>();
    final SequencedSet<Reservation> waiters = new LinkedHashSet<>();
    long usedBytes;
    boolean newestIsNext;

    Holder(Object client) {
      this.client = client;
    }

    Reservation getNextWaiter() {
      return newestIsNext ? waiters.getLast() : waiters.getFirst();
    }
  }

  private final long capacityBytes;
  private final Map<Object, Holder> holdersByClient = new HashMap<>();
  private final SequencedSet<Holder> waitingHolders = new LinkedHashSet<>();

  /** Compared only when a holder is charged, so another can have become the largest since. */
  private @Nullable Holder largestHolder;

  private long usedBytes;
  private boolean newestIsNext;

  public SharedBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public synchronized boolean hasWaiters() {
    return !waitingHolders.isEmpty();
  }

  public synchronized boolean isExhausted() {
    return usedBytes >= capacityBytes;
  }

  /**
   * Returns whether the budget is exhausted, and {@code client} counts as a cause: it holds the
   * most, or a client other than the one that does is waiting.
   */
  public synchronized boolean isExhaustedBy(Object client) {
    return isExhausted()
        && largestHolder != null
        && (largestHolder.client.equals(client)
            || waitingHolders.size() > (waitingHolders.contains(largestHolder) ? 1 : 0));
  }

  /** Returns null instead of a reservation that would have to wait. */
  public synchronized @Nullable Reservation tryReserveBytes(Object client, long sizeBytes) {
    Reservation reservation = reserveBytes(client, sizeBytes, _ -> {});
    if (reservation.charged) {
      return reservation;
    }
    reservation.release();
    return null;
  }

  /**
   * {@code grantListener} runs on any thread under a lock, so it must only submit a task.
   *
   * @param client equal for the reservations that take one turn together
   */
  public synchronized Reservation reserveBytes(
      Object client, long sizeBytes, Consumer<Reservation> grantListener) {
    Holder holder = holdersByClient.computeIfAbsent(client, Holder::new);
    var reservation = new Reservation(holder, sizeBytes, grantListener);
    holder.reservations.add(reservation);
    holder.waiters.add(reservation);
    waitingHolders.add(holder);
    grantWaiters();
    return reservation;
  }

  private void grantWaiters() {
    for (Holder holder = findNextHolder(); holder != null; holder = findNextHolder()) {
      Reservation reservation = holder.getNextWaiter();
      holder.waiters.remove(reservation);
      holder.newestIsNext = !holder.newestIsNext;
      newestIsNext = !newestIsNext;
      waitingHolders.remove(holder);
      if (!holder.waiters.isEmpty()) {
        waitingHolders.add(holder);
      }
      reservation.charged = true;
      chargeHolder(holder, reservation.sizeBytes);
      reservation.grantListener.accept(reservation);
    }
  }

  /** Looks only at the ends of the queue, so that a grant takes constant time. */
  private @Nullable Holder findNextHolder() {
    if (waitingHolders.isEmpty()) {
      return null;
    }
    if (usedBytes < capacityBytes) {
      return newestIsNext ? waitingHolders.getLast() : waitingHolders.getFirst();
    }
    return fitsBesideLargest(waitingHolders.getFirst())
        ? waitingHolders.getFirst()
        : fitsBesideLargest(waitingHolders.getLast()) ? waitingHolders.getLast() : null;
  }

  private boolean fitsBesideLargest(Holder holder) {
    return largestHolder != null
        && !holder.equals(largestHolder)
        && usedBytes - largestHolder.usedBytes + holder.getNextWaiter().sizeBytes
            <= capacityBytes / 2;
  }

  private void chargeHolder(Holder holder, long bytes) {
    usedBytes += bytes;
    holder.usedBytes += bytes;
    if (largestHolder == null || holder.usedBytes > largestHolder.usedBytes) {
      largestHolder = holder;
    }
  }
}
