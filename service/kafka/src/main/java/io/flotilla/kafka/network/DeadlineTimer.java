package io.flotilla.kafka.network;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Expires the pipelined responses of one connection. One timer serves them all, and is set again
 * only when it fires or an earlier deadline arrives, so a request costs no timer operation.
 */
final class DeadlineTimer {
  private final EventExecutor eventLoop;
  private final Iterable<ResponseQueue.Entry> entries;
  private final Runnable expiryListener;
  private @Nullable Future<?> timer;
  private long timerDeadlineNanos;

  DeadlineTimer(
      EventExecutor eventLoop, Iterable<ResponseQueue.Entry> entries, Runnable expiryListener) {
    this.eventLoop = eventLoop;
    this.entries = entries;
    this.expiryListener = expiryListener;
  }

  void setTimeout(PipelinedResponse response, int timeoutMillis) {
    response.hasDeadline = true;
    response.deadlineNanos = response.arrivalNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    scheduleTimer(response.deadlineNanos);
  }

  void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  private void scheduleTimer(long deadlineNanos) {
    if (timer == null || deadlineNanos - timerDeadlineNanos < 0) {
      cancelTimer();
      timerDeadlineNanos = deadlineNanos;
      timer =
          eventLoop.schedule(
              this::expireResponses, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private void expireResponses() {
    timer = null;
    long nowNanos = System.nanoTime();
    for (ResponseQueue.Entry entry : entries) {
      if (entry instanceof PipelinedResponse response
          && response.hasDeadline
          && !response.complete) {
        response.expired = response.deadlineNanos - nowNanos <= 0;
        if (!response.expired) {
          scheduleTimer(response.deadlineNanos);
        }
      }
    }
    expiryListener.run();
  }
}
