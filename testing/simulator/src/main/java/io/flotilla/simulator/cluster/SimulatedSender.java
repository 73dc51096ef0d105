package io.flotilla.simulator.cluster;

import io.flotilla.common.log.RequestSender;
import io.flotilla.simulated.Simulation;
import java.util.function.Consumer;

/** The client of one admin request, from the time at which it sends the request. */
public final class SimulatedSender implements RequestSender {
  private final Simulation simulation;
  private final long sentNanos;
  private boolean closed;

  public SimulatedSender(Simulation simulation) {
    this.simulation = simulation;
    sentNanos = simulation.getNanoTime();
  }

  public void closeConnection() {
    closed = true;
  }

  @Override
  public long getQueuedNanos() {
    return simulation.getNanoTime() - sentNanos;
  }

  @Override
  public void checkWaiting(Consumer<Boolean> callback) {
    callback.accept(!closed);
  }
}
