package io.flotilla.transfer;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.transfer.TransferProtocol.ProbeResponse;
import io.flotilla.transfer.TransferStatus.Limit;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches the delays that transfers can cause: the local WAL's fsync latency, and the control-lane
 * round trip and WAL fsync latency of each node that is sending data.
 */
final class DelayMonitor {
  private static final int PAUSES_PER_INTERVAL = 25;

  /** Probes continue for this many intervals after a chunk, which covers the lowest rate's gaps. */
  private static final int PROBES_PER_CHUNK = 20;

  /** A link on which the foreground alone queues for longer has no spare capacity. */
  private static final long MAX_LINK_QUEUE_NANOS = 10_000_000;

  /** The queue of other transfers drains only briefly. */
  private static final int EARLY_LINK_SAMPLE_COUNT = 5;

  /**
   * Fsyncs vary so much that the lowest median of fewer would be far below their normal latency.
   */
  private static final int EARLY_DISK_SAMPLE_COUNT = 15;

  private final class Peer {
    final DelaySignal roundTrip =
        new DelaySignal(MAX_LINK_QUEUE_NANOS, options.targetDelayNanos(), EARLY_LINK_SAMPLE_COUNT);
    final DelaySignal fsyncLatency = createDiskSignal();
    long lastChunkNanos;
    boolean probing;
    boolean slowNetwork;
    @Nullable Limit congestion;
  }

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final TransferOptions options;
  private final LongSupplier fsyncLatencyNanos;
  private final Int2ObjectMap<Peer> peers = new Int2ObjectLinkedOpenHashMap<>();
  private DelaySignal localFsyncLatency;
  private boolean localDiskCongested;
  private long lastProbeNanos;

  DelayMonitor(
      Scheduler scheduler,
      Messenger messenger,
      TransferOptions options,
      LongSupplier fsyncLatencyNanos) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.options = options;
    this.fsyncLatencyNanos = fsyncLatencyNanos;
    this.localFsyncLatency = createDiskSignal();
    this.lastProbeNanos = scheduler.getNanoTime();
  }

  /**
   * Returns whether transfers pause for a measurement of the baseline. Pauses follow the wall
   * clock, so that all nodes pause together and none takes the queues of the others for normal.
   */
  boolean isPaused() {
    long intervalMillis = options.baselineIntervalNanos() / 1_000_000;
    return Math.floorMod(scheduler.getWallClockMillis(), intervalMillis)
        < intervalMillis / PAUSES_PER_INTERVAL;
  }

  void recordChunk(int nodeId) {
    peers.computeIfAbsent(nodeId, _ -> new Peer()).lastChunkNanos = scheduler.getNanoTime();
  }

  long getBaselineRoundTripNanos(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer == null ? 0 : peer.roundTrip.getBaselineNanos();
  }

  boolean isLocalDiskCongested() {
    return localDiskCongested;
  }

  /** Returns the congestion on the path to a source or on its disk, if the samples show any. */
  @Nullable Limit findCongestion(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer == null ? null : peer.congestion;
  }

  boolean isNetworkCongested(int nodeId) {
    Peer peer = peers.get(nodeId);
    return peer != null && peer.congestion != null && peer.slowNetwork;
  }

  /** Takes the next samples. */
  void probeDelays() {
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos - lastProbeNanos > options.baselineIntervalNanos()) {
      localFsyncLatency = createDiskSignal();
    }
    lastProbeNanos = nowNanos;
    peers
        .values()
        .removeIf(peer -> nowNanos - peer.lastChunkNanos > options.baselineIntervalNanos());
    localDiskCongested = sampleDelay(localFsyncLatency, fsyncLatencyNanos.getAsLong());
    for (Int2ObjectMap.Entry<Peer> entry : peers.int2ObjectEntrySet()) {
      Peer peer = entry.getValue();
      if (nowNanos - peer.lastChunkNanos <= PROBES_PER_CHUNK * options.probeIntervalNanos()) {
        sendProbe(entry.getIntKey(), peer, nowNanos);
      } else {
        peer.congestion = null;
      }
    }
  }

  private void sendProbe(int nodeId, Peer peer, long nowNanos) {
    if (!peer.probing) {
      peer.probing = true;
      messenger.call(
          nodeId,
          TransferProtocol.PROBE,
          new Endpoint.Empty(),
          options.readTimeoutNanos(),
          response -> handleProbeResponse(peer, scheduler.getNanoTime() - nowNanos, response));
    }
  }

  private void handleProbeResponse(
      Peer peer, long roundTripNanos, @Nullable ProbeResponse response) {
    peer.probing = false;
    peer.slowNetwork = sampleDelay(peer.roundTrip, roundTripNanos);
    boolean slowDisk =
        response != null && sampleDelay(peer.fsyncLatency, response.fsyncLatencyNanos());
    peer.congestion = slowDisk ? Limit.SOURCE_DISK : peer.slowNetwork ? Limit.NETWORK : null;
  }

  private boolean sampleDelay(DelaySignal signal, long delayNanos) {
    signal.addSample(delayNanos, isPaused());
    return signal.isElevated();
  }

  private DelaySignal createDiskSignal() {
    return new DelaySignal(Long.MAX_VALUE, options.targetDelayNanos(), EARLY_DISK_SAMPLE_COUNT);
  }
}
