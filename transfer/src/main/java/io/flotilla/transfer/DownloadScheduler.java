package io.flotilla.transfer;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * Gives each request that the pacer allows to a download: by priority, and in turns within one.
 * While there are downloads it polls them once per probe interval, so they need no timers.
 */
final class DownloadScheduler {
  private final Scheduler scheduler;
  private final Messenger messenger;
  private final TransferOptions options;
  private final DelayMonitor monitor;
  private final Pacer pacer;
  private final SourceHealth health;
  private final List<ArrayDeque<PacedDownload>> queues =
      Arrays.stream(Priority.values()).map(_ -> new ArrayDeque<PacedDownload>()).toList();
  private final Int2LongOpenHashMap inFlightBytesByNode = new Int2LongOpenHashMap();
  private long inFlightBytes;
  private long receivedBytes;
  private boolean ticking;
  private boolean waitingForRate;

  DownloadScheduler(
      Scheduler scheduler,
      Messenger messenger,
      TransferOptions options,
      DelayMonitor monitor,
      Pacer pacer,
      SourceHealth health) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.options = options;
    this.monitor = monitor;
    this.pacer = pacer;
    this.health = health;
  }

  @SuppressWarnings("EnumOrdinal") // The declaration order of Priority is its meaning.
  void addDownload(PacedDownload download, Priority priority) {
    queues.get(priority.ordinal()).add(download);
    if (ticking) {
      scheduler.execute(this::sendRequests);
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
    return pacer.createStatus(receivedBytes, ticking);
  }

  void addReceivedBytes(long byteCount) {
    receivedBytes += byteCount;
  }

  /** The window is per source, so that a silent one does not block the downloads from others. */
  boolean isWindowOpen(int nodeId) {
    return inFlightBytesByNode.get(nodeId) < pacer.getWindowBytes(nodeId);
  }

  /** Sends a request whose response has about {@code responseBytes}. */
  <Q, R> void call(
      int nodeId,
      Endpoint<Q, R> endpoint,
      Q request,
      int responseBytes,
      Messenger.Callback<R> callback) {
    pacer.recordRequest(responseBytes);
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

  /** Sends as many requests as rate and windows allow. */
  void sendRequests() {
    while (inFlightBytes < options.maxWindowBytes()) {
      long waitNanos = pacer.getWaitNanos();
      if (waitNanos > 0) {
        waitForRate(waitNanos);
        return;
      }
      if (queues.stream().noneMatch(this::sendNextRequest)) {
        pacer.recordUnusedRate();
        return;
      }
    }
    pacer.recordUnusedRate();
  }

  private boolean sendNextRequest(ArrayDeque<PacedDownload> queue) {
    for (int remainingCount = queue.size(); remainingCount > 0; remainingCount--) {
      PacedDownload download = queue.remove();
      queue.add(download);
      if (download.sendRequest(pacer.getChunkBytes())) {
        return true;
      }
    }
    return false;
  }

  private void waitForRate(long waitNanos) {
    if (!waitingForRate) {
      waitingForRate = true;
      scheduler.schedule(
          waitNanos,
          () -> {
            waitingForRate = false;
            sendRequests();
          });
    }
  }

  private void handleTick() {
    ticking = !queues.stream().allMatch(ArrayDeque::isEmpty);
    if (ticking) {
      pacer.adjustRate();
      sendRequests();
      scheduler.schedule(options.probeIntervalNanos(), this::handleTick);
    }
  }

  private void addInFlightBytes(int nodeId, int deltaBytes) {
    inFlightBytes += deltaBytes;
    inFlightBytesByNode.addTo(nodeId, deltaBytes);
  }
}
