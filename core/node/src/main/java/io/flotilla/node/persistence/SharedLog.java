package io.flotilla.node.persistence;

import io.flotilla.storage.wal.Wal;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/** The node's WAL as its replicas use it: typed records, and callbacks on their durability. */
public final class SharedLog {
  private record Waiter(long nextSequence, Runnable callback) {}

  private final Wal wal;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private LongConsumer durableListener = _ -> {};
  private long appendedBytes;

  private SharedLog(Wal wal) {
    this.wal = wal;
  }

  public static SharedLog create(Wal wal) {
    SharedLog log = new SharedLog(wal);
    wal.setDurableListener(
        sequence -> {
          log.durableListener.accept(sequence);
          log.runWaiters();
        });
    return log;
  }

  /** {@code listener} gets each durable sequence number before any callback that waits for it. */
  public void setDurableListener(LongConsumer listener) {
    durableListener = listener;
  }

  public Wal getWal() {
    return wal;
  }

  /** Returns the bytes appended since the node started. */
  public long getAppendedBytes() {
    return appendedBytes;
  }

  public void appendRecord(WalRecord record) {
    byte[] bytes = WalRecord.CODEC.encode(record);
    appendedBytes += bytes.length;
    wal.append(bytes);
  }

  /** Writes a record that names no replica, so that a replay ignores it. */
  public void writePadding() {
    appendRecord(new WalRecord.Commit(-1, 0));
    wal.flush();
  }

  /** Runs {@code callback}, possibly at once, when all records appended so far are durable. */
  public void awaitDurable(Runnable callback) {
    // On a node whose replicas are all frozen or deleted, nothing else flushes the WAL.
    wal.flush();
    awaitNextWrite(callback);
  }

  /**
   * Like {@link #awaitDurable}, for a caller that flushes the WAL after its burst. An earlier flush
   * would start an fsync without the records of the other replicas, which would then wait for two.
   */
  public void awaitNextWrite(Runnable callback) {
    waiters.add(new Waiter(wal.getNextSequence(), callback));
    runWaiters();
  }

  private void runWaiters() {
    while (!waiters.isEmpty() && waiters.getFirst().nextSequence <= wal.getDurableSequence() + 1) {
      waiters.removeFirst().callback.run();
    }
  }
}
