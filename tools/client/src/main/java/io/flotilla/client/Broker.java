package io.flotilla.client;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A node's address and recent failures, shared by all connections to it. Thread-safe. */
final class Broker {
  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long RESPONSE_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final Pattern ADDRESS = Pattern.compile("\\[?([^\\[\\]\\s]+)]?:(\\d{1,5})");

  private final HostLookup.Resolver resolver;
  private volatile InetSocketAddress address;
  private volatile HostLookup lookup;
  private volatile long suspectedUntilNanos = System.nanoTime();
  private long reconnectNanos = System.nanoTime();
  private volatile long responseNanos = System.nanoTime() - SUSPICION_NANOS;
  private volatile boolean leading;
  private volatile boolean refusedConnection;
  private volatile @Nullable String zone;

  Broker(String host, int port) {
    this(host, port, InetAddress::getAllByName);
  }

  Broker(String host, int port, HostLookup.Resolver resolver) {
    this.resolver = resolver;
    address = InetSocketAddress.createUnresolved(host, port);
    lookup = new HostLookup(host, resolver);
  }

  static List<Broker> parseBootstrapServers(String bootstrapServers) {
    List<Broker> brokers = new ArrayList<>();
    for (String server : bootstrapServers.split(",", -1)) {
      Matcher matcher = ADDRESS.matcher(server.strip());
      if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > 65535) {
        throw new IllegalArgumentException(
            "Invalid bootstrap address '%s': expected HOST:PORT".formatted(server));
      }
      brokers.add(new Broker(matcher.group(1), Integer.parseInt(matcher.group(2))));
    }
    return brokers;
  }

  InetSocketAddress getAddress() {
    return address;
  }

  synchronized void setAddress(String host, int port) {
    if (!host.equals(address.getHostString())) {
      lookup = new HostLookup(host, resolver);
    }
    address = InetSocketAddress.createUnresolved(host, port);
  }

  @Nullable String getZone() {
    return zone;
  }

  void setZone(@Nullable String zone) {
    this.zone = zone;
  }

  CompletableFuture<InetAddress> resolveAddress() {
    return lookup.resolveAddress();
  }

  /** Lets open connections notice that the host name has another address. */
  @SuppressWarnings("FutureReturnValueIgnored") // The lookup keeps its result.
  void repeatLookup() {
    lookup.resolveAddress();
  }

  boolean isAt(InetSocketAddress socketAddress) {
    return socketAddress.getPort() == address.getPort()
        && lookup.hasAddress(socketAddress.getAddress());
  }

  void recordResponse(long nowNanos) {
    // All event loops read this object, so it is not written for every response.
    if (nowNanos - responseNanos >= RESPONSE_RESOLUTION_NANOS) {
      responseNanos = nowNanos;
    }
  }

  /** Returns the time since the latest response on any connection. */
  long getSilenceNanos() {
    return System.nanoTime() - responseNanos;
  }

  /** Returns whether the node led one of the client's partitions after the latest refresh. */
  boolean isLeading() {
    return leading;
  }

  void setLeading(boolean leading) {
    this.leading = leading;
  }

  /** Returns whether the node has sent no response since its latest failure. */
  boolean isUnresponsive() {
    return suspectedUntilNanos - SUSPICION_NANOS - responseNanos > 0;
  }

  void recordFailure() {
    suspectedUntilNanos = System.nanoTime() + SUSPICION_NANOS;
  }

  synchronized void recordConnectFailure(boolean refused) {
    reconnectNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
    refusedConnection = refused;
  }

  /** Called when the node's port has accepted a connection. */
  synchronized void recordConnectSuccess() {
    if (refusedConnection) {
      refusedConnection = false;
      reconnectNanos = System.nanoTime();
    }
  }

  boolean hasRefusedConnection() {
    return refusedConnection;
  }

  boolean isSuspected() {
    return System.nanoTime() - suspectedUntilNanos < 0;
  }

  /**
   * Returns false shortly after a failed connect, so that thousands of producers do not all repeat
   * it. While the node refuses connections, only one caller per delay gets true.
   */
  synchronized boolean tryStartConnect() {
    long nowNanos = System.nanoTime();
    if (nowNanos - reconnectNanos < 0) {
      return false;
    }
    if (refusedConnection) {
      reconnectNanos = nowNanos + RECONNECT_DELAY_NANOS;
    }
    return true;
  }

  @Override
  public String toString() {
    return address.getHostString() + ":" + address.getPort();
  }
}
