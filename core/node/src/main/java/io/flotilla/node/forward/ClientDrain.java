package io.flotilla.node.forward;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Tracks the producers that depend on forwarding, which must leave before a node is switched off.
 */
public final class ClientDrain {
  private final LongSupplier clock;
  private Consumer<Boolean> listener = _ -> {};
  private boolean draining;
  private boolean stopping;
  private long drainStartNanos;
  private long idleDeadlineNanos;

  ClientDrain(LongSupplier clock) {
    this.clock = clock;
    idleDeadlineNanos = clock.getAsLong();
  }

  public void setListener(Consumer<Boolean> listener) {
    this.listener = listener;
    listener.accept(draining);
  }

  public void setDraining(boolean draining) {
    if (draining != this.draining) {
      this.draining = draining;
      drainStartNanos = clock.getAsLong();
      listener.accept(draining);
    }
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
