package io.flotilla.transfer;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.transfer.TransferStatus.Limit;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Decides when a node may request a chunk. A request needs room in two rates: the receiver's, which
 * follows the local disk, and the source's, which follows the path to that source and its disk. So
 * one busy source does not slow the downloads from others. Requests below the guaranteed rate, the
 * live append rate plus a minimum, need no room in the source's rate. See
 * journal/decisions/transfer-pacing.md.
 */
final class TransferRateLimiter {
  private static final double NANOS_PER_SECOND = 1e9;

  /** The time for reading, verifying and storing a chunk that the window allows for. */
  private static final long SERVICE_NANOS = 10_000_000;

  /** A new rate starts at this multiple of the minimum. */
  private static final int INITIAL_RATE_FACTOR = 4;

  /** A source's lowest rate is the node's minimum divided by this. */
  private static final int SOURCES_PER_MIN_RATE = 4;

  /** The guaranteed rate makes up for a stall this long, such as one period of a CPU quota. */
  private static final long MAX_STALL_NANOS = 200_000_000;

  /** The requests in which the guaranteed bytes of one stall are sent. */
  private static final int CHUNKS_PER_STALL = 4;

  private static final double STALL_DECAY = 0.9;

  private final Scheduler scheduler;
  private final TransferOptions options;
  private final DelayMonitor monitor;
  private final LongSupplier liveBytesPerSecond;
  private final RequestSchedule guaranteedSchedule;
  private final Int2ObjectMap<AdaptiveRate> sourceRates = new Int2ObjectLinkedOpenHashMap<>();
  private final Map<Limit, Long> limitedNanos = new EnumMap<>(Limit.class);
  private AdaptiveRate receiverRate;
  private double maxBacklogRate;
  private double guaranteedRate;
  private long expeditedUntilNanos;
  private long lastAdjustmentNanos;

  /** The recent lateness of adjustments, which shows that the process does not run continuously. */
  private double stallNanos;

  private boolean paused;

  TransferRateLimiter(
      Scheduler scheduler,
      TransferOptions options,
      DelayMonitor monitor,
      LongSupplier liveBytesPerSecond) {
    this.scheduler = scheduler;
    this.options = options;
    this.monitor = monitor;
    this.liveBytesPerSecond = liveBytesPerSecond;
    for (Limit limit : Limit.values()) {
      limitedNanos.put(limit, 0L);
    }
    setMaxBytesPerSecond(options.maxBytesPerSecond());
    expeditedUntilNanos = scheduler.getNanoTime();
    lastAdjustmentNanos = scheduler.getNanoTime();
    guaranteedSchedule = new RequestSchedule(scheduler, MAX_STALL_NANOS);
    guaranteedRate = getMinBacklogRate();
    receiverRate = createRate();
  }

  /** Caps the rate above the live append rate. A value of 0 or less removes the cap. */
  void setMaxBytesPerSecond(long maxBytesPerSecond) {
    maxBacklogRate = maxBytesPerSecond > 0 ? (double) maxBytesPerSecond : getUncappedRate();
  }

  /** The network's delay still limits the rate, because heartbeats would be delayed too. */
  void expediteDownloads(long durationNanos) {
    boolean wasExpedited = isExpedited();
    expeditedUntilNanos = scheduler.getNanoTime() + durationNanos;
    if (!wasExpedited) {
      // New rates grow faster, and owe no wait for a request at the capped rate.
      receiverRate = createRate();
      sourceRates.clear();
    }
  }

  /** Called once per probe interval while there are downloads. */
  void adjustRates() {
    measureStall();
    monitor.probeDelays();
    paused = monitor.isPaused();
    long liveRate = liveBytesPerSecond.getAsLong();
    guaranteedRate = getMinBacklogRate() + liveRate;
    boolean expedited = isExpedited();
    double maxRate = getMaxBacklogRate() + liveRate;
    if (isExpired(receiverRate)) {
      receiverRate = createRate();
    }
    sourceRates.values().removeIf(this::isExpired);
    limitedNanos.merge(findLimit(maxRate), options.probeIntervalNanos(), Long::sum);
    if (paused) {
      receiverRate.skipInterval();
      sourceRates.values().forEach(AdaptiveRate::skipInterval);
      return;
    }
    receiverRate.adjustRate(
        !expedited && monitor.isLocalDiskCongested(), guaranteedRate, 0, maxRate);
    double fairRate = receiverRate.getUsedBytesPerSecond() / Math.max(1, sourceRates.size());
    double minSourceRate = getMinBacklogRate() / SOURCES_PER_MIN_RATE;
    sourceRates.forEach(
        (nodeId, rate) ->
            rate.adjustRate(
                expedited
                    ? monitor.isNetworkCongested(nodeId)
                    : monitor.findCongestion(nodeId) != null,
                minSourceRate,
                fairRate,
                maxRate));
  }

  TransferStatus createStatus(long receivedBytes, boolean downloading) {
    double sourceRate =
        sourceRates.values().stream().mapToDouble(AdaptiveRate::getBytesPerSecond).sum();
    long allowedRate = downloading ? (long) limitRate(sourceRate) : 0;
    return new TransferStatus(receivedBytes, allowedRate, new EnumMap<>(limitedNanos));
  }

  /** Returns the time until any request may be sent; 0 or less means now. */
  long getWaitNanos() {
    return Math.min(
        guaranteedSchedule.getWaitNanos(), paused ? Long.MAX_VALUE : receiverRate.getWaitNanos());
  }

  /** Returns the time until {@code nodeId} has room for a request; 0 or less means now. */
  long getSourceWaitNanos(int nodeId) {
    return Math.min(getSourceRate(nodeId).getWaitNanos(), guaranteedSchedule.getWaitNanos());
  }

  double getUsedBytesPerSecond(int nodeId) {
    return getSourceRate(nodeId).getUsedBytesPerSecond();
  }

  double getSourceBytesPerSecond(int nodeId) {
    return getSourceRate(nodeId).getBytesPerSecond();
  }

  void recordRequest(int nodeId, int requestBytes) {
    guaranteedSchedule.recordRequest(requestBytes, guaranteedRate);
    receiverRate.recordRequest(requestBytes);
    getSourceRate(nodeId).recordRequest(requestBytes);
  }

  /** A chunk occupies the path for about one burst. Its minimum is lower on a congested path. */
  int getChunkBytes(int nodeId) {
    int maxToMinRatio = getSourceRate(nodeId).hasSeenCongestion() ? 64 : 16;
    return Math.clamp(
        Math.max(
            getBytesIn(nodeId, RequestSchedule.BURST_NANOS), getStallBytes() / CHUNKS_PER_STALL),
        Math.max(1, options.chunkBytes() / maxToMinRatio),
        options.chunkBytes());
  }

  /** Returns the bytes that may be requested from {@code nodeId} and not received yet. */
  long getWindowBytes(int nodeId) {
    long latencyNanos = SERVICE_NANOS + 2 * monitor.getBaselineRoundTripNanos(nodeId);
    return Math.max(getBytesIn(nodeId, latencyNanos) + getStallBytes(), 2L * getChunkBytes(nodeId));
  }

  /** A longer gap is taken for a time without downloads. */
  private void measureStall() {
    long nowNanos = scheduler.getNanoTime();
    long latenessNanos = nowNanos - lastAdjustmentNanos - options.probeIntervalNanos();
    lastAdjustmentNanos = nowNanos;
    stallNanos =
        latenessNanos > MAX_STALL_NANOS
            ? 0
            : Math.max((double) latenessNanos, STALL_DECAY * stallNanos);
  }

  private long getStallBytes() {
    return (long) (guaranteedRate * stallNanos / NANOS_PER_SECOND);
  }

  private long getBytesIn(int nodeId, long durationNanos) {
    return (long) (limitRate(getSourceBytesPerSecond(nodeId)) * durationNanos / NANOS_PER_SECOND);
  }

  /** Returns the rate that results if the sources allow {@code sourceRate}. */
  private double limitRate(double sourceRate) {
    return Math.max(
        guaranteedRate, paused ? 0 : Math.min(sourceRate, receiverRate.getBytesPerSecond()));
  }

  private Limit findLimit(double maxRate) {
    if (paused) {
      return Limit.BASELINE_MEASUREMENT;
    }
    if (monitor.isLocalDiskCongested()) {
      return Limit.LOCAL_DISK;
    }
    boolean sourceRateInUse = false;
    for (Int2ObjectMap.Entry<AdaptiveRate> entry : sourceRates.int2ObjectEntrySet()) {
      Limit congestion = monitor.findCongestion(entry.getIntKey());
      if (congestion != null) {
        return congestion;
      }
      sourceRateInUse |= entry.getValue().isInUse();
    }
    if (!receiverRate.isInUse()) {
      return sourceRateInUse ? Limit.RAMP_UP : Limit.THROUGHPUT;
    }
    return receiverRate.getBytesPerSecond() < maxRate ? Limit.RAMP_UP : Limit.CONFIGURED_MAXIMUM;
  }

  private AdaptiveRate getSourceRate(int nodeId) {
    return sourceRates.computeIfAbsent(nodeId, _ -> createRate());
  }

  private AdaptiveRate createRate() {
    double initialRate = Math.min(INITIAL_RATE_FACTOR * getMinBacklogRate(), getMaxBacklogRate());
    return new AdaptiveRate(scheduler, Math.max(guaranteedRate, initialRate));
  }

  private boolean isExpired(AdaptiveRate rate) {
    return rate.getIdleNanos() > options.baselineIntervalNanos();
  }

  private boolean isExpedited() {
    return expeditedUntilNanos - scheduler.getNanoTime() > 0;
  }

  private double getMaxBacklogRate() {
    return isExpedited() ? Math.max(maxBacklogRate, getUncappedRate()) : maxBacklogRate;
  }

  private double getUncappedRate() {
    return options.maxWindowBytes() * NANOS_PER_SECOND / RequestSchedule.BURST_NANOS;
  }

  private double getMinBacklogRate() {
    return Math.min((double) options.minBytesPerSecond(), getMaxBacklogRate());
  }
}
