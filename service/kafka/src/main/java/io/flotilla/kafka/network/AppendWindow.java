package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Limits the Produce requests that one event loop has in progress to what the node completes within
 * a target delay, whether its CPU, its links or its disks set that rate. The rest waits in the
 * sockets, where it costs nothing and delays no heartbeat (journal/decisions/append-window.md).
 *
 * <p>A request stops counting once a later one has succeeded, because it then waits for something
 * other than capacity, such as the election of its group.
 */
final class AppendWindow {
  /** A request in progress. It is {@code unqueued} if less than the lowest size preceded it. */
  record Ticket(
      long position, int sizeBytes, long startNanos, long succeededBytes, boolean unqueued) {}

  /** A batch counts as this much more than its bytes, because it costs CPU time at any size. */
  static final int BATCH_COST_BYTES = 1536;

  private static final long MIN_TARGET_DELAY_NANOS = MILLISECONDS.toNanos(25);

  /** Replaces that while a client within its fair share would wait behind the others' requests. */
  private static final long MIN_SHARED_DELAY_NANOS = MILLISECONDS.toNanos(2);

  private static final long SHARING_NANOS = SECONDS.toNanos(1);

  /** A write can wait for the one before it, and the window must still be able to grow. */
  private static final int BASE_LATENCY_FACTOR = 3;

  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** A hung disk does not delay appends, which commit on the followers. */
  private static final long MAX_SYNC_LATENCY_NANOS = MILLISECONDS.toNanos(400);

  /** The queue of a saturated link counts as round trip, and grows with the window. */
  private static final long MAX_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(100);

  private static final long NO_LATENCY = Long.MAX_VALUE;

  /** A client with at most this much in progress never waits. */
  private static final int MIN_CLIENT_BYTES = 32 * 1024;

  private final long minSizeBytes;

  /** The total size of all requests so far. A request's position is this value after its start. */
  private long startedBytes;

  /** The highest position of a request that has succeeded. */
  private long succeededPosition;

  /** The requests up to this position do not count. */
  private long settledPosition;

  private long succeededBytes;

  private long lastTurnPosition;
  private long pendingBytes;

  /** The admitted requests that are still being received. */
  private long receivingBytes;

  private int pendingClientCount;
  private long lastProgressNanos;

  private long sharingEndNanos;
  private boolean shared;

  private double bytesPerNano;
  private long intervalStartNanos;
  private long intervalBytes;
  private long intervalUnqueuedLatencyNanos = NO_LATENCY;
  private long intervalMinLatencyNanos = NO_LATENCY;

  /**
   * Sums over the interval's requests: their latencies, and the bytes that succeeded during those.
   */
  private long intervalLatencyNanos;

  private long intervalOverlapBytes;

  /** The latency of a request that the window's own queue does not delay. */
  private long baseLatencyNanos;

  private long baseConfirmationNanos;
  private long syncLatencyNanos;
  private long roundTripNanos;

  /** Whether the window has its lowest size, in order to measure the base latency again. */
  private boolean probing;

  AppendWindow(long minSizeBytes, long nowNanos) {
    this.minSizeBytes = minSizeBytes;
    lastProgressNanos = nowNanos;
    intervalStartNanos = nowNanos;
    baseConfirmationNanos = nowNanos;
  }

  boolean isOpen() {
    return countBytesInProgress() < getSizeBytes();
  }

  /** One waiting request at a time proceeds even if those that need no turn fill the window. */
  boolean tryStartTurn() {
    if (!isOpen() && settledPosition <= lastTurnPosition) {
      return false;
    }
    lastTurnPosition = startedBytes;
    return true;
  }

  /** Returns whether a client that would have {@code clientBytes} in progress needs no turn. */
  boolean isWithinFairShare(long clientBytes) {
    return clientBytes <= MIN_CLIENT_BYTES
        || clientBytes <= getSizeBytes() / (pendingClientCount + 1);
  }

  long getTargetDelayNanos() {
    return (shared ? MIN_SHARED_DELAY_NANOS : MIN_TARGET_DELAY_NANOS)
        + BASE_LATENCY_FACTOR * Math.max(baseLatencyNanos, syncLatencyNanos + roundTripNanos);
  }

  /** Called when a request has passed those of another client, which are waiting. */
  void recordOvertaking(long nowNanos) {
    shared = true;
    sharingEndNanos = nowNanos + SHARING_NANOS;
  }

  /**
   * Takes the WAL's mean latency. Twice that, for the running fsync and its own, is a request's
   * least mean latency, whereas the base follows the fastest fsync of a noisy disk. A mean of the
   * requests' own latencies would include the queue, and grow with it.
   */
  void setSyncLatency(long latencyNanos) {
    syncLatencyNanos = Math.min(2 * latencyNanos, MAX_SYNC_LATENCY_NANOS);
  }

  /**
   * Takes the mean round trip to the followers. With jitter it is far above the base, and a window
   * for the base would admit less than the offered load, although no resource is busy. A forwarded
   * append needs two round trips.
   */
  void setRoundTrip(long latencyNanos) {
    roundTripNanos = 2 * Math.min(latencyNanos, MAX_ROUND_TRIP_NANOS);
  }

  void changeReceivingBytes(long bytes) {
    receivingBytes += bytes;
  }

  /** {@code first} tells that the client has no other request in progress. */
  Ticket startRequest(int requestBytes, boolean first, long nowNanos) {
    if (pendingBytes == 0) {
      lastProgressNanos = nowNanos;
    }
    boolean unqueued = Math.min(pendingBytes, startedBytes - succeededPosition) < minSizeBytes;
    pendingClientCount += first ? 1 : 0;
    pendingBytes += requestBytes;
    startedBytes += requestBytes;
    return new Ticket(startedBytes, requestBytes, nowNanos, succeededBytes, unqueued);
  }

  /** Called for every request. {@code last} tells that its client has no other. */
  void finishRequest(Ticket ticket, boolean last) {
    pendingClientCount -= last ? 1 : 0;
    pendingBytes -= ticket.sizeBytes;
  }

  /** Called for a request that has stored a batch. A refusal says nothing about the capacity. */
  void recordSuccess(Ticket ticket, long nowNanos) {
    succeededPosition = Math.max(succeededPosition, ticket.position);
    settledPosition = Math.max(settledPosition, ticket.position);
    succeededBytes += ticket.sizeBytes;
    intervalOverlapBytes += succeededBytes - ticket.succeededBytes;
    lastProgressNanos = nowNanos;
    intervalBytes += ticket.sizeBytes;
    recordLatency(ticket, nowNanos);
    if (nowNanos - intervalStartNanos >= getIntervalNanos()) {
      finishInterval(nowNanos);
    }
  }

  /** Reopens a window that is full of stalled requests, because others can succeed. */
  void checkProgress(long nowNanos) {
    shared &= nowNanos - sharingEndNanos < 0;
    if (nowNanos - lastProgressNanos >= getIntervalNanos()) {
      lastProgressNanos = nowNanos;
      settledPosition = startedBytes;
    }
  }

  private long countBytesInProgress() {
    return receivingBytes + Math.min(pendingBytes, startedBytes - settledPosition);
  }

  private long getSizeBytes() {
    return Math.max(minSizeBytes, probing ? 0 : (long) (bytesPerNano * getTargetDelayNanos()));
  }

  private long getIntervalNanos() {
    return Math.max(MIN_INTERVAL_NANOS, getTargetDelayNanos());
  }

  private void recordLatency(Ticket ticket, long nowNanos) {
    long latencyNanos = nowNanos - ticket.startNanos;
    intervalLatencyNanos += latencyNanos;
    intervalMinLatencyNanos = Math.min(intervalMinLatencyNanos, latencyNanos);
    if (ticket.unqueued) {
      intervalUnqueuedLatencyNanos = Math.min(intervalUnqueuedLatencyNanos, latencyNanos);
    }
    // The requests that need no turn can keep the window above its lowest size.
    if (probing
        && (ticket.unqueued
            || ticket.startNanos - baseConfirmationNanos >= 2 * getIntervalNanos())) {
      probing = false;
      setBaseLatency(latencyNanos);
    }
    baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
    if (!probing && (ticket.unqueued || latencyNanos <= 2 * baseLatencyNanos)) {
      baseConfirmationNanos = nowNanos;
    }
  }

  /**
   * It rises in steps, because one request that met a pause would otherwise open the window wide.
   */
  private void setBaseLatency(long latencyNanos) {
    baseLatencyNanos = Math.min(latencyNanos, 2 * baseLatencyNanos + MIN_TARGET_DELAY_NANOS / 2);
  }

  private void finishInterval(long nowNanos) {
    // The first rate is too high after a pause, and the second one for a burst.
    double rate =
        Math.min(
            (double) intervalBytes / (nowNanos - intervalStartNanos),
            (double) intervalOverlapBytes / Math.max(1, intervalLatencyNanos));
    // A lower rate shows a lower capacity only if all requests were late.
    bytesPerNano =
        intervalMinLatencyNanos > getTargetDelayNanos()
            ? rate
            : Math.max(0.75 * bytesPerNano, rate);
    if (intervalUnqueuedLatencyNanos != NO_LATENCY) {
      setBaseLatency(intervalUnqueuedLatencyNanos);
    } else if (!probing && nowNanos - baseConfirmationNanos >= PROBE_INTERVAL_NANOS) {
      probing = true;
      baseConfirmationNanos = nowNanos;
    }
    intervalStartNanos = nowNanos;
    intervalBytes = 0;
    intervalOverlapBytes = 0;
    intervalLatencyNanos = 0;
    intervalMinLatencyNanos = NO_LATENCY;
    intervalUnqueuedLatencyNanos = NO_LATENCY;
  }
}
