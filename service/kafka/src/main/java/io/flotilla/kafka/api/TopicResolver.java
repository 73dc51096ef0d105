package io.flotilla.kafka.api;

import io.flotilla.kafka.network.Connection;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks the catalog about topics that the local view lacks. Requests share a refresh, but only one
 * that starts after they arrived, since the topic may have been created just before. Thread-safe.
 */
public final class TopicResolver {
  private static final long MIN_REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Backend backend;
  private final ScheduledExecutorService timer;
  private final Duration refreshTimeout;

  /**
   * The result of the refresh that has not started yet. If it times out behind a slow refresh, it
   * stays here, so that further requests are answered at once.
   */
  private @Nullable CompletableFuture<Boolean> nextRefresh;

  private boolean refreshRunning;
  private long lastStartNanos = System.nanoTime() - MIN_REFRESH_INTERVAL_NANOS;

  public TopicResolver(Backend backend, ScheduledExecutorService timer, Duration refreshTimeout) {
    this.backend = backend;
    this.timer = timer;
    this.refreshTimeout = refreshTimeout;
  }

  /**
   * Calls {@code continuation} at once if the current view satisfies {@code isComplete}, and
   * otherwise after a refresh, unless the connection has closed.
   */
  public void resolveTopics(
      Request request, Predicate<TopicLookup> isComplete, Consumer<TopicLookup> continuation) {
    var lookup = new TopicLookup(backend.getView(), /* confirmed= */ false);
    if (isComplete.test(lookup)) {
      continuation.accept(lookup);
    } else {
      refreshTopics(
          request.getConnection(),
          refreshed -> request.runIfOpen(() -> continuation.accept(refreshed)));
    }
  }

  /** Calls {@code continuation} on the event loop of {@code connection}, even if it has closed. */
  public void refreshTopics(Connection connection, Consumer<TopicLookup> continuation) {
    var _ =
        getNextRefresh()
            .thenAccept(
                confirmed ->
                    connection.submitFromOtherThread(
                        () -> continuation.accept(new TopicLookup(backend.getView(), confirmed))));
  }

  private synchronized CompletableFuture<Boolean> getNextRefresh() {
    if (nextRefresh == null) {
      nextRefresh =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(false, refreshTimeout.toMillis(), TimeUnit.MILLISECONDS);
      if (!refreshRunning) {
        scheduleRefresh();
      }
    }
    return nextRefresh;
  }

  private void scheduleRefresh() {
    long delayNanos = lastStartNanos + MIN_REFRESH_INTERVAL_NANOS - System.nanoTime();
    var _ = timer.schedule(this::startRefresh, delayNanos, TimeUnit.NANOSECONDS);
  }

  private synchronized void startRefresh() {
    CompletableFuture<Boolean> result = Objects.requireNonNull(nextRefresh);
    nextRefresh = null;
    refreshRunning = true;
    lastStartNanos = System.nanoTime();
    // The waiters are notified on the timer thread, to keep that work off the node thread.
    var reply = new CompletableFuture<Boolean>();
    var _ = reply.thenAcceptAsync(confirmed -> finishRefresh(result, confirmed), timer);
    backend.nodeThread().execute(() -> backend.topicService().refreshTopics(reply::complete));
  }

  private synchronized void finishRefresh(CompletableFuture<Boolean> result, boolean confirmed) {
    refreshRunning = false;
    if (nextRefresh != null) {
      scheduleRefresh();
    }
    result.complete(confirmed);
  }
}
