package io.flotilla.kafka.api;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The conditions under which this node is no good single leader for a client. Thread-safe. */
public final class ForwardingStatus {
  /** Outlasts a client's backoff between a failure and its Metadata request. */
  private static final long FAILURE_RETENTION_NANOS = SECONDS.toNanos(10);

  private final Map<Integer, Long> failureNanosByLeader = new ConcurrentHashMap<>();
  private volatile boolean stopping;

  public void recordStop() {
    stopping = true;
  }

  boolean isStopping() {
    return stopping;
  }

  void recordUnreachableLeader(int nodeId) {
    failureNanosByLeader.put(nodeId, System.nanoTime());
  }

  boolean isUnreachable(int nodeId) {
    Long failureNanos = failureNanosByLeader.get(nodeId);
    return failureNanos != null && System.nanoTime() - failureNanos < FAILURE_RETENTION_NANOS;
  }
}
