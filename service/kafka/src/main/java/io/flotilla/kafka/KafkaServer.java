package io.flotilla.kafka;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.quota.ClientRanking;
import io.flotilla.common.quota.ClientUsage;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.ForwardingStatus;
import io.flotilla.kafka.api.TopicResolver;
import io.flotilla.kafka.batch.BackgroundRecordParser;
import io.flotilla.kafka.dispatch.ApiHandlers;
import io.flotilla.kafka.network.BurstPacer;
import io.flotilla.kafka.network.ConnectionAcceptor;
import io.flotilla.kafka.network.ConnectionGroup;
import io.flotilla.kafka.network.LowPriorityThreadFactory;
import io.flotilla.kafka.network.SharedBudgets;
import io.flotilla.kafka.quota.QuotaTable;
import io.flotilla.security.NodeTls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the Kafka wire protocol for one node, on its own event loops. */
public final class KafkaServer implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 8192;
  private static final int MAX_ACCEPT_COUNT_PER_POLL = 64;
  private static final int KEEPALIVE_IDLE_SECONDS = 60;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 2;

  /** The handshake loops together get this fraction of each memory budget of the serving loops. */
  private static final int HANDSHAKE_BUDGET_DIVISOR = 8;

  /** Accept the connections and, with TLS, keep them until they have authenticated. */
  private final EventLoopGroup handshakeLoops;

  private final EventLoopGroup eventLoops;
  private final ExecutorService validationExecutor;
  private final ConnectionAcceptor acceptor;
  private final Channel listener;
  private final Backend backend;
  private final List<ConnectionGroup> groups;

  private KafkaServer(
      EventLoopGroup handshakeLoops,
      EventLoopGroup eventLoops,
      ExecutorService validationExecutor,
      ConnectionAcceptor acceptor,
      Channel listener,
      Backend backend,
      List<ConnectionGroup> groups) {
    this.handshakeLoops = handshakeLoops;
    this.eventLoops = eventLoops;
    this.validationExecutor = validationExecutor;
    this.acceptor = acceptor;
    this.listener = listener;
    this.backend = backend;
    this.groups = groups;
  }

  /**
   * Binds {@code listenAddress} and starts serving. Blocks, so do not call it on an event loop.
   *
   * @param nodeThread runs tasks in submission order, also those submitted from the node thread;
   *     the services are called only there
   * @param consumerGroups if null, a consumer group request closes its connection
   * @param clusterViews called on any thread; returns the same instance until the view changes
   * @param tls null for a server without encryption, authentication and ACLs
   */
  public static KafkaServer start(
      InetSocketAddress listenAddress,
      Executor nodeThread,
      LogService logService,
      TopicService topicService,
      @Nullable ConsumerGroupService consumerGroups,
      Supplier<ClusterView> clusterViews,
      int localNodeId,
      @Nullable NodeTls tls,
      KafkaServerOptions options)
      throws IOException {
    var pacer = new BurstPacer(nodeThread, logService::getSyncLatencyNanos);
    var eventLoops =
        new MultiThreadIoEventLoopGroup(
            options.eventLoopCount(),
            new DefaultThreadFactory("kafka-network"),
            pacer.createFactory(EpollIoHandler.newFactory()));
    var handshakeLoops =
        new MultiThreadIoEventLoopGroup(
            tls == null ? 1 : options.handshakeThreadCount(),
            tls == null
                ? new DefaultThreadFactory("kafka-accept")
                : new LowPriorityThreadFactory("kafka-handshake"),
            EpollIoHandler.newFactory());
    // The queue is bounded by the budgets of pending appends and of lookups by timestamp.
    ExecutorService validationExecutor =
        Executors.newFixedThreadPool(
            options.validationThreadCount(),
            new DefaultThreadFactory("kafka-validation", /* daemon= */ true));
    var acceptor = new ConnectionAcceptor(options.connectionLimits(), tls);
    var backend =
        new Backend(
            nodeThread,
            logService,
            topicService,
            consumerGroups,
            clusterViews,
            localNodeId,
            new ForwardingStatus(acceptor::getConnectionCount));
    var recordParser =
        new BackgroundRecordParser(
            validationExecutor, nodeThread, options.apiLimits().maxDecompressedBatchBytes());
    nodeThread.execute(() -> logService.serveForwardedRequests(recordParser));
    nodeThread.execute(() -> logService.setDrainListener(backend.forwardingStatus()));
    var topicResolver =
        new TopicResolver(backend, eventLoops.next(), options.topicRefreshTimeout());
    var handlers =
        new ApiHandlers(
            backend, options.apiLimits(), topicResolver, validationExecutor, recordParser);
    var sharedBudgets = SharedBudgets.createBudgets(options.connectionLimits());
    var quotaTable = new QuotaTable(backend::listQuotas);
    BiFunction<EventExecutor, Integer, ConnectionGroup> groupFactory =
        (eventLoop, groupCount) ->
            new ConnectionGroup(
                eventLoop,
                nodeThread,
                pacer,
                options.connectionLimits(),
                sharedBudgets,
                quotaTable,
                groupCount);
    List<ConnectionGroup> groups = new ArrayList<>();
    for (EventExecutor eventLoop : eventLoops) {
      groups.add(groupFactory.apply(eventLoop, options.eventLoopCount()));
      acceptor.addServingGroup(groups.getLast(), handlers.createProcessorFactory());
    }
    if (tls != null) {
      for (EventExecutor eventLoop : handshakeLoops) {
        acceptor.addGroup(
            groupFactory.apply(
                eventLoop, HANDSHAKE_BUDGET_DIVISOR * options.handshakeThreadCount()),
            handlers.createProcessorFactory());
      }
    }
    ChannelFuture binding =
        createBootstrap(acceptor)
            .group(handshakeLoops, tls == null ? eventLoops : handshakeLoops)
            .bind(listenAddress)
            .awaitUninterruptibly();
    var server =
        new KafkaServer(
            handshakeLoops,
            eventLoops,
            validationExecutor,
            acceptor,
            binding.channel(),
            backend,
            groups);
    if (!binding.isSuccess()) {
      server.close();
      throw new IOException(
          "Cannot listen for Kafka clients on %s:%d: %s"
              .formatted(
                  listenAddress.getHostString(),
                  listenAddress.getPort(),
                  binding.cause().getMessage()),
          binding.cause());
    }
    return server;
  }

  static ServerBootstrap createBootstrap(ChannelHandler acceptor) {
    return new ServerBootstrap()
        .channel(EpollServerSocketChannel.class)
        .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
        .option(ChannelOption.SO_REUSEADDR, true)
        // With Netty's default, an epoll listener accepts one connection per loop iteration.
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(MAX_ACCEPT_COUNT_PER_POLL))
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS)
        // A producer with acks=0 closes its socket without waiting for its requests to be read.
        .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
        .childHandler(acceptor);
  }

  public InetSocketAddress getLocalAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Callable from any thread. */
  public int getConnectionCount() {
    return acceptor.getConnectionCount();
  }

  public int getMaxConnectionCount() {
    return acceptor.getMaxConnectionCount();
  }

  /** Passes the busiest clients to {@code callback} on the node thread, unless the server stops. */
  public void rankClients(ClientRanking ranking, Consumer<List<ClientUsage>> callback) {
    List<CompletableFuture<List<ClientUsage>>> futures =
        groups.stream().map(ConnectionGroup::listUsage).toList();
    var _ =
        CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
            .thenApplyAsync(
                _ ->
                    ranking.rankClients(futures.stream().flatMap(future -> future.join().stream())),
                validationExecutor)
            .thenAcceptAsync(callback, backend.nodeThread());
  }

  /** {@code roundTripNanos} is the mean round trip of replication, and is called on any thread. */
  public void setPeerRoundTripSource(LongSupplier roundTripNanos) {
    groups.forEach(group -> group.setPeerRoundTripSource(roundTripNanos));
  }

  /** Closes all connections and stops the threads. Call it before the node thread stops. */
  @Override
  public void close() {
    if (listener.isActive()) {
      listener.close().awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      backend.forwardingStatus().recordStop();
      acceptor.drainConnections();
    }
    // In this order, no connection moves to a loop that has stopped.
    for (EventLoopGroup loops : List.of(handshakeLoops, eventLoops)) {
      loops
          .shutdownGracefully(/* quietPeriod= */ 0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .awaitUninterruptibly();
    }
    validationExecutor.shutdownNow();
  }
}
