package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.log.RequestSender;
import io.flotilla.common.security.Authorization;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The client of a request on the Kafka or the admin port. It waits if its end of the connection is
 * still open. Some clients give up silently, so a stall of this process and a timeout count too.
 */
public final class ChannelSender implements RequestSender {
  /** Exceeds the error of {@code arrivalNanos} on a busy event loop. */
  private static final int MIN_TIMEOUT_MILLIS = 3_000;

  /** The default request timeout of most Kafka clients. */
  private static final int MAX_TIMEOUT_MILLIS = 30_000;

  /** The request holds its share of the node's memory budget meanwhile. */
  private static final long MAX_CHECK_NANOS = MILLISECONDS.toNanos(2_000);

  private static final long MAX_POLL_INTERVAL_MILLIS = 8;

  /** From Linux's tcp_states.h. */
  private static final int TCP_ESTABLISHED = 1;

  /**
   * The response to the request, which is not written before a check has ended.
   *
   * @param isNext whether all earlier responses of the connection have been written
   * @param needsProbe false if it is enough that the client acknowledges those responses
   */
  public record PendingResponse(byte firstByte, BooleanSupplier isNext, boolean needsProbe) {}

  /** The principal of a connection on the Kafka port. Event loop only. */
  public interface Access {
    /** Returns what the request that is being processed has used so far. */
    Authorization getAuthorization();

    /** Returns false if the principal has lost a permission since that request was admitted. */
    boolean confirmAccess();
  }

  /** The last acknowledgment that the checks of a connection have awaited. Event loop only. */
  static final class RecentAcknowledgment {
    private static final long VALIDITY_NANOS = MILLISECONDS.toNanos(250);

    private long expiryNanos = System.nanoTime();

    private boolean isValid() {
      return System.nanoTime() - expiryNanos < 0;
    }

    private void renew() {
      expiryNanos = System.nanoTime() + VALIDITY_NANOS;
    }
  }

  private final EpollSocketChannel channel;
  private final PendingResponse response;
  private final StallDetector stalls;
  private final Executor nodeThread;
  private final long arrivalNanos;
  private final long timeoutNanos;
  private long checkStartNanos;

  /** Counts against later changes, but not towards the request's timeout. */
  private long backdatingNanos;

  private boolean closesAtConflict;
  private @Nullable ConnectionProbe probe;
  private BooleanSupplier isMemoryContended = () -> false;
  private @Nullable RecentAcknowledgment acknowledgment;
  private @Nullable Authorization authorization;
  private @Nullable Access access;

  /** They share one series of polls, because a request can name thousands of groups. */
  private final List<Consumer<Boolean>> callbacks = new ArrayList<>();

  /**
   * Creates the sender of one request.
   *
   * @param stalls of the channel's event loop
   * @param arrivalNanos the earliest time at which the request can have arrived
   * @param timeoutMillis the client's own timeout, or at most 0 if it is unknown
   */
  public ChannelSender(
      Channel channel,
      PendingResponse response,
      StallDetector stalls,
      Executor nodeThread,
      long arrivalNanos,
      int timeoutMillis) {
    this.channel = (EpollSocketChannel) channel;
    this.response = response;
    this.stalls = stalls;
    this.nodeThread = nodeThread;
    this.arrivalNanos = arrivalNanos;
    timeoutNanos =
        MILLISECONDS.toNanos(
            timeoutMillis <= 0
                ? MAX_TIMEOUT_MILLIS
                : Math.clamp(timeoutMillis, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS));
  }

  /**
   * Lets one acknowledgment serve the requests that follow it closely. A client delays each
   * acknowledgment until its next send, so it would otherwise get only one answer per send.
   */
  ChannelSender shareAcknowledgment(RecentAcknowledgment shared) {
    acknowledgment = shared;
    return this;
  }

  /** While {@code condition} holds, the wait behind unread responses is limited too. */
  ChannelSender limitChecksWhile(BooleanSupplier condition) {
    isMemoryContended = condition;
    return this;
  }

  /** The client can have sent the request at any time from {@code earliestSendNanos} on. */
  ChannelSender backdateRequest(long earliestSendNanos) {
    backdatingNanos = Math.max(0, arrivalNanos - earliestSendNanos);
    closesAtConflict = true;
    return this;
  }

  public ChannelSender withAuthorization(@Nullable Authorization requestAuthorization) {
    authorization = requestAuthorization;
    return this;
  }

  /** The client controls how long a check takes, so the loss of a permission ends it. */
  ChannelSender requireAccess(@Nullable Access connectionAccess) {
    access = connectionAccess;
    return withAuthorization(access == null ? null : access.getAuthorization());
  }

  @Override
  public @Nullable Authorization findAuthorization() {
    return authorization;
  }

  @Override
  public long getQueuedNanos() {
    return System.nanoTime() - arrivalNanos + backdatingNanos;
  }

  @Override
  public void handleConflict() {
    if (closesAtConflict) {
      var _ = channel.close();
    }
  }

  @Override
  public void checkWaiting(Consumer<Boolean> callback) {
    BurstQueue.submitUnlessStopped(
        channel.eventLoop(),
        () -> {
          callbacks.add(callback);
          if (callbacks.size() == 1) {
            checkStartNanos = System.nanoTime();
            pollConnection(/* nextIntervalMillis= */ 1);
          }
        });
  }

  private void pollConnection(long nextIntervalMillis) {
    if (!channel.isActive()
        || (access != null && !access.confirmAccess())
        || stalls.hasStalledSince(arrivalNanos)
        || System.nanoTime() - arrivalNanos >= timeoutNanos) {
      completeChecks(false);
      return;
    }
    boolean isNext = probe != null || response.isNext().getAsBoolean();
    if (isNext && response.needsProbe() && probe == null) {
      probe = ConnectionProbe.sendProbe(channel, response.firstByte());
    }
    // A failed write closes the channel.
    EpollTcpInfo socket = findEstablishedSocket();
    if (socket == null) {
      completeChecks(false);
    } else if (probe == null && acknowledgment != null && acknowledgment.isValid()) {
      completeChecks(true);
    } else if (isNext && (probe == null || probe.isWritten()) && socket.unacked() == 0) {
      if (acknowledgment != null) {
        acknowledgment.renew();
      }
      completeChecks(true);
    } else if (System.nanoTime() - checkStartNanos >= MAX_CHECK_NANOS) {
      completeChecks(false);
    } else {
      if (!isNext && !isMemoryContended.getAsBoolean()) {
        checkStartNanos = System.nanoTime();
      }
      Runnable poll =
          () -> pollConnection(Math.min(2 * nextIntervalMillis, MAX_POLL_INTERVAL_MILLIS));
      var _ = channel.eventLoop().schedule(poll, nextIntervalMillis, MILLISECONDS);
    }
  }

  /** Returns null if either end has closed the connection. Event loop only. */
  @Nullable EpollTcpInfo findEstablishedSocket() {
    EpollTcpInfo socket = channel.isActive() ? channel.tcpInfo() : null;
    return socket != null && socket.state() == TCP_ESTABLISHED ? socket : null;
  }

  private void completeChecks(boolean waiting) {
    List<Consumer<Boolean>> completed = List.copyOf(callbacks);
    callbacks.clear();
    BurstQueue.submitUnlessStopped(
        nodeThread, () -> completed.forEach(callback -> callback.accept(waiting)));
  }
}
