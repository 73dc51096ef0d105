package io.flotilla.server.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Resolves host names, and keeps the last addresses of each, so that an outage of the name service
 * delays no connection. Owned by the node thread.
 */
final class HostResolver implements AutoCloseable {
  private static final int MAX_THREAD_COUNT = 16;

  /** A blocking query of the name service. */
  interface NameService {
    InetAddress[] findAddresses(String host) throws UnknownHostException;
  }

  private final Executor nodeThread;
  private final NameService nameService;
  private final Map<String, List<InetAddress>> addressesByHost = new HashMap<>();
  private final Map<String, CompletableFuture<List<InetAddress>>> lookupsByHost = new HashMap<>();
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          MAX_THREAD_COUNT,
          MAX_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("resolver", /* daemon= */ true));

  HostResolver(Executor nodeThread, NameService nameService) {
    this.nodeThread = nodeThread;
    this.nameService = nameService;
    executor.allowCoreThreadTimeOut(true);
  }

  /**
   * Starts a lookup, and passes the last known addresses of {@code host} at once. Without any, it
   * passes the result of the lookup, which is empty after a failure.
   */
  void resolveHost(String host, Consumer<List<InetAddress>> callback) {
    CompletableFuture<List<InetAddress>> lookup =
        lookupsByHost.computeIfAbsent(host, this::startLookup);
    List<InetAddress> known = addressesByHost.get(host);
    if (known == null) {
      var _ = lookup.thenAccept(addresses -> nodeThread.execute(() -> callback.accept(addresses)));
    } else {
      callback.accept(known);
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private CompletableFuture<List<InetAddress>> startLookup(String host) {
    return CompletableFuture.supplyAsync(() -> findAddresses(host), executor)
        .thenApplyAsync(
            addresses -> {
              lookupsByHost.remove(host);
              if (!addresses.isEmpty()) {
                addressesByHost.put(host, addresses);
              }
              return addresses;
            },
            nodeThread);
  }

  private List<InetAddress> findAddresses(String host) {
    try {
      return List.of(nameService.findAddresses(host));
    } catch (UnknownHostException _) {
      return List.of();
    }
  }
}
