package io.flotilla.mirror;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Blocking calls to nodes of the source, through the network layer of Kafka's client. Its consumer
 * would decode every record. Confined to one thread.
 */
final class SourceConnection implements AutoCloseable {
  private static final long POLL_TIMEOUT_MILLIS = 20;

  /** What the nodes have replied to concurrent calls. */
  record Replies(Map<SourceNode, AbstractResponse> responses, Map<SourceNode, Exception> failures) {
    boolean hasReply(SourceNode node) {
      return responses.containsKey(node) || failures.containsKey(node);
    }

    /** See {@link SourceCluster#convertFailure}. */
    IOException convertFailure(SourceNode node) {
      return SourceCluster.convertFailure("call " + node, requireNonNull(failures.get(node)));
    }
  }

  private final Map<SourceNode, Node> clientNodes = new HashMap<>();
  private final Set<SourceNode> connectedNodes = new HashSet<>();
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

  /** Fails once after the connection has ended, because the node can have restarted. */
  AbstractResponse callNode(SourceNode node, AbstractRequest.Builder<?> request)
      throws IOException, InterruptedException {
    client.poll(0, Time.SYSTEM.milliseconds());
    if (connectedNodes.remove(node) && client.connectionFailed(getClientNode(node))) {
      throw new IOException("the connection to %s of the source has ended".formatted(node));
    }
    Replies replies = callNodes(Map.of(node, request));
    AbstractResponse response = replies.responses().get(node);
    if (response == null) {
      throw replies.convertFailure(node);
    }
    connectedNodes.add(node);
    return response;
  }

  Replies callNodes(Map<SourceNode, ? extends AbstractRequest.Builder<?>> requests)
      throws InterruptedException {
    return callNodes(requests, _ -> false);
  }

  /** Calls the nodes concurrently, until all have replied or the replies are sufficient. */
  Replies callNodes(
      Map<SourceNode, ? extends AbstractRequest.Builder<?>> requests,
      Predicate<Replies> isSufficient)
      throws InterruptedException {
    var replies = new Replies(new HashMap<>(), new HashMap<>());
    List<Call> unsentCalls = new ArrayList<>();
    requests.forEach((node, request) -> unsentCalls.add(new Call(node, request, replies)));
    while (true) {
      unsentCalls.removeIf(Call::trySend);
      if (requests.keySet().stream().allMatch(replies::hasReply) || isSufficient.test(replies)) {
        // Later polls complete the remaining calls, and must not change the result.
        return new Replies(Map.copyOf(replies.responses()), Map.copyOf(replies.failures()));
      }
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      client.poll(POLL_TIMEOUT_MILLIS, Time.SYSTEM.milliseconds());
    }
  }

  private Node getClientNode(SourceNode node) {
    return clientNodes.computeIfAbsent(
        node, _ -> new Node(clientNodes.size(), node.host(), node.port()));
  }

  /** One request, with at most one attempt at a connection. */
  private final class Call {
    private final SourceNode node;
    private final Node clientNode;
    private final AbstractRequest.Builder<?> request;
    private final Replies replies;
    private final long deadlineNanos;
    private boolean attempted;

    Call(SourceNode node, AbstractRequest.Builder<?> request, Replies replies) {
      this.node = node;
      this.request = request;
      this.replies = replies;
      clientNode = getClientNode(node);
      long throttleMillis = client.throttleDelayMs(clientNode, Time.SYSTEM.milliseconds());
      deadlineNanos =
          System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(throttleMillis + timeoutMillis);
    }

    /** Returns whether the request is sent or has failed. */
    boolean trySend() {
      long nowMillis = Time.SYSTEM.milliseconds();
      if (client.connectionFailed(clientNode) && attempted) {
        recordFailure(client.authenticationException(clientNode), "the connection has failed");
        return true;
      }
      attempted |=
          !client.connectionFailed(clientNode)
              || client.connectionDelay(clientNode, nowMillis) == 0;
      if (client.ready(clientNode, nowMillis)) {
        client.send(
            client.newClientRequest(
                clientNode.idString(),
                request,
                nowMillis,
                /* expectResponse= */ true,
                timeoutMillis,
                this::recordReply),
            nowMillis);
        return true;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        recordFailure(null, "no connection within %d ms".formatted(timeoutMillis));
        return true;
      }
      return false;
    }

    private void recordReply(ClientResponse response) {
      if (response.hasResponse()) {
        replies.responses().put(node, response.responseBody());
      } else {
        recordFailure(
            response.versionMismatch() == null
                ? response.authenticationException()
                : response.versionMismatch(),
            response.wasTimedOut()
                ? "no response within %d ms".formatted(timeoutMillis)
                : "the connection has ended");
      }
    }

    private void recordFailure(@Nullable Exception cause, String defaultMessage) {
      replies.failures().put(node, cause == null ? new IOException(defaultMessage) : cause);
    }
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
