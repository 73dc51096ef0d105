package io.flotilla.server.monitoring;

import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.consumer.LagSource;
import io.flotilla.common.metrics.LatencyHistory;
import io.flotilla.kafka.KafkaServer;
import io.flotilla.node.Node;
import io.flotilla.node.monitoring.NodeActivity;
import io.flotilla.node.monitoring.NodeSample;
import io.flotilla.security.NodeTls;
import io.flotilla.server.admin.AdminJson;
import io.flotilla.server.admin.AdminServer;
import io.flotilla.server.admin.Document;
import io.flotilla.server.runtime.NodeThread;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The metrics, the status page and its data. The node thread only copies state; everything else
 * runs on the admin thread.
 */
public final class MonitoringDocuments implements AdminServer.Documents {
  private static final long NODE_TIMEOUT_SECONDS = 5;

  /** A catalog leader that has just lost its quorum still exports its own series in time. */
  private static final long CATALOG_TIMEOUT_SECONDS = 1;

  private static final long LAG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeThread nodeThread;
  private final Node node;
  private final KafkaServer kafkaServer;
  private final @Nullable NodeTls tls;

  public MonitoringDocuments(
      NodeThread nodeThread, Node node, KafkaServer kafkaServer, @Nullable NodeTls tls) {
    this.kafkaServer = kafkaServer;
    this.tls = tls;
    this.nodeThread = nodeThread;
    this.node = node;
  }

  @Override
  public CompletableFuture<Document> collectMetrics(Executor adminThread) {
    var output = new Exposition();
    return this.<NodeSample>callNode(
            callback -> {
              output.addHistogram(
                  "node_task_duration_seconds",
                  "Time for which one task, timer or peer frame occupies the node thread, and delays all appends.",
                  nodeThread.copyTaskDurations());
              callback.accept(node.getObserver().takeSample());
            })
        .thenComposeAsync(
            sample -> {
              NodeSeries.addSeries(output, sample);
              JvmSeries.addSeries(output);
              ClientSeries.addConnections(output, kafkaServer, tls);
              CompletableFuture<Void> lags =
                  this.<LagSource.Report>callNode(
                          callback -> node.measureConsumerLag(LAG_TIMEOUT_NANOS, callback))
                      .thenAcceptAsync(
                          report -> ClientSeries.addLags(output, report.rows()), adminThread);
              return leadsCatalog(sample)
                  ? CompletableFuture.allOf(
                      lags,
                      addCatalogSeries(output, new AdminRequest.GetStatus(), adminThread),
                      addCatalogSeries(output, new AdminRequest.ListOperations(), adminThread))
                  : lags;
            },
            adminThread)
        .thenApplyAsync(
            _ -> new Document(Exposition.CONTENT_TYPE, output.encodeText()), adminThread);
  }

  private static boolean leadsCatalog(NodeSample sample) {
    return sample.replicas().stream()
        .anyMatch(replica -> replica.groupId() == Topology.CATALOG_GROUP_ID && replica.leading());
  }

  private CompletableFuture<Void> addCatalogSeries(
      Exposition output, AdminRequest request, Executor adminThread) {
    return this.<AdminResponse>callNode(
            callback -> node.getAdminClient().execute(request, callback))
        .completeOnTimeout(null, CATALOG_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenAcceptAsync(
            response -> {
              if (response instanceof AdminResponse.Status status && !status.stale()) {
                ClusterSeries.addStatus(output, status);
              } else if (response instanceof AdminResponse.OperationList list) {
                ClusterSeries.addOperations(output, list.operations());
              }
            },
            adminThread);
  }

  @Override
  public CompletableFuture<Document> collectActivity(QueryStringDecoder uri, Executor adminThread) {
    long sinceMillis = parseSinceMillis(uri);
    long nowMillis = System.currentTimeMillis();
    long firstEpochSecond =
        Math.max(sinceMillis / 1000, nowMillis / 1000 - LatencyHistory.SECOND_COUNT);
    return this.<List<NodeActivity>>callNode(
            callback -> node.getObserver().surveyActivity(firstEpochSecond, callback))
        .thenApplyAsync(
            nodes ->
                new Document(
                    "application/json",
                    AdminJson.MAPPER.writeValueAsBytes(
                        ClusterActivity.mergeNodes(
                            nowMillis, nodes, node.getClusterView().getTopics().values()))),
            adminThread);
  }

  private <T> CompletableFuture<T> callNode(Consumer<Consumer<T>> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    nodeThread.execute(() -> task.accept(result::complete));
    return result.orTimeout(NODE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private static long parseSinceMillis(QueryStringDecoder uri) {
    String text = uri.parameters().getOrDefault("since_ms", List.of("0")).getFirst();
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "since_ms must be an integer, but is '%s'".formatted(text), e);
    }
  }

  @Override
  public CompletableFuture<Document> readResource(String name, String contentType) {
    try (InputStream input = MonitoringDocuments.class.getResourceAsStream(name)) {
      return CompletableFuture.completedFuture(
          new Document(
              contentType + "; charset=utf-8", requireNonNull(input, name).readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
