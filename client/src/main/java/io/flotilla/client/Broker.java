package io.flotilla.client;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's address and recent failures, shared by all connections to it. Thread-safe. */
final class Broker {
  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final Pattern ADDRESS = Pattern.compile("\\[?([^\\[\\]\\s]+)]?:(\\d{1,5})");

  private volatile InetSocketAddress address;
  private volatile long suspectedUntilNanos = System.nanoTime();
  private volatile long reconnectNanos = System.nanoTime();
  private volatile boolean refusedConnection;

  Broker(String host, int port) {
    address = InetSocketAddress.createUnresolved(host, port);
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

  void setAddress(String host, int port) {
    address = InetSocketAddress.createUnresolved(host, port);
  }

  void recordFailure() {
    suspectedUntilNanos = System.nanoTime() + SUSPICION_NANOS;
  }

  void recordConnectFailure(boolean refused) {
    reconnectNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
    refusedConnection = refused;
  }

  boolean hasRefusedConnection() {
    return refusedConnection;
  }

  boolean isSuspected() {
    return System.nanoTime() - suspectedUntilNanos < 0;
  }

  /** False shortly after a failed connect, so that thousands of producers do not all repeat it. */
  boolean isConnectAllowed() {
    return System.nanoTime() - reconnectNanos >= 0;
  }

  @Override
  public String toString() {
    return address.getHostString() + ":" + address.getPort();
  }
}
