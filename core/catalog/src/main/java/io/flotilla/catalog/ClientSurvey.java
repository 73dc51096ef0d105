package io.flotilla.catalog;

import static io.flotilla.catalog.admin.AdminRequest.ListBusiestClients.MAX_LIMIT;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.quota.ClientRanking;
import io.flotilla.common.quota.ClientUsage;
import io.flotilla.common.runtime.Lane;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Collects the busiest clients from all nodes. It needs no catalog. */
public final class ClientSurvey {
  /** The Kafka server of a node. Called, and calling back, on the node thread. */
  public interface Source {
    void rankClients(ClientRanking ranking, Consumer<List<ClientUsage>> callback);
  }

  private record NodeClients(List<ClientUsage> clients) {}

  private static final Endpoint<ClientRanking, NodeClients> RANK_CLIENTS =
      Endpoint.create("rank-clients", Lane.BULK, ClientRanking.class, NodeClients.class);

  private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Each node reports at least this many, so that a sum seldom lacks a node. */
  private static final int MIN_NODE_LIMIT = 100;

  private ClientSurvey() {}

  static void serveEndpoint(Messenger messenger, Source source) {
    messenger.serve(
        RANK_CLIENTS,
        (_, ranking, responder) ->
            source.rankClients(ranking, clients -> responder.accept(new NodeClients(clients))));
  }

  static void surveyNodes(
      Messenger messenger,
      Topology topology,
      AdminRequest.ListBusiestClients request,
      Consumer<AdminResponse> callback) {
    if (request.limit() < 1 || request.limit() > MAX_LIMIT) {
      callback.accept(
          new AdminResponse.Failure(
              AdminResponse.FailureKind.INVALID_REQUEST,
              "limit must be from 1 to %d, but is %d".formatted(MAX_LIMIT, request.limit())));
      return;
    }
    List<Integer> nodeIds = Topologies.listUnretiredNodeIds(topology);
    messenger.callAll(
        nodeIds,
        RANK_CLIENTS,
        new ClientRanking(request.by(), request.sort(), Math.max(request.limit(), MIN_NODE_LIMIT)),
        TIMEOUT_NANOS,
        responses ->
            callback.accept(
                new AdminResponse.ClientList(
                    new ClientRanking(request.by(), request.sort(), request.limit())
                        .rankClients(
                            responses.values().stream().flatMap(node -> node.clients.stream())),
                    nodeIds.stream().filter(id -> !responses.containsKey(id)).toList())));
  }
}
