package io.flotilla.kafka;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.ClusterView.Broker;
import io.flotilla.common.quota.ClientRanking;
import io.flotilla.common.quota.ClientUsage;
import io.flotilla.kafka.api.ApiLimits;
import io.flotilla.kafka.network.ConnectionLimits;
import io.flotilla.security.NodeTls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Kafka servers for the nodes 1 and 2 of an {@link InMemoryCluster}, on ephemeral ports. */
final class TestServers implements AutoCloseable {
  private static final KafkaServerOptions PRODUCTION_OPTIONS =
      KafkaServerOptions.createDefault(/* maxHeapBytes= */ 256 << 20, /* processorCount= */ 2);

  /** Its topicRefreshTimeout never expires, so a paused thread changes no error code. */
  static final KafkaServerOptions DEFAULT_OPTIONS =
      createOptions(
          PRODUCTION_OPTIONS.connectionLimits(),
          PRODUCTION_OPTIONS.apiLimits(),
          /* topicRefreshTimeout= */ Duration.ofHours(1));

  final InMemoryCluster cluster = new InMemoryCluster();
  private final NodeTls tls;
  private final List<KafkaServer> servers = new ArrayList<>();
  private final List<RawClient> clients = new ArrayList<>();

  TestServers() {
    this(DEFAULT_OPTIONS.connectionLimits(), DEFAULT_OPTIONS.apiLimits());
  }

  TestServers(ConnectionLimits connectionLimits, ApiLimits apiLimits) {
    this(connectionLimits, apiLimits, /* tls= */ null);
  }

  TestServers(ConnectionLimits connectionLimits, ApiLimits apiLimits, NodeTls tls) {
    this(createOptions(connectionLimits, apiLimits, DEFAULT_OPTIONS.topicRefreshTimeout()), tls);
  }

  private TestServers(KafkaServerOptions options, NodeTls tls) {
    this.tls = tls;
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      try {
        servers.add(startServer(nodeId, 0, options));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      cluster.addBroker(new Broker(nodeId, "127.0.0.1", getPort(nodeId), "zone-" + nodeId));
    }
  }

  /** The catalog answers no refresh, so requests wait for the production topicRefreshTimeout. */
  static TestServers startWithSilentCatalog() {
    var servers =
        new TestServers(
            createOptions(
                PRODUCTION_OPTIONS.connectionLimits(),
                PRODUCTION_OPTIONS.apiLimits(),
                PRODUCTION_OPTIONS.topicRefreshTimeout()),
            /* tls= */ null);
    servers.cluster.catalogSilent = true;
    return servers;
  }

  private static KafkaServerOptions createOptions(
      ConnectionLimits connectionLimits, ApiLimits apiLimits, Duration topicRefreshTimeout) {
    return new KafkaServerOptions(1, 1, 1, connectionLimits, apiLimits, topicRefreshTimeout);
  }

  KafkaServer startServer(int nodeId, int port, KafkaServerOptions options) throws IOException {
    return startServer(nodeId, port, options, cluster::getView);
  }

  KafkaServer startServer(
      int nodeId, int port, KafkaServerOptions options, Supplier<ClusterView> clusterViews)
      throws IOException {
    return KafkaServer.start(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
        cluster.nodeThread,
        cluster.createLogService(nodeId),
        cluster,
        InMemoryCoordinators.startCoordinator(cluster, nodeId),
        clusterViews,
        nodeId,
        tls,
        options);
  }

  void stopServer(int nodeId) {
    servers.get(nodeId - 1).close();
  }

  /** Returns the usage of node 1 by client ID. */
  List<ClientUsage> listClientUsage() {
    var usage = new CompletableFuture<List<ClientUsage>>();
    var ranking =
        new ClientRanking(List.of(ClientRanking.Field.CLIENT_ID), ClientRanking.Order.BYTES, 10);
    servers.getFirst().rankClients(ranking, usage::complete);
    return usage.join();
  }

  int getPort(int nodeId) {
    return servers.get(nodeId - 1).getLocalAddress().getPort();
  }

  /** Connects to node 1. The connection is closed with the servers. */
  RawClient connectClient() throws IOException {
    clients.add(new RawClient(getPort(1)));
    return clients.getLast();
  }

  RawClient connectClient(String clientId) throws IOException {
    RawClient client = connectClient();
    client.clientId = clientId;
    return client;
  }

  Map<String, Object> createClientConfig(Map<String, Object> overrides) {
    Map<String, Object> config = new HashMap<>(overrides);
    config.put("bootstrap.servers", "127.0.0.1:" + getPort(1));
    return config;
  }

  @Override
  public void close() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    servers.forEach(KafkaServer::close);
    cluster.nodeThread.shutdownNow();
  }
}
