package io.flotilla.kafka.api;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.DrainListener;
import io.flotilla.kafka.network.IdleConnectionDrain;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;

/** What the policies of all connections of a node share. Thread-safe. */
public final class ForwardingStatus implements DrainListener {
  /** Outlasts a client's backoff between a failure and its Metadata request. */
  private static final long FAILURE_RETENTION_NANOS = SECONDS.toNanos(10);

  private static final int MAX_CLIENT_COUNT = 16_384;

  private final IntSupplier connectionCount;
  private final Map<Integer, Long> failureNanosByLeader = new ConcurrentHashMap<>();

  /** The clients to which this node has named a single leader, the latest last. */
  private final SequencedSet<Long> singleLeaderClientKeys = new LinkedHashSet<>();

  private final IdleConnectionDrain idleConnections = new IdleConnectionDrain();

  private volatile boolean stopping;
  private volatile boolean draining;

  public ForwardingStatus(IntSupplier connectionCount) {
    this.connectionCount = connectionCount;
  }

  int getConnectionCount() {
    return connectionCount.getAsInt();
  }

  public void recordStop() {
    stopping = true;
  }

  public IdleConnectionDrain getIdleConnections() {
    return idleConnections;
  }

  @Override
  public void setDraining(boolean draining) {
    this.draining = draining;
    idleConnections.resetPeriod();
  }

  @Override
  public void closeIdleConnections() {
    idleConnections.closeConnections();
  }

  @Override
  public boolean hasIdleConnections() {
    return idleConnections.hasPendingConnections();
  }

  boolean isLeaving() {
    return stopping || draining;
  }

  synchronized void recordSingleLeaderClient(long clientKey) {
    singleLeaderClientKeys.addLast(clientKey);
    if (singleLeaderClientKeys.size() > MAX_CLIENT_COUNT) {
      singleLeaderClientKeys.removeFirst();
    }
  }

  synchronized boolean isSingleLeaderClient(long clientKey) {
    return singleLeaderClientKeys.contains(clientKey);
  }

  void recordUnreachableLeader(int nodeId) {
    failureNanosByLeader.put(nodeId, System.nanoTime());
  }

  boolean isUnreachable(int nodeId) {
    Long failureNanos = failureNanosByLeader.get(nodeId);
    return failureNanos != null && System.nanoTime() - failureNanos < FAILURE_RETENTION_NANOS;
  }
}
