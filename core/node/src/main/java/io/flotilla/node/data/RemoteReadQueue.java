package io.flotilla.node.data;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.storage.segment.ReadResult;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Bounds the bytes that the remote reads of one node have requested. The reads of one list of
 * sources get half the capacity, so that unreachable sources do not stop the reads from others.
 */
final class RemoteReadQueue {
  private static final long CAPACITY_BYTES = 32 << 20;
  private static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Waiter(
      long sizeBytes, long deadlineNanos, Runnable startTask, Consumer<ReadResult> callback) {}

  private static final class SourceQueue {
    final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    long usedBytes;
  }

  private final Scheduler scheduler;

  /** The least recently served first. */
  private final Map<List<Integer>, SourceQueue> queues = new LinkedHashMap<>();

  private long usedBytes;

  RemoteReadQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Passes the result of {@code read} to {@code callback}, or {@code OVERLOADED} if it has waited
   * too long to start.
   *
   * @param sizeBytes the largest possible result; positive
   * @param read reports one result in bounded time, and not before it has returned
   */
  void submitRead(
      long sizeBytes,
      List<Integer> sourceNodeIds,
      Consumer<Consumer<ReadResult>> read,
      Consumer<ReadResult> callback) {
    List<Integer> sources = sourceNodeIds.stream().sorted().toList();
    SourceQueue queue = queues.computeIfAbsent(sources, _ -> new SourceQueue());
    Consumer<ReadResult> finishRead =
        result -> {
          usedBytes -= sizeBytes;
          queue.usedBytes -= sizeBytes;
          queues.remove(sources);
          queues.put(sources, queue);
          startWaiters();
          callback.accept(result);
        };
    long deadlineNanos = scheduler.getNanoTime() + WAIT_TIMEOUT_NANOS;
    queue.waiters.add(
        new Waiter(sizeBytes, deadlineNanos, () -> read.accept(finishRead), callback));
    startWaiters();
  }

  /** Needs no timer, because a waiter implies a running read. */
  private void startWaiters() {
    long nowNanos = scheduler.getNanoTime();
    for (SourceQueue queue : queues.values()) {
      while (!queue.waiters.isEmpty() && nowNanos - queue.waiters.getFirst().deadlineNanos > 0) {
        Consumer<ReadResult> callback = queue.waiters.removeFirst().callback;
        scheduler.execute(
            () -> callback.accept(ReadResult.createFailure(ReadResult.Status.OVERLOADED)));
      }
      while (!queue.waiters.isEmpty()
          && usedBytes < CAPACITY_BYTES
          && queue.usedBytes < CAPACITY_BYTES / 2) {
        Waiter waiter = queue.waiters.removeFirst();
        usedBytes += waiter.sizeBytes;
        queue.usedBytes += waiter.sizeBytes;
        waiter.startTask.run();
      }
    }
    queues.values().removeIf(queue -> queue.waiters.isEmpty() && queue.usedBytes == 0);
  }
}
