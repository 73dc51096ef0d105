package io.flotilla.security;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one port that have not authenticated yet. A port at its limit closes one of
 * them for each new connection, so that callers without credentials cannot occupy it. Thread-safe.
 */
public final class UnauthenticatedChannels {
  private static final AttributeKey<Runnable> REMOVAL =
      AttributeKey.valueOf("unauthenticated-removal");
  private static final AttributeKey<Consumer<Duration>> GRACE_RENEWAL =
      AttributeKey.valueOf("unauthenticated-grace-renewal");

  private static final AttributeKey<Boolean> EVICTED = AttributeKey.valueOf("evicted");

  /** An address with this many more connections than a new channel's gets no grace period. */
  private static final int MAX_ADDRESS_LEAD = 16;

  private final long graceNanos;

  /** The ends of the grace periods, oldest channel first. No inner map is empty. */
  private final Map<InetAddress, SequencedMap<Channel, Long>> channelsByAddress = new HashMap<>();

  private int channelCount;

  /** Younger connections than {@code gracePeriod} stay, or a burst would finish no handshake. */
  public UnauthenticatedChannels(Duration gracePeriod) {
    graceNanos = gracePeriod.toNanos();
  }

  /** Has no effect on a channel that was never added. */
  public static void markAuthenticated(Channel channel) {
    Runnable removal = channel.attr(REMOVAL).getAndSet(null);
    if (removal != null) {
      removal.run();
    }
  }

  /** Lets the grace period of {@code channel} end {@code gracePeriod} from now. */
  public static void renewGracePeriod(Channel channel, Duration gracePeriod) {
    Consumer<Duration> renewal = channel.attr(GRACE_RENEWAL).get();
    if (renewal != null) {
      renewal.accept(gracePeriod);
    }
  }

  /** Returns whether {@link #tryMakeRoom} closes it. Final after {@link #markAuthenticated}. */
  public static boolean isEvicted(Channel channel) {
    return channel.hasAttr(EVICTED);
  }

  /** Counts {@code channel} until it is authenticated or closed. */
  public synchronized void addChannel(Channel channel) {
    InetAddress address = getAddress(channel);
    channelsByAddress
        .computeIfAbsent(address, _ -> new LinkedHashMap<>())
        .put(channel, System.nanoTime() + graceNanos);
    channelCount++;
    channel.attr(REMOVAL).set(() -> removeChannel(address, channel));
    channel.attr(GRACE_RENEWAL).set(period -> setGraceEnd(address, channel, period));
    channel.closeFuture().addListener(_ -> markAuthenticated(channel));
  }

  public synchronized int getChannelCount() {
    return channelCount;
  }

  /**
   * Closes the oldest connection of the address that has the most or, with {@code sameAddress}, of
   * that of {@code newChannel}. Returns false if there is none to close.
   */
  public boolean tryMakeRoom(Channel newChannel, boolean sameAddress) {
    Channel evicted = removeOldest(getAddress(newChannel), sameAddress);
    if (evicted != null) {
      var _ = evicted.close();
    }
    return evicted != null;
  }

  private synchronized @Nullable Channel removeOldest(InetAddress newAddress, boolean sameAddress) {
    InetAddress address =
        sameAddress
            ? newAddress
            : channelsByAddress.keySet().stream()
                .max(Comparator.comparingInt(this::countChannels))
                .orElse(newAddress);
    SequencedMap<Channel, Long> channels = channelsByAddress.get(address);
    if (channels == null) {
      return null;
    }
    long nowNanos = System.nanoTime();
    Channel oldest =
        channels.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue() >= 0)
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(
                channels.size() > countChannels(newAddress) + MAX_ADDRESS_LEAD
                    ? channels.firstEntry().getKey()
                    : null);
    if (oldest != null) {
      removeChannel(address, oldest);
      oldest.attr(EVICTED).set(true);
    }
    return oldest;
  }

  private synchronized void setGraceEnd(InetAddress address, Channel channel, Duration period) {
    SequencedMap<Channel, Long> channels = channelsByAddress.get(address);
    if (channels != null) {
      channels.replace(channel, System.nanoTime() + period.toNanos());
    }
  }

  private int countChannels(InetAddress address) {
    SequencedMap<Channel, Long> channels = channelsByAddress.get(address);
    return channels == null ? 0 : channels.size();
  }

  private synchronized void removeChannel(InetAddress address, Channel channel) {
    SequencedMap<Channel, Long> channels = channelsByAddress.get(address);
    if (channels != null && channels.remove(channel) != null) {
      channelCount--;
      if (channels.isEmpty()) {
        channelsByAddress.remove(address);
      }
    }
  }

  private static InetAddress getAddress(Channel channel) {
    return ((InetSocketAddress) channel.remoteAddress()).getAddress();
  }
}
