package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.log.RequestSender;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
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

  private static final long MAX_POLL_INTERVAL_MILLIS = 8;

  /** From Linux's tcp_states.h. */
  private static final int TCP_ESTABLISHED = 1;

  /**
   * The response to the request, which is not written before a check has ended.
   *
   * @param isNext whether all earlier responses of the connection have been written
   */
  public record PendingResponse(byte firstByte, BooleanSupplier isNext) {}

  private final EpollSocketChannel channel;
  private final PendingResponse response;
  private final StallDetector stalls;
  private final Executor nodeThread;
  private final long arrivalNanos;
  private final long timeoutNanos;
  private @Nullable ConnectionProbe probe;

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

  @Override
  public long getQueuedNanos() {
    return System.nanoTime() - arrivalNanos;
  }

  @Override
  public void checkWaiting(Consumer<Boolean> callback) {
    Consumer<Boolean> completion =
        waiting -> BurstQueue.submitUnlessStopped(nodeThread, () -> callback.accept(waiting));
    BurstQueue.submitUnlessStopped(channel.eventLoop(), () -> pollConnection(1, completion));
  }

  private void pollConnection(long nextIntervalMillis, Consumer<Boolean> completion) {
    if (stalls.hasStalledSince(arrivalNanos) || getQueuedNanos() >= timeoutNanos) {
      completion.accept(false);
      return;
    }
    if (probe == null && channel.isActive() && response.isNext().getAsBoolean()) {
      probe = ConnectionProbe.sendProbe(channel, response.firstByte());
    }
    EpollTcpInfo socket = channel.isActive() ? channel.tcpInfo() : null;
    if (socket == null || socket.state() != TCP_ESTABLISHED) {
      completion.accept(false);
    } else if (probe != null && probe.isWritten() && socket.unacked() == 0) {
      completion.accept(true);
    } else {
      Runnable poll =
          () ->
              pollConnection(
                  Math.min(2 * nextIntervalMillis, MAX_POLL_INTERVAL_MILLIS), completion);
      var _ = channel.eventLoop().schedule(poll, nextIntervalMillis, MILLISECONDS);
    }
  }
}
