package io.flotilla.server;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.RequestSender;
import io.flotilla.common.runtime.OpenFileLimits;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.kafka.KafkaServer;
import io.flotilla.kafka.KafkaServerOptions;
import io.flotilla.node.Node;
import io.flotilla.node.NodeOptions;
import io.flotilla.node.NodeRefusedException;
import io.flotilla.node.NodeStarter;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.security.NodeTls;
import io.flotilla.security.TlsFiles;
import io.flotilla.server.admin.AdminServer;
import io.flotilla.server.disk.FileDisk;
import io.flotilla.server.monitoring.MonitoringDocuments;
import io.flotilla.server.runtime.NodeThread;
import io.flotilla.server.runtime.ProcessRuntime;
import io.flotilla.server.transport.PeerTransport;
import io.flotilla.server.transport.TransportOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node with its directories, threads and three ports. */
public final class Server implements AutoCloseable {
  /**
   * A system property by which {@code flotilla local} lets this start count as confirmed after a
   * reboot. Its nodes share one disk, so a snapshot rolls back all of them, which no wait detects.
   */
  public static final String CONFIRM_REBOOT_PROPERTY = "flotilla.confirmReboot";

  private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 23;

  private record AdminBackend(
      @Nullable NodeTls tls, NodeThread nodeThread, Node node, KafkaServer kafkaServer)
      implements AdminServer.Backend {
    @Override
    public void executeRequest(
        AdminRequest request, RequestSender sender, Consumer<AdminResponse> callback) {
      if (tls != null
          && request instanceof AdminRequest.ChangeAccess(AccessChange.RevokeCertificates revoke)
          && tls.includesOwnAuthority(revoke.revocations())) {
        callback.accept(
            new AdminResponse.Failure(
                AdminResponse.FailureKind.REFUSED,
                "That authority has issued this node's certificate, so its revocation would stop the cluster; replace the certificates of all nodes first"));
        return;
      }
      nodeThread.execute(() -> node.getAdminClient().bindSender(sender).execute(request, callback));
    }

    @Override
    public Executor getNodeThread() {
      return nodeThread::execute;
    }

    @Override
    public AdminServer.Documents getDocuments() {
      return new MonitoringDocuments(nodeThread, node, kafkaServer, tls);
    }

    @Override
    public @Nullable NodeTls findTls() {
      return tls;
    }

    @Override
    public @Nullable AccessPolicy findAccessPolicy() {
      return node.getClusterView().findAccessPolicy();
    }

    @Override
    public ClusterView findClusterView() {
      return node.getClusterView();
    }

    @Override
    public boolean isReady() {
      return node.getClusterView().getClusterId() != 0;
    }
  }

  private final ServerOptions options;
  private final long maxHeapBytes = Runtime.getRuntime().maxMemory();

  /** In the order of their start, which is the reverse of the order in which they close. */
  private final ArrayDeque<AutoCloseable> components = new ArrayDeque<>();

  private Server(ServerOptions options) {
    this.options = options;
  }

  /**
   * Recovers the node, and returns when all ports listen. A later fatal error, such as a failed
   * fsync or a broken invariant, halts the JVM with exit status 1.
   *
   * @throws IOException with a message for the operator
   */
  public static Server start(ServerOptions options) throws IOException {
    return start(options, Server::haltProcess);
  }

  /**
   * Like {@link #start(ServerOptions)}, for a server that shares its JVM. After a fatal error the
   * node does no more work, and the caller must close the server, but not from within the handler.
   */
  public static Server start(ServerOptions options, Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    Server server = new Server(options);
    try {
      server.startComponents(fatalErrorHandler);
      return server;
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  /** Transfers the node's leaderships and clients, within a timeout, and stops it. Idempotent. */
  @Override
  public synchronized void close() {
    while (!components.isEmpty()) {
      try {
        components.removeLast().close();
      } catch (Exception e) {
        LOGGER.warn("Cannot close a component: nodeId={}", options.nodeId(), e);
      }
    }
  }

  private void startComponents(Consumer<Throwable> fatalErrorHandler) throws IOException {
    TlsFiles tlsFiles = options.tlsFiles();
    NodeTls tls =
        tlsFiles == null ? null : addComponent(NodeTls.start(tlsFiles, options.advertisedHost()));
    var dataDisk =
        addComponent(FileDisk.lockDirectory(options.dataDirectory(), "--data-directory"));
    var stateDisk =
        addComponent(FileDisk.lockDirectory(options.stateDirectory(), "--state-directory"));
    var nodeThread = addComponent(new NodeThread("node-" + options.nodeId(), fatalErrorHandler));
    var transport =
        addComponent(
            PeerTransport.start(
                nodeThread,
                getListenAddress(options.peerPort()),
                options.getPeerAddress(),
                tls,
                TransportOptions.createDefault(maxHeapBytes)));
    var runtime = addComponent(new ProcessRuntime(nodeThread, transport, dataDisk, stateDisk));
    Node node = startNode(nodeThread, runtime);
    if (tls != null) {
      tls.setViewSource(node::getClusterView);
      nodeThread.execute(node.getAdminClient()::monitorRetiredHosts);
    }
    KafkaServer kafkaServer = addComponent(startKafkaServer(tls, nodeThread, node));
    kafkaServer.setPeerRoundTripSource(transport::getRoundTripNanos);
    nodeThread.execute(() -> node.getAdminClient().serveClientSurveys(kafkaServer::rankClients));
    components.add(
        AdminServer.start(
            getListenAddress(options.adminPort()),
            new AdminBackend(tls, nodeThread, node, kafkaServer)));
    // Closed first, so that clients are still redirected while the leaderships move.
    components.add(() -> shutDownNode(nodeThread, node));
    LOGGER.info(
        "Node {} is listening: kafkaAddress={} peerAddress={} adminAddress={}",
        options.nodeId(),
        options.getKafkaAddress(),
        options.getPeerAddress(),
        options.getAdminAddress());
  }

  private Node startNode(NodeThread nodeThread, ProcessRuntime runtime) throws IOException {
    NodeStarter starter =
        nodeThread.callAndWait(() -> new NodeStarter(createNodeOptions(), runtime));
    CompletableFuture<Boolean> startable = new CompletableFuture<>();
    nodeThread.execute(
        () ->
            starter.waitUntilStartable(
                options.upgradeWithoutNodeIds(), () -> startable.complete(true)));
    startable.join();
    Node started = nodeThread.callAndWait(starter::startNode);
    if (Boolean.getBoolean(CONFIRM_REBOOT_PROPERTY)) {
      nodeThread.execute(started.getDiskVerifier()::confirmReboot);
    }
    return started;
  }

  private NodeOptions createNodeOptions() {
    return new NodeOptions(
        options.nodeId(),
        options.getPeerAddress(),
        options.advertisedHost(),
        options.kafkaPort(),
        options.getAdminAddress(),
        options.host(),
        options.zone(),
        options.joinAddresses(),
        NodeTuning.createDefault(maxHeapBytes, OpenFileLimits.PROCESS));
  }

  private KafkaServer startKafkaServer(@Nullable NodeTls tls, NodeThread nodeThread, Node node)
      throws IOException {
    return KafkaServer.start(
        getListenAddress(options.kafkaPort()),
        nodeThread::execute,
        node.getLogService(),
        node.getTopicService(),
        node.getConsumerGroups(),
        node::getClusterView,
        options.nodeId(),
        tls,
        options
            .clientLimits()
            .applyTo(
                KafkaServerOptions.createDefault(
                    maxHeapBytes, Runtime.getRuntime().availableProcessors())));
  }

  private void shutDownNode(NodeThread nodeThread, Node node) {
    if (nodeThread.isStopped()) {
      return;
    }
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    nodeThread.execute(() -> node.shutDown(() -> completion.complete(true)));
    if (!completion.completeOnTimeout(false, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).join()) {
      LOGGER.warn(
          "Stopping before all leaderships are transferred: nodeId={} timeoutSeconds={}",
          options.nodeId(),
          SHUTDOWN_TIMEOUT_SECONDS);
    }
  }

  private InetSocketAddress getListenAddress(int port) {
    return new InetSocketAddress(options.listenHost(), port);
  }

  private <T extends AutoCloseable> T addComponent(T component) {
    components.add(component);
    return component;
  }

  /** Skips shutdown hooks, which would wait for the stopped node. */
  private static void haltProcess(Throwable cause) {
    try {
      if (cause instanceof NodeRefusedException) {
        LOGGER.error("{}", cause.getMessage());
      } else {
        LOGGER.error("Stopping the node after a fatal error", cause);
      }
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
