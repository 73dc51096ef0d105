package io.flotilla.kafka.network;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The I/O of one client event loop. While it is paced, the loop waits for the next tick, a timer or
 * a task instead of its sockets, so that a request causes no wake-up. It polls them whenever it is
 * awake, and waits only if none is ready, so pacing does not limit the rate of a large transfer.
 */
final class PacedIoHandler implements IoHandler {
  private static final IoHandlerContext NON_BLOCKING_CONTEXT =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long nowNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final IoHandler delegate;
  private final Executor eventLoop;
  private final BurstPacer pacer;
  private final int loopIndex;
  private volatile @Nullable Thread waitingThread;
  private @Nullable Runnable pendingHandOver;
  private List<Runnable> tailPolls = new ArrayList<>();
  private int lastEventCount;
  private boolean paced;

  PacedIoHandler(IoHandler delegate, Executor eventLoop, BurstPacer pacer) {
    this.delegate = delegate;
    this.eventLoop = eventLoop;
    this.pacer = pacer;
    loopIndex = pacer.ticks.addLoop();
  }

  /** Runs {@code handOver} at the next tick, or after the queued tasks if the loop is not paced. */
  void scheduleHandOver(Runnable handOver) {
    pendingHandOver = handOver;
    if (!paced) {
      eventLoop.execute(this::releaseBurst);
    }
  }

  /** Runs {@code poll} at the next tick for tail readers, or now if the loop is not paced. */
  void scheduleTailPoll(Runnable poll) {
    if (paced) {
      tailPolls.add(poll);
    } else {
      poll.run();
    }
  }

  @Override
  public int run(IoHandlerContext context) {
    boolean wasPaced = paced;
    paced = pacer.policy.isPaced(System.nanoTime());
    if (!paced) {
      if (wasPaced) {
        runTailPolls();
        releaseBurst();
      }
      return delegate.run(context);
    }
    if (lastEventCount == 0) {
      waitForTick(context);
    }
    boolean tickDue = pacer.ticks.getRemainingNanos(loopIndex, System.nanoTime()) == 0;
    lastEventCount = delegate.run(NON_BLOCKING_CONTEXT);
    if (tickDue) {
      if (pacer.ticks.isTailTickDue(loopIndex)) {
        runTailPolls();
      }
      runHandOver();
      if (pacer.ticks.finishTick(loopIndex)) {
        pacer.releaseBursts();
      }
    }
    return lastEventCount;
  }

  private void waitForTick(IoHandlerContext context) {
    // Set before the task queue is checked, so that a new task is either seen or ends the wait.
    waitingThread = Thread.currentThread();
    if (context.canBlock()) {
      long nowNanos = System.nanoTime();
      LockSupport.parkNanos(
          Math.min(
              pacer.ticks.getRemainingNanos(loopIndex, nowNanos), context.delayNanos(nowNanos)));
    }
    waitingThread = null;
  }

  private void runTailPolls() {
    List<Runnable> polls = tailPolls;
    tailPolls = new ArrayList<>();
    polls.forEach(Runnable::run);
  }

  private void releaseBurst() {
    runHandOver();
    pacer.releaseBursts();
  }

  private void runHandOver() {
    Runnable handOver = pendingHandOver;
    if (handOver != null) {
      pendingHandOver = null;
      handOver.run();
    }
  }

  @Override
  public void wakeup() {
    LockSupport.unpark(waitingThread);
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
