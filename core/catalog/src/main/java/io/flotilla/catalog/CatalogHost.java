package io.flotilla.catalog;

import io.flotilla.catalog.controller.CatalogTuning;
import io.flotilla.catalog.controller.Controller;
import io.flotilla.catalog.controller.ControllerEnvironment;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.ReplicatedLog;
import io.flotilla.cluster.protocol.TopologySummary;
import io.flotilla.common.codec.MalformedDataException;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's presence on one node. Every node has one, whether or not it hosts a catalog
 * replica. Confined to the node thread.
 */
public final class CatalogHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogHost.class);

  /** Serves a request on the leader. A null result means that the leadership was lost. */
  private interface LeaderHandler<Q, R> {
    void handleRequest(
        CatalogService leader,
        Controller controller,
        Q request,
        Predicate<CatalogCommand> admitsCommand,
        Messenger.Callback<R> callback);
  }

  private final Cluster cluster;
  private final ControllerEnvironment environment;
  private final AdminClient adminClient;
  private @Nullable CatalogService service;

  private CatalogHost(Cluster cluster, ControllerEnvironment environment) {
    this.cluster = cluster;
    this.environment = environment;
    this.adminClient =
        new AdminClient(
            cluster,
            environment.messenger(),
            environment.scheduler(),
            environment.tuning().maxHeapBytes(),
            () -> service == null ? null : service.findLeaderState());
  }

  /** Creates the host and registers its endpoints with {@code messenger}. */
  public static CatalogHost create(
      Cluster cluster,
      Messenger messenger,
      Scheduler scheduler,
      Supplier<IoExecutor> plannerFactory,
      CatalogTuning tuning) {
    CatalogHost host =
        new CatalogHost(
            cluster,
            new ControllerEnvironment(
                scheduler,
                new LazyIoExecutor(plannerFactory),
                messenger,
                cluster.getGroupClient(),
                tuning,
                cluster.getProcessId(),
                cluster::drawKeyIfSecretIsPredictable));
    host.registerEndpoints(messenger);
    return host;
  }

  public AdminClient getAdminClient() {
    return adminClient;
  }

  /** Creates the state machine of a new local catalog replica. It does not call {@code log} yet. */
  public CatalogService createService(ReplicatedLog log) {
    service = new CatalogService(cluster, environment, log);
    return service;
  }

  private void registerEndpoints(Messenger messenger) {
    messenger.serve(CatalogEndpoints.PING, (_, request, responder) -> responder.accept(request));
    // A lost majority that returns with release 0.1 or 0.2 serves until its report leads to its
    // deletion.
    messenger.acceptEarlierFormats(ControlEndpoints.REPORT);
    messenger.serve(
        ControlEndpoints.REPORT,
        (_, report, responder) -> {
          Controller controller = findController();
          if (controller != null) {
            controller.handleReport(report);
          }
          responder.accept(
              controller == null
                  ? createRedirect()
                  : controller.createReportResponse(report.node().nodeId()));
        });
    messenger.serve(
        TopologyConfirmation.ENDPOINT,
        (_, _, responder) ->
            adminClient.refreshTopics(
                current -> TopologyConfirmation.answerWhenSaved(cluster, current, responder)));
    messenger.serve(
        ControlEndpoints.GET_TOPOLOGY,
        (_, _, responder) ->
            responder.accept(
                new GroupResponse.Encoded(
                    ControlEndpoints.TOPOLOGY_CODEC.encode(cluster.getTopology()))));
    messenger.serve(
        TopologySelector.SUMMARY,
        (_, _, responder) -> responder.accept(TopologySummary.create(cluster.getTopology())));
    messenger.addDeadPeerListener(
        nodeId -> {
          Controller controller = findController();
          if (controller != null) {
            controller.handleRefusedConnection(nodeId);
          }
        });
    serveOnLeader(
        CatalogEndpoints.ADMIN,
        (_, controller, request, admitsCommand, callback) ->
            controller.handleAdminRequest(request, admitsCommand, callback));
    serveOnLeader(
        CatalogEndpoints.CREATE_TOPICS,
        (_, controller, request, admitsCommand, callback) ->
            controller.createTopics(request, admitsCommand, callback));
    serveOnLeader(
        CatalogEndpoints.CHANGE_TOPICS,
        (_, controller, request, admitsCommand, callback) ->
            controller.changeTopics(request, admitsCommand, callback));
    serveOnLeader(
        CatalogEndpoints.ISSUE_FENCE,
        (_, controller, _, _, callback) ->
            callback.handleResponse(controller.getFences().issueFence()));
    serveOnLeader(
        CatalogEndpoints.TOPOLOGY_VERSION,
        (leader, _, _, _, callback) ->
            callback.handleResponse(
                new CatalogEndpoints.TopologyVersion(leader.getTopologyVersion())));
  }

  private <Q, R> void serveOnLeader(
      CatalogEndpoints.LeaderEndpoint<Q, R> endpoint, LeaderHandler<Q, R> handler) {
    Messenger messenger = environment.messenger();
    messenger.serve(
        endpoint.endpoint(),
        (_, request, responder) ->
            runOnLeader(
                responder,
                (leader, controller) ->
                    handler.handleRequest(
                        leader,
                        controller,
                        request,
                        _ -> true,
                        encodeResult(endpoint, responder))));
    messenger.serve(
        endpoint.fencedEndpoint(),
        (_, fenced, responder) -> {
          Q request;
          try {
            request = endpoint.endpoint().requestCodec().decode(fenced.request());
          } catch (MalformedDataException e) {
            LOGGER.warn(
                "Dropped a malformed request: endpoint={} cause={}",
                endpoint.fencedEndpoint().name(),
                e.getMessage());
            return;
          }
          runOnLeader(
              responder,
              (leader, controller) ->
                  controller
                      .getFences()
                      .runRequest(
                          fenced.fence(),
                          fenced.abandonedNanos(),
                          () -> leader.isGranted(fenced.authorization()),
                          (admitsCommand, fencedResponder) ->
                              handler.handleRequest(
                                  leader,
                                  controller,
                                  request,
                                  admitsCommand,
                                  encodeResult(endpoint, fencedResponder)),
                          responder));
        });
  }

  /** Runs {@code action} after a ReadIndex check, so that a deposed leader gives no old answer. */
  private void runOnLeader(
      Consumer<GroupResponse> responder, BiConsumer<CatalogService, Controller> action) {
    CatalogService leader = service;
    if (leader == null || leader.findController() == null) {
      responder.accept(createRedirect());
      return;
    }
    leader.confirmRead(
        confirmed -> {
          Controller controller = leader.findController();
          if (!confirmed || controller == null || controller.hasEvidenceOfLoss()) {
            responder.accept(createRedirect());
          } else {
            action.accept(leader, controller);
          }
        });
  }

  private <R> Messenger.Callback<R> encodeResult(
      CatalogEndpoints.LeaderEndpoint<?, R> endpoint, Consumer<GroupResponse> responder) {
    return result ->
        responder.accept(
            result == null
                ? createRedirect()
                : new GroupResponse.Encoded(endpoint.resultCodec().encode(result)));
  }

  private @Nullable Controller findController() {
    return service == null ? null : service.findController();
  }

  private GroupResponse createRedirect() {
    return new GroupResponse.NotLeader(
        service == null ? GroupResponse.NO_LEADER : service.getLeaderNodeId());
  }
}
