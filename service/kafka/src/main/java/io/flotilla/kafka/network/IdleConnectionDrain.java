package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Closes the idle connections of a node that is about to be switched off, spread over a period.
 * Each closure makes its client refresh its routes. Otherwise all clients would do that at once,
 * and after a loss of power an idle producer would keep its route until a request times out.
 *
 * <p>Confined to the node thread, except where a method says otherwise.
 */
public final class IdleConnectionDrain {
  private static final long INTERVAL_MILLIS = 20;
  private static final long MAX_PERIOD_MILLIS = 3000;

  /** A client that has just connected, or has got a response, is likely to send a request. */
  private static final long MIN_IDLE_NANOS = MILLISECONDS.toNanos(100);

  private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);

  /** The end of the period, or null before it has begun. */
  private @Nullable Long endNanos;

  /** Can be called on any thread. */
  public void addConnection(Connection connection) {
    channels.add(connection.getChannel());
  }

  /** Lets {@link #closeConnections} begin another period. */
  public void resetPeriod() {
    endNanos = null;
  }

  /** Returns whether there are connections whose period has not ended. */
  public boolean hasPendingConnections() {
    return !channels.isEmpty() && (endNanos == null || System.nanoTime() - endNanos < 0);
  }

  /** Begins the period, unless it has begun. Later connections stay open. */
  public void closeConnections() {
    if (endNanos != null) {
      return;
    }
    long periodMillis = Math.min(channels.size() * INTERVAL_MILLIS, MAX_PERIOD_MILLIS);
    for (Channel channel : channels) {
      BurstQueue.submitUnlessStopped(
          channel.eventLoop(), () -> scheduleClosure(channel, periodMillis));
    }
    endNanos = System.nanoTime() + MILLISECONDS.toNanos(periodMillis);
  }

  /**
   * The time follows from the client and the wall clock, so that the nodes of a shrink close the
   * connections of one client together, and cause one refresh.
   */
  private static void scheduleClosure(Channel channel, long periodMillis) {
    Connection connection = findConnection(channel);
    if (connection == null) {
      return;
    }
    long phaseMillis = HashCommon.murmurHash3(connection.getAccount().getIdentity().hashCode());
    long delayMillis = Math.floorMod(phaseMillis - System.currentTimeMillis(), periodMillis + 1);
    var _ = channel.eventLoop().schedule(() -> closeIfIdle(channel), delayMillis, MILLISECONDS);
  }

  private static void closeIfIdle(Channel channel) {
    Connection connection = findConnection(channel);
    if (connection != null && connection.isIdleSince(System.nanoTime() - MIN_IDLE_NANOS)) {
      connection.closeAfterResponses();
    }
  }

  /** Returns null for a channel that has closed, or has moved to another event loop. */
  private static @Nullable Connection findConnection(Channel channel) {
    return channel.eventLoop().inEventLoop() ? channel.pipeline().get(Connection.class) : null;
  }
}
