package io.flotilla.client;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The addresses of one host. Lookups can block, so they have their own threads. Thread-safe. */
final class HostLookup {
  /** The name service. */
  interface Resolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  private static final long REPETITION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          new DefaultThreadFactory("flotilla-lookup", /* daemon= */ true));

  private final String host;
  private final Resolver resolver;
  private final @Nullable InetAddress literal;
  private volatile List<InetAddress> addresses = List.of();
  private @Nullable CompletableFuture<InetAddress> lookup;
  private long lookupNanos;

  HostLookup(String host, Resolver resolver) {
    this.host = host;
    this.resolver = resolver;
    this.literal = NetUtil.createInetAddressFromIpAddressString(host);
  }

  /** Returns the result of a lookup that is running or is less than a second old. */
  synchronized CompletableFuture<InetAddress> resolveAddress() {
    if (literal != null) {
      return CompletableFuture.completedFuture(literal);
    }
    if (lookup == null
        || (lookup.isDone() && System.nanoTime() - lookupNanos >= REPETITION_INTERVAL_NANOS)) {
      var result = new CompletableFuture<InetAddress>();
      lookup = result;
      lookupNanos = System.nanoTime();
      EXECUTOR.execute(() -> runLookup(result));
    }
    return lookup;
  }

  /** Returns whether the last successful lookup had {@code address}. */
  boolean hasAddress(InetAddress address) {
    return address.equals(literal) || addresses.contains(address);
  }

  private void runLookup(CompletableFuture<InetAddress> result) {
    try {
      addresses = List.of(resolver.resolveHost(host));
      result.complete(addresses.getFirst());
    } catch (UnknownHostException exception) {
      result.completeExceptionally(exception);
    }
  }
}
