package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Passes the Produce requests of one connection through the {@link AppendWindow} of its loop. */
final class AppendAdmission {
  /** Idempotent producers pipeline this many requests, so each has shared the waits of so many. */
  private static final int PIPELINE_DEPTH = 5;

  private final ConnectionGroup group;
  private final FrameBuffer input;
  private final Runnable serviceTask;
  private final Runnable grantTask = this::grantTurn;

  /** The account under which the request at the front waits for its turn, if it does. */
  private @Nullable ClientAccount waitingAccount;

  private boolean admitted;

  /** The requests, from the one at the front, that are admitted only to be refused. */
  private int sheddingCount;

  private long waitStartNanos;

  /** An estimate of the time since the client sent the request at the front. */
  private long ageNanos;

  private int receivingBytes;
  private @Nullable Future<?> receiveTimer;

  AppendAdmission(ConnectionGroup group, FrameBuffer input, Runnable serviceTask) {

    this.group = group;
    this.input = input;
    this.serviceTask = serviceTask;
  }

  /**
   * Returns whether the request at the front may be received and started. After returning false, it
   * services the connection again.
   */
  boolean tryAdmitRequest(ClientAccount account) {
    if (admitted || waitingAccount != null) {
      return admitted;
    }
    AppendWindow window = group.appendWindow;
    if (isShedding()) {
      admitted = true;
    } else if ((group.appendWaiters.isEmpty() && window.isOpen())
        || window.isWithinFairShare(account.windowBytes + input.getFrameLength())) {
      if (group.appendWaiters.hasOnlyOtherOwners(account)) {
        window.recordOvertaking(System.nanoTime());
      }
      ageNanos = 0;
      admitRequest();
    } else {
      waitingAccount = account;
      waitStartNanos = System.nanoTime();
      group.appendWaiters.addWaiter(account, grantTask);
    }
    return admitted;
  }

  /** Returns whether the request at the front waits for the window. */
  boolean isWaiting() {
    return waitingAccount != null;
  }

  boolean isShedding() {
    return sheddingCount > 0;
  }

  /** Called when the request at the front has started, and when the connection closes. */
  void endRequest() {
    admitted = false;
    sheddingCount = input.isEmpty() ? 0 : Math.max(0, sheddingCount - 1);
    if (input.isEmpty()) {
      ageNanos = 0;
    }
    if (waitingAccount != null) {
      group.appendWaiters.removeWaiter(waitingAccount, grantTask);
      waitingAccount = null;
    }
    if (receiveTimer != null) {
      receiveTimer.cancel(false);
      endReception();
    }
  }

  /**
   * A request that its client is about to repeat would be stored in vain, and the next one in the
   * queue would be as old. So it is refused, with those that were pipelined behind it.
   */
  private void grantTurn() {
    waitingAccount = null;
    ageNanos += System.nanoTime() - waitStartNanos - ageNanos / PIPELINE_DEPTH;
    int timeoutMillis = input.findProduceTimeoutMillis();
    if (timeoutMillis > 0
        && ageNanos > MILLISECONDS.toNanos(timeoutMillis) / 2
        && !group.appendWaiters.isEmpty()) {
      sheddingCount = PIPELINE_DEPTH;
      ageNanos = 0;
      admitted = true;
      serviceTask.run();
    } else {
      admitRequest();
      serviceTask.run();
    }
  }

  /** An incomplete request counts only briefly, so that slow senders cannot fill the window. */
  private void admitRequest() {
    admitted = true;
    if (!input.hasCompleteFrame()) {
      receivingBytes = input.getFrameLength();
      group.appendWindow.changeReceivingBytes(receivingBytes);
      long timeoutNanos = group.appendWindow.getTargetDelayNanos() / 2;
      receiveTimer = group.eventLoop.schedule(this::endReception, timeoutNanos, NANOSECONDS);
    }
  }

  private void endReception() {
    receiveTimer = null;
    group.appendWindow.changeReceivingBytes(-receivingBytes);
    group.scheduleAppendTurns();
  }
}
