package io.flotilla.server.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.RequestSender;
import io.flotilla.common.runtime.OpenFileLimits;
import io.flotilla.common.runtime.SharedBudget;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.kafka.network.StallDetector;
import io.flotilla.security.NodeTls;
import io.flotilla.security.UnauthenticatedChannels;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The admin port. It has its own thread, so JSON work never delays appends. */
public final class AdminServer implements AutoCloseable {
  static final int MAX_BODY_BYTES = 8 << 20;
  private static final int MAX_CONNECTION_COUNT = OpenFileLimits.PROCESS.getAdminConnectionCount();
  private static final int IDLE_TIMEOUT_SECONDS = 120;

  /** The node behind the admin port. The methods are called on the admin thread. */
  public interface Backend {
    /** Must not block. {@code callback} can be called on any thread. */
    void executeRequest(
        AdminRequest request, RequestSender sender, Consumer<AdminResponse> callback);

    /** Returns the thread on which a {@link RequestSender} calls back. */
    default Executor getNodeThread() {
      return Runnable::run;
    }

    /** Returns whether the node has joined an initialized cluster and serves clients. */
    boolean isReady();

    /** Returns null for a port without TLS, which also has no authentication. */
    default @Nullable NodeTls findTls() {
      return null;
    }

    /** Returns null until the node has received the users from the catalog. */
    default @Nullable AccessPolicy findAccessPolicy() {
      return null;
    }

    /** See {@link io.flotilla.common.log.Connectivity#accessPolicyExpired}. */
    default boolean isAccessPolicyExpired() {
      ClusterView view = findClusterView();
      return view != null && view.getConnectivity().accessPolicyExpired();
    }

    /** See {@link ClusterView#isRecent}. */
    default boolean isAccessPolicyRecent() {
      ClusterView view = findClusterView();
      return view == null || view.isRecent();
    }

    /** Returns the view from which the sizes of responses are estimated, if there is one. */
    default @Nullable ClusterView findClusterView() {
      return null;
    }

    default Documents getDocuments() {
      throw new UnsupportedOperationException("This backend has no metrics and no status page");
    }
  }

  /** The metrics, the status page and its data. A future fails if the node thread is too slow. */
  public interface Documents {
    CompletableFuture<Document> collectMetrics(Executor adminThread);

    /** Throws {@link IllegalArgumentException} if a parameter of {@code uri} is malformed. */
    CompletableFuture<Document> collectActivity(QueryStringDecoder uri, Executor adminThread);

    CompletableFuture<Document> readResource(String name, String contentType);
  }

  private final EventLoopGroup eventLoop;
  private final InetSocketAddress localAddress;

  private AdminServer(EventLoopGroup eventLoop, InetSocketAddress localAddress) {
    this.eventLoop = eventLoop;
    this.localAddress = localAddress;
  }

  /** Returns once {@code listenAddress} is bound. */
  public static AdminServer start(InetSocketAddress listenAddress, Backend backend)
      throws IOException {
    var eventLoop =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("admin"), EpollIoHandler.newFactory());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(new ConnectionInitializer(backend, StallDetector.start(eventLoop.next())))
            .bind(listenAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      stopEventLoop(eventLoop);
      throw new IOException(
          "cannot listen on %s (--admin-port %d): %s"
              .formatted(
                  listenAddress.getHostString(),
                  listenAddress.getPort(),
                  binding.cause().getMessage()),
          binding.cause());
    }
    return new AdminServer(eventLoop, (InetSocketAddress) binding.channel().localAddress());
  }

  public int getPort() {
    return localAddress.getPort();
  }

  @Override
  public void close() {
    stopEventLoop(eventLoop);
  }

  private static void stopEventLoop(EventLoopGroup eventLoop) {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static final class ConnectionInitializer extends ChannelInitializer<Channel> {
    private final SharedBudget responseBudget = AdminResponseLimits.createBudget();
    private final Backend backend;
    private final StallDetector stalls;
    private final AdminRequestParser parser = new AdminRequestParser();
    private final UnauthenticatedChannels unauthenticated =
        new UnauthenticatedChannels(Duration.ofMillis(250));
    private final Semaphore bodyBudget = new Semaphore(AdminRequestLimits.BODY_BUDGET_BYTES);
    private int connectionCount;

    ConnectionInitializer(Backend backend, StallDetector stalls) {
      this.backend = backend;
      this.stalls = stalls;
    }

    @Override
    protected void initChannel(Channel channel) {
      if (connectionCount >= MAX_CONNECTION_COUNT
          && !unauthenticated.tryMakeRoom(channel, /* sameAddress= */ false)) {
        var _ = channel.close();
        return;
      }
      unauthenticated.addChannel(channel);
      connectionCount++;
      channel.closeFuture().addListener(_ -> connectionCount--);
      ChannelPipeline pipeline = channel.pipeline();
      pipeline.addLast(new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS), new HttpServerCodec());
      NodeTls tls = backend.findTls();
      if (tls != null) {
        pipeline.addFirst(new TlsDetector(tls));
        pipeline.addLast(
            new AdminAccessHandler(
                backend::findAccessPolicy,
                backend::isAccessPolicyExpired,
                backend::isAccessPolicyRecent));
      }
      pipeline.addLast(
          new AdminRequestLimits(bodyBudget),
          new AdminBodyAggregator(),
          new AdminAuditHandler(),
          new AdminResponseLimits(responseBudget, backend::findClusterView),
          new AdminHandler(backend, parser, stalls));
    }
  }
}
