package io.flotilla.mirror;

import java.io.IOException;
import java.util.List;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Blocking calls to nodes of the source, through the network layer of Kafka's client. Its consumer
 * would decode every record. Confined to one thread.
 */
final class SourceConnection implements AutoCloseable {
  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private final int timeoutMillis;

  SourceConnection(AdminClientConfig config) {
    timeoutMillis = config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
    client =
        ClientUtils.createNetworkClient(
            config,
            /* bootstrapServers= */ List.of(),
            config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
            metrics,
            /* metricsGroupPrefix= */ "mirror",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            /* maxInFlightRequestsPerConnection= */ 1,
            timeoutMillis,
            /* metadata= */ null,
            new ManualMetadataUpdater(),
            new DefaultHostResolver(),
            /* throttleTimeSensor= */ null,
            /* clientTelemetrySender= */ null);
  }

  AbstractResponse callNode(Node node, AbstractRequest.Builder<?> request) throws IOException {
    try {
      if (!NetworkClientUtils.awaitReady(client, node, Time.SYSTEM, timeoutMillis)) {
        throw new IOException("no connection within %d ms".formatted(timeoutMillis));
      }
      return NetworkClientUtils.sendAndReceive(
              client,
              client.newClientRequest(
                  node.idString(), request, Time.SYSTEM.milliseconds(), /* expectResponse= */ true),
              Time.SYSTEM)
          .responseBody();
    } catch (IOException | KafkaException e) {
      throw SourceCluster.convertFailure("call %s:%d".formatted(node.host(), node.port()), e);
    }
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
