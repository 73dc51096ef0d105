package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Passes the Produce requests of one connection through the {@link AppendWindow} of its loop. */
final class AppendAdmission {
  /** Idempotent producers pipeline this many requests, so each has shared the waits of so many. */
  private static final int PIPELINE_DEPTH = 5;

  private final Connection connection;
  private final ConnectionGroup group;
  private final FrameBuffer input;
  private final Runnable serviceTask;
  private final Runnable grantTask = this::grantTurn;

  /** The account under which the request at the front waits for its turn, if it does. */
  private @Nullable ClientAccount waitingAccount;

  private boolean admitted;
  private long waitStartNanos;

  /** An estimate of the time since the client sent the request at the front. */
  private long ageNanos;

  private int receivingBytes;
  private @Nullable Future<?> receiveTimer;

  AppendAdmission(
      Connection connection, ConnectionGroup group, FrameBuffer input, Runnable serviceTask) {
    this.connection = connection;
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
    if ((group.appendWaiters.isEmpty() && window.isOpen())
        || window.isWithinFairShare(account.appendBudget.getUsedBytes() + input.getFrameLength())) {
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

  /** Called when the request at the front has started, and when the connection closes. */
  void endRequest() {
    admitted = false;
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
   * queue would be as old. So it yields to the others.
   */
  private void grantTurn() {
    waitingAccount = null;
    ageNanos += System.nanoTime() - waitStartNanos - ageNanos / PIPELINE_DEPTH;
    int timeoutMillis = input.findProduceTimeoutMillis();
    if (timeoutMillis > 0
        && ageNanos > MILLISECONDS.toNanos(timeoutMillis) / 4 * 3
        && !group.appendWaiters.isEmpty()) {
      group.logClosure(
          connection.getChannel().remoteAddress(),
          "The node is overloaded, and a request has waited for most of timeoutMs="
              + timeoutMillis);
      connection.closeAfterResponses();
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
