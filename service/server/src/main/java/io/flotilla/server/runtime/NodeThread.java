package io.flotilla.server.runtime;

import io.flotilla.common.metrics.DurationHistogram;
import io.flotilla.common.runtime.IoExecutor.IoTask;
import io.flotilla.common.runtime.Scheduler;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The event loop that owns the protocol state and the peer sockets. Netty logs the exception of a
 * task and continues, so all node code runs through {@link #runGuarded}, which stops the node.
 */
public final class NodeThread implements Scheduler, AutoCloseable {
  /** Netty's default lets a busy task queue delay socket reads and timers for a second. */
  private static final long TASK_QUANTUM_MILLIS = 1;

  private final long startNanos = System.nanoTime();
  private final EventLoop eventLoop;
  private final Consumer<Throwable> fatalErrorHandler;
  private final CompletableFuture<Void> stopFuture = new CompletableFuture<>();
  private final DurationHistogram taskDurations = new DurationHistogram();

  /** {@code fatalErrorHandler} is called on the failing thread. No task starts afterwards. */
  public NodeThread(String name, Consumer<Throwable> fatalErrorHandler) {
    this.fatalErrorHandler = fatalErrorHandler;
    this.eventLoop =
        new SingleThreadIoEventLoop(
            null,
            new DefaultThreadFactory(name),
            EpollIoHandler.newFactory(),
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            TASK_QUANTUM_MILLIS);
    eventLoop
        .terminationFuture()
        .addListener(
            _ -> {
              if (!isStopped()) {
                failNode(new IllegalStateException("The event loop terminated: name=" + name));
              }
            });
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  /** Drops {@code task} if the node has stopped. */
  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException e) {
      if (!isStopped()) {
        throw e;
      }
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> future = eventLoop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  /**
   * Runs {@code task} at multiples of the interval, so that periodic tasks share their wake-ups.
   */
  @Override
  public void scheduleRepeatedly(long intervalNanos, Runnable task) {
    long delayNanos = intervalNanos - (getNanoTime() - startNanos) % intervalNanos;
    schedule(
        delayNanos,
        () -> {
          task.run();
          scheduleRepeatedly(intervalNanos, task);
        });
  }

  /** Runs {@code task} on the node thread and waits for it. Called on any other thread. */
  public <T> T callAndWait(IoTask<T> task) throws IOException {
    CompletableFuture<T> result = new CompletableFuture<>();
    execute(
        () -> {
          try {
            result.complete(task.run());
          } catch (IOException e) {
            result.completeExceptionally(e);
          }
        });
    CompletableFuture.anyOf(result, stopFuture).exceptionally(_ -> null).join();
    if (!result.isDone()) {
      throw new IOException("The node has stopped");
    }
    if (result.isCompletedExceptionally()) {
      throw (IOException) result.exceptionNow();
    }
    return result.join();
  }

  /** Runs {@code task} on the calling thread, unless the node has stopped. */
  public void runGuarded(Runnable task) {
    if (isStopped()) {
      return;
    }
    long taskStartNanos = System.nanoTime();
    try {
      task.run();
    } catch (Throwable e) {
      failNode(e);
    }
    if (eventLoop.inEventLoop()) {
      taskDurations.recordDuration(System.nanoTime() - taskStartNanos);
    }
  }

  /**
   * Returns how long each task, timer and peer frame has occupied the node thread. Call it there.
   */
  public DurationHistogram copyTaskDurations() {
    return taskDurations.createCopy();
  }

  /** Stops the node because of {@code cause}. Callable from any thread. */
  public void failNode(Throwable cause) {
    if (stopFuture.complete(null)) {
      fatalErrorHandler.accept(cause);
    }
  }

  public boolean isStopped() {
    return stopFuture.isDone();
  }

  /** Drops the queued tasks, closes all peer sockets and waits for the thread to end. */
  @Override
  public void close() {
    stopFuture.complete(null);
    eventLoop.shutdownGracefully(/* quietPeriod= */ 0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
