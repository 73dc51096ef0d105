package io.flotilla.client;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Runs operations on one event loop and repeats them after transient failures. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Results are handled in callbacks.
final class OperationRunner {
  private final EventLoop eventLoop;
  private final Duration timeout;
  private final Set<CompletableFuture<?>> unfinishedResults = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  OperationRunner(EventLoop eventLoop, Duration timeout) {
    this.eventLoop = eventLoop;
    this.timeout = timeout;
  }

  @SuppressWarnings("UndefinedEquals") // CompletableFuture compares by identity.
  <T> CompletableFuture<T> runOperation(Supplier<CompletableFuture<T>> attempt) {
    var result = new CompletableFuture<T>();
    unfinishedResults.add(result);
    result.whenComplete((_, _) -> unfinishedResults.remove(result));
    if (closed) {
      result.completeExceptionally(new ClientException(FlotillaClient.CLOSED_REASON));
    } else {
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      eventLoop.execute(() -> runAttempt(attempt, result, new Backoff(), deadlineNanos));
    }
    return result;
  }

  void close() {
    closed = true;
    unfinishedResults.forEach(
        result -> result.completeExceptionally(new ClientException(FlotillaClient.CLOSED_REASON)));
  }

  private <T> void runAttempt(
      Supplier<CompletableFuture<T>> attempt,
      CompletableFuture<T> result,
      Backoff backoff,
      long deadlineNanos) {
    if (result.isDone()) {
      return;
    }
    attempt
        .get()
        .whenComplete(
            (value, failure) -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (cause == null) {
                result.complete(value);
              } else if (!(cause instanceof TransientException)) {
                result.completeExceptionally(cause);
              } else if (System.nanoTime() - deadlineNanos >= 0) {
                result.completeExceptionally(
                    new ClientException(
                        "Timed out after %d ms. %s"
                            .formatted(timeout.toMillis(), cause.getMessage())));
              } else {
                backoff.scheduleRetry(
                    eventLoop, () -> runAttempt(attempt, result, backoff, deadlineNanos));
              }
            });
  }
}
