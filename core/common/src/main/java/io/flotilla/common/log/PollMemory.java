package io.flotilla.common.log;

import io.flotilla.common.runtime.SharedBudget;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reservation for the batches of one poll. A reader reserves before it copies, and waits only
 * while it holds no batches, so polls never wait for each other in a cycle. Confined to the node
 * thread.
 */
public final class PollMemory {
  private static final SharedBudget UNUSED_BUDGET = new SharedBudget(0);

  private final SharedBudget budget;
  private final Object client;
  private final long unbudgetedBytes;
  private final Consumer<Runnable> nodeThread;

  /** Granted if {@link #reservedBytes} is positive, and otherwise awaited. */
  private SharedBudget.@Nullable Reservation reservation;

  private long reservedBytes;

  /**
   * @param client see {@link SharedBudget#reserveBytes}
   * @param unbudgetedBytes the size up to which batches need no reservation
   * @param nodeThread runs a task on the node thread; called on any thread
   */
  public PollMemory(
      SharedBudget budget, Object client, long unbudgetedBytes, Consumer<Runnable> nodeThread) {
    this.budget = budget;
    this.client = client;
    this.unbudgetedBytes = unbudgetedBytes;
    this.nodeThread = nodeThread;
  }

  /** For a caller that bounds the number of its polls itself. */
  public static PollMemory createUnlimited() {
    return new PollMemory(UNUSED_BUDGET, UNUSED_BUDGET, Long.MAX_VALUE, Runnable::run);
  }

  /** Returns whether the poll holds a part of the budget. */
  public boolean isReserved() {
    return reservedBytes > 0;
  }

  /** Returns whether {@code sizeBytes} in total need no further reservation. */
  public boolean coversBytes(long sizeBytes) {
    return sizeBytes <= Math.max(unbudgetedBytes, reservedBytes);
  }

  /** Returns whether the poll may hold {@code sizeBytes} in total. A refusal changes nothing. */
  public boolean tryReserveBytes(long sizeBytes) {
    if (coversBytes(sizeBytes)) {
      return true;
    }
    SharedBudget.Reservation replacement = budget.tryReserveBytes(client, sizeBytes);
    if (replacement != null) {
      releaseBytes();
      reservation = replacement;
      reservedBytes = sizeBytes;
    }
    return replacement != null;
  }

  /**
   * Releases what the poll holds, and runs {@code task} later, once {@code sizeBytes} are reserved.
   * {@link #releaseBytes} cancels the wait.
   */
  public void awaitBytes(long sizeBytes, Runnable task) {
    releaseBytes();
    reservation =
        budget.reserveBytes(
            client,
            sizeBytes,
            granted ->
                nodeThread.accept(
                    () -> {
                      if (granted.equals(reservation)) {
                        reservedBytes = sizeBytes;
                        task.run();
                      }
                    }));
  }

  public void releaseBytes() {
    if (reservation != null) {
      reservation.release();
      reservation = null;
      reservedBytes = 0;
    }
  }

  /**
   * Ends the poll. Returns the reservation of its {@code results}, which the caller must release
   * when they are sent, or null if they need none.
   */
  public SharedBudget.@Nullable Reservation takeReservation(List<LogReader.PartitionData> results) {
    long sizeBytes = 0;
    for (LogReader.PartitionData result : results) {
      sizeBytes += result.batches().length;
    }
    SharedBudget.Reservation taken = sizeBytes > unbudgetedBytes ? reservation : null;
    if (taken != null) {
      taken.setSize(sizeBytes);
      reservation = null;
      reservedBytes = 0;
    }
    releaseBytes();
    return taken;
  }
}
