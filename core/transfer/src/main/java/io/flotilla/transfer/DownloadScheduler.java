package io.flotilla.transfer;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each request that the pacer allows to a download: by priority, and in turns within one.
 * While there are downloads it polls them once per probe interval, so they need no timers.
 */
final class DownloadScheduler {
  /** Bounds the node thread's work per event when thousands of downloads wait for one source. */
  private static final int MAX_REFUSALS_PER_SCAN = 16;

  /** A request can have 64 small segments, and a window thousands. */
  private static final int MAX_REQUESTS_PER_TASK = 2;

  /** The memory budget has one window in flight, and one that is being verified and written. */
  private static final int WINDOWS_PER_MEMORY_BUDGET = 2;

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final TransferOptions options;
  private final DelayMonitor monitor;
  private final TransferRateLimiter rateLimiter;
  private final SourceHealth health;
  private final List<ArrayDeque<PacedDownload>> queues =
      Arrays.stream(Priority.values()).map(_ -> new ArrayDeque<PacedDownload>()).toList();
  private final Int2LongOpenHashMap inFlightBytesByNode = new Int2LongOpenHashMap();
  private long inFlightBytes;
  private long chargedBytes;
  private long receivedBytes;
  private boolean ticking;
  private boolean waitingForStore;
  private boolean sendScheduled;

  /** The time of the earliest pending wake-up. */
  private @Nullable Long wakeUpNanos;

  /** The shortest wait for the rate of a source in the current scan. */
  private long sourceWaitNanos;

  DownloadScheduler(
      Scheduler scheduler,
      Messenger messenger,
      TransferOptions options,
      DelayMonitor monitor,
      TransferRateLimiter rateLimiter,
      SourceHealth health) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.options = options;
    this.monitor = monitor;
    this.rateLimiter = rateLimiter;
    this.health = health;
  }

  @SuppressWarnings("EnumOrdinal") // The declaration order of Priority is its meaning.
  void addDownload(PacedDownload download, Priority priority) {
    queues.get(priority.ordinal()).add(download);
    if (ticking) {
      scheduleSend();
    } else {
      ticking = true;
      scheduler.execute(this::handleTick);
    }
  }

  void removeDownload(PacedDownload download) {
    queues.forEach(queue -> queue.remove(download));
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  TransferStatus getStatus() {
    return rateLimiter.createStatus(receivedBytes, ticking);
  }

  void addReceivedBytes(long byteCount) {
    receivedBytes += byteCount;
  }

  /** Returns whether a download may begin another chunk. Those that have begun always continue. */
  boolean hasFreeMemory() {
    return chargedBytes < WINDOWS_PER_MEMORY_BUDGET * options.maxWindowBytes();
  }

  /** Charges bytes of segments to the node's memory budget, or releases a negative amount. */
  void chargeMemory(long deltaBytes) {
    chargedBytes += deltaBytes;
  }

  /** The window is per source, so that a silent one does not block the downloads from others. */
  boolean isSourceReady(int nodeId) {
    if (inFlightBytesByNode.get(nodeId) >= rateLimiter.getWindowBytes(nodeId)) {
      return false;
    }
    long waitNanos = rateLimiter.getSourceWaitNanos(nodeId);
    if (waitNanos > 0) {
      sourceWaitNanos = Math.min(sourceWaitNanos, waitNanos);
    }
    return waitNanos <= 0;
  }

  int getChunkBytes(int nodeId) {
    return rateLimiter.getChunkBytes(nodeId);
  }

  double getUsedBytesPerSecond(int nodeId) {
    return rateLimiter.getUsedBytesPerSecond(nodeId);
  }

  double getSourceBytesPerSecond(int nodeId) {
    return rateLimiter.getSourceBytesPerSecond(nodeId);
  }

  /** Sends a request whose response has about {@code responseBytes}. */
  <Q, R> void call(
      int nodeId,
      Endpoint<Q, R> endpoint,
      Q request,
      int responseBytes,
      Messenger.Callback<R> callback) {
    rateLimiter.recordRequest(nodeId, responseBytes);
    addInFlightBytes(nodeId, responseBytes);
    messenger.call(
        nodeId,
        endpoint,
        request,
        options.requestTimeoutNanos(),
        response -> {
          addInFlightBytes(nodeId, -responseBytes);
          health.recordOutcome(nodeId, response != null);
          if (response != null) {
            monitor.recordChunk(nodeId);
          }
          callback.handleResponse(response);
          sendRequests();
        });
  }

  /** Records that a download has refused to send a request until the store makes progress. */
  void waitForStore() {
    waitingForStore = true;
  }

  void handleStoreProgress() {
    if (waitingForStore) {
      waitingForStore = false;
      sendRequests();
    }
  }

  /** Sends as many requests as rate and windows allow. */
  void sendRequests() {
    for (int requestCount = 0; inFlightBytes < options.maxWindowBytes(); requestCount++) {
      if (requestCount == MAX_REQUESTS_PER_TASK) {
        scheduleSend();
        return;
      }
      long waitNanos = rateLimiter.getWaitNanos();
      if (waitNanos > 0) {
        waitForRate(waitNanos);
        return;
      }
      sourceWaitNanos = Long.MAX_VALUE;
      if (queues.stream().noneMatch(this::sendNextRequest)) {
        waitForRate(sourceWaitNanos);
        return;
      }
    }
  }

  private void scheduleSend() {
    if (!sendScheduled) {
      sendScheduled = true;
      scheduler.execute(
          () -> {
            sendScheduled = false;
            sendRequests();
          });
    }
  }

  private boolean sendNextRequest(ArrayDeque<PacedDownload> queue) {
    int refusalCount = 0;
    for (int count = queue.size(); count > 0 && refusalCount < MAX_REFUSALS_PER_SCAN; count--) {
      PacedDownload download = queue.remove();
      queue.add(download);
      if (download.hasUnrequestedBytes()) {
        if (download.sendRequest()) {
          return true;
        }
        refusalCount++;
      }
    }
    return false;
  }

  /** A wait that outlasts a probe interval is left to the next tick. */
  private void waitForRate(long waitNanos) {
    if (waitNanos > options.probeIntervalNanos()) {
      return;
    }
    long dueNanos = scheduler.getNanoTime() + waitNanos;
    if (wakeUpNanos == null || dueNanos - wakeUpNanos < 0) {
      wakeUpNanos = dueNanos;
      scheduler.schedule(
          waitNanos,
          () -> {
            if (wakeUpNanos != null && wakeUpNanos == dueNanos) {
              wakeUpNanos = null;
              sendRequests();
            }
          });
    }
  }

  private void handleTick() {
    ticking = !queues.stream().allMatch(ArrayDeque::isEmpty);
    if (ticking) {
      rateLimiter.adjustRates();
      sendRequests();
      scheduler.schedule(options.probeIntervalNanos(), this::handleTick);
    }
  }

  private void addInFlightBytes(int nodeId, int deltaBytes) {
    inFlightBytes += deltaBytes;
    inFlightBytesByNode.addTo(nodeId, deltaBytes);
  }
}
