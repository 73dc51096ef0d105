package io.flotilla.transfer;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.transfer.TransferStatus.Limit;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The download rate of a node: the live append rate, plus a backlog rate that grows while
 * foreground delays stay near their baseline and shrinks while they do not. Chunk size and window
 * follow it.
 */
final class Pacer {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double STARTUP_GROWTH = 1.15;
  private static final double GROWTH = 1.02;
  private static final double REDUCTION = 0.96;

  /** A chunk occupies the link for about this long, and a late timer is made up for this long. */
  private static final long BURST_NANOS = 2_000_000;

  /** The time for reading, verifying and storing a chunk that the window allows for. */
  private static final long SERVICE_NANOS = 10_000_000;

  private final Scheduler scheduler;
  private final TransferOptions options;
  private final DelayMonitor monitor;
  private final LongSupplier liveBytesPerSecond;
  private final double maxBacklogRate;
  private final double minBacklogRate;
  private final Map<Limit, Long> limitedNanos = new EnumMap<>(Limit.class);
  private double backlogRate;

  /** Bytes per second, fixed for one probe interval. */
  private double totalRate;

  private boolean startingUp = true;
  private boolean rateUnused;
  private long nextRequestNanos;
  private long lastRequestNanos;

  Pacer(
      Scheduler scheduler,
      TransferOptions options,
      DelayMonitor monitor,
      LongSupplier liveBytesPerSecond) {
    this.scheduler = scheduler;
    this.options = options;
    this.monitor = monitor;
    this.liveBytesPerSecond = liveBytesPerSecond;
    double windowRate = options.maxWindowBytes() * NANOS_PER_SECOND / BURST_NANOS;
    maxBacklogRate =
        options.maxBytesPerSecond() > 0 ? (double) options.maxBytesPerSecond() : windowRate;
    minBacklogRate = Math.min((double) options.minBytesPerSecond(), maxBacklogRate);
    backlogRate = minBacklogRate;
    totalRate = minBacklogRate;
    nextRequestNanos = scheduler.getNanoTime();
    lastRequestNanos = nextRequestNanos;
    for (Limit limit : Limit.values()) {
      limitedNanos.put(limit, 0L);
    }
  }

  /** Called once per probe interval while there are downloads. */
  void adjustRate() {
    Limit congestion = monitor.probeCongestion();
    boolean congested = congestion != null;
    boolean paused = monitor.isPaused();
    limitedNanos.merge(findLimit(congestion, paused), options.probeIntervalNanos(), Long::sum);
    if (scheduler.getNanoTime() - lastRequestNanos > options.baselineIntervalNanos()) {
      backlogRate = minBacklogRate;
      startingUp = true;
    } else if (congested && !paused) {
      backlogRate = Math.max(minBacklogRate, backlogRate * REDUCTION);
      startingUp = false;
    } else if (!rateUnused && !paused) {
      // Only a rate that is in use has shown that there is room for more.
      backlogRate = Math.min(maxBacklogRate, backlogRate * (startingUp ? STARTUP_GROWTH : GROWTH));
    }
    rateUnused = false;
    totalRate = (paused ? minBacklogRate : backlogRate) + liveBytesPerSecond.getAsLong();
  }

  /** Returns the time until the next request may be sent; 0 or less means now. */
  long getWaitNanos() {
    return nextRequestNanos - scheduler.getNanoTime();
  }

  void recordRequest(int requestBytes) {
    long nowNanos = scheduler.getNanoTime();
    long durationNanos = (long) (requestBytes * NANOS_PER_SECOND / totalRate);
    lastRequestNanos = nowNanos;
    nextRequestNanos = nowNanos + Math.max(getWaitNanos(), -BURST_NANOS) + durationNanos;
  }

  /** Records that no request can be sent now. That forfeits rate once it outlasts a burst. */
  void recordUnusedRate() {
    rateUnused |= getWaitNanos() < -BURST_NANOS;
  }

  int getChunkBytes() {
    return Math.clamp(
        getBytesIn(BURST_NANOS), Math.max(1, options.chunkBytes() / 8), options.chunkBytes());
  }

  /** Returns the bytes that may be requested from {@code nodeId} and not received yet. */
  long getWindowBytes(int nodeId) {
    long latencyNanos = SERVICE_NANOS + 2 * monitor.getBaselineRoundTripNanos(nodeId);
    return Math.max(getBytesIn(latencyNanos), 2L * getChunkBytes());
  }

  TransferStatus createStatus(long receivedBytes, boolean downloading) {
    return new TransferStatus(
        receivedBytes, downloading ? (long) totalRate : 0, new EnumMap<>(limitedNanos));
  }

  private Limit findLimit(@Nullable Limit congestion, boolean paused) {
    if (paused) {
      return Limit.BASELINE_MEASUREMENT;
    }
    if (congestion != null) {
      return congestion;
    }
    if (rateUnused) {
      return Limit.THROUGHPUT;
    }
    return backlogRate < maxBacklogRate ? Limit.RAMP_UP : Limit.CONFIGURED_MAXIMUM;
  }

  private long getBytesIn(long durationNanos) {
    return (long) (totalRate * durationNanos / NANOS_PER_SECOND);
  }
}
