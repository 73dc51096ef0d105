package io.flotilla.bench.load;

import io.flotilla.client.Producer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs a generator on the event loop of its producers, so that an append crosses no threads.
 *
 * <p>With a poll interval the loop sleeps outside of epoll between iterations. Neither a due append
 * nor a response wakes it then, and that wait counts as latency
 * (journal/experiments/load-generator-cost.md).
 */
final class EventLoopSchedule {
  /** Lets the loop read responses while the generator is behind its schedule. */
  private static final int MAX_APPENDS_PER_ITERATION = 128;

  private static final long FULL_BUFFER_DELAY_MICROS = 1_000;

  /** Bounds the time until the loop notices that the run was stopped. */
  private static final long MAX_DELAY_MICROS = 50_000;

  private final AppendGenerator generator;
  private final Producer producer;
  private final Timeline timeline;
  private final long pollIntervalMicros;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private long lastIterationMicros;

  private EventLoopSchedule(RunContext context, AppendGenerator generator, Producer producer) {
    this.generator = generator;
    this.producer = producer;
    timeline = context.timeline;
    pollIntervalMicros = context.options.getPollIntervalMicros();
  }

  /** Completes when all appends are sent. {@code producer} is one of those of {@code generator}. */
  static CompletableFuture<Void> start(
      RunContext context, AppendGenerator generator, Producer producer) {
    var schedule = new EventLoopSchedule(context, generator, producer);
    schedule.scheduleIteration(-context.timeline.getNowMicros());
    return schedule.completion;
  }

  private void scheduleIteration(long delayMicros) {
    var _ =
        producer.getEventLoop().schedule(this::runIteration, delayMicros, TimeUnit.MICROSECONDS);
  }

  private void runIteration() {
    try {
      if (pollIntervalMicros > 0) {
        LockSupport.parkNanos(
            1000 * (lastIterationMicros + pollIntervalMicros - timeline.getNowMicros()));
      }
      lastIterationMicros = timeline.getNowMicros();
      boolean bufferFull = !sendDueAppends(lastIterationMicros);
      long nextMicros = generator.getNextScheduledMicros();
      if (nextMicros >= timeline.getEndMicros()) {
        completion.complete(null);
      } else if (bufferFull) {
        scheduleIteration(FULL_BUFFER_DELAY_MICROS);
      } else {
        long delayMicros = Math.min(nextMicros - timeline.getNowMicros(), MAX_DELAY_MICROS);
        scheduleIteration(delayMicros <= pollIntervalMicros ? 0 : delayMicros);
      }
    } catch (RuntimeException | Error failure) {
      completion.completeExceptionally(failure);
    }
  }

  /** Returns false if an append has to wait for space in the client's buffer. */
  private boolean sendDueAppends(long nowMicros) {
    long limitMicros = Math.min(nowMicros + 1, timeline.getEndMicros());
    for (int sentCount = 0;
        sentCount < MAX_APPENDS_PER_ITERATION
            && generator.getNextScheduledMicros() < limitMicros; ) {
      if (!generator.isNextAppendExpired(nowMicros)) {
        if (producer.isBufferNearlyFull()) {
          return false;
        }
        sentCount++;
      }
      generator.sendNextAppend();
    }
    return true;
  }
}
