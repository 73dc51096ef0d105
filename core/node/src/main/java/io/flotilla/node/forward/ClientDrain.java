package io.flotilla.node.forward;

import io.flotilla.common.log.DrainListener;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the producers that depend on forwarding, which must leave before a node is switched off.
 */
public final class ClientDrain {
  private final LongSupplier clock;
  private @Nullable DrainListener listener;
  private boolean draining;
  private boolean stopping;
  private long drainStartNanos;
  private long idleDeadlineNanos;

  ClientDrain(LongSupplier clock) {
    this.clock = clock;
    idleDeadlineNanos = clock.getAsLong();
  }

  public void setListener(DrainListener listener) {
    this.listener = listener;
    listener.setDraining(draining);
  }

  public void setDraining(boolean draining) {
    if (draining != this.draining) {
      this.draining = draining;
      drainStartNanos = clock.getAsLong();
      if (listener != null) {
        listener.setDraining(draining);
      }
    }
  }

  /**
   * Must follow the migration: a closure sends its client to the new leader, whatever the pace of
   * the redirects is. Has no effect outside a drain.
   */
  public void closeIdleConnections() {
    if (draining && listener != null) {
      listener.closeIdleConnections();
    }
  }

  /** Is true before the drain too, as {@link #hasClients} is. */
  public boolean hasIdleConnections() {
    return listener != null
        && listener.hasIdleConnections()
        && !(draining && clock.getAsLong() - drainStartNanos >= Handovers.RETENTION_NANOS);
  }

  public void recordShutdown() {
    stopping = true;
  }

  /** Returns whether the node can be switched off as soon as its clients have left. */
  boolean isLeaving() {
    return draining || stopping;
  }

  void recordAppend() {
    idleDeadlineNanos = clock.getAsLong() + Handovers.IDLE_NANOS;
  }

  /** Is true before the drain too, so that no operation ends before the node has learned of it. */
  public boolean hasClients() {
    long nowNanos = clock.getAsLong();
    return nowNanos - idleDeadlineNanos < 0
        && !(draining && nowNanos - drainStartNanos >= Handovers.MIGRATION_NANOS);
  }
}
