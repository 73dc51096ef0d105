package io.flotilla.kafka.network;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes a busy event loop poll its sockets at an interval, as a network card coalesces interrupts.
 * A loop that blocks in epoll is woken for almost every request, and wakes the node thread as
 * often. Below {@link #MIN_EVENTS_PER_WINDOW} it adds no delay (journal/client-event-loops.md).
 */
public final class CoalescingIoHandler implements IoHandler {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** More than one event per interval, which a single client that waits cannot sustain. */
  private static final int MIN_EVENTS_PER_WINDOW = 60;

  private final IoHandler delegate;
  private volatile @Nullable Thread sleepingThread;
  private long windowStartNanos = System.nanoTime();
  private long lastPollNanos;
  private int windowEventCount;
  private boolean busy;

  private CoalescingIoHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  public static IoHandlerFactory createFactory(IoHandlerFactory delegateFactory) {
    return executor -> new CoalescingIoHandler(delegateFactory.newHandler(executor));
  }

  @Override
  public int run(IoHandlerContext context) {
    if (busy) {
      sleepUntilNextPoll(context);
    }
    lastPollNanos = System.nanoTime();
    int eventCount = delegate.run(context);
    windowEventCount += eventCount;
    long elapsedNanos = lastPollNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      busy = windowEventCount * WINDOW_NANOS >= MIN_EVENTS_PER_WINDOW * elapsedNanos;
      windowStartNanos = lastPollNanos;
      windowEventCount = 0;
    }
    return eventCount;
  }

  private void sleepUntilNextPoll(IoHandlerContext context) {
    // Set before the task queue is checked, so that a new task is either seen or ends the sleep.
    sleepingThread = Thread.currentThread();
    if (context.canBlock()) {
      LockSupport.parkNanos(lastPollNanos + POLL_INTERVAL_NANOS - System.nanoTime());
    }
    sleepingThread = null;
  }

  @Override
  public void wakeup() {
    LockSupport.unpark(sleepingThread);
    delegate.wakeup();
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
