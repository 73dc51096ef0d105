package io.flotilla.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the slow acknowledged batches of a client's producers by node and cause. Thread-safe. */
public final class StallMonitor {
  /**
   * The slow batches that one node has acknowledged.
   *
   * @param cause what happened while the oldest append of a batch was open: its latest error, a new
   *     connection, both, or else "response"
   * @param slowest describes the batch that took {@code maxMs}
   */
  public record Stalls(String node, String cause, long appendCount, long maxMs, String slowest) {
    Stalls addStalls(Stalls other) {
      Stalls longer = other.maxMs > maxMs ? other : this;
      return new Stalls(node, cause, appendCount + other.appendCount, longer.maxMs, longer.slowest);
    }
  }

  private final Map<List<String>, Stalls> stallsByNodeAndCause = new HashMap<>();
  private volatile long thresholdNanos = Long.MAX_VALUE;

  StallMonitor() {}

  /** Nothing is counted before this call. */
  public void setThreshold(Duration threshold) {
    thresholdNanos = threshold.toNanos();
  }

  /** Returns the stalls that have ended since the previous call. */
  public synchronized List<Stalls> removeStalls() {
    List<Stalls> stalls = List.copyOf(stallsByNodeAndCause.values());
    stallsByNodeAndCause.clear();
    return stalls;
  }

  boolean isStall(long latencyNanos) {
    return latencyNanos >= thresholdNanos;
  }

  synchronized void recordStalls(Stalls stalls) {
    stallsByNodeAndCause.merge(List.of(stalls.node, stalls.cause), stalls, Stalls::addStalls);
  }
}
