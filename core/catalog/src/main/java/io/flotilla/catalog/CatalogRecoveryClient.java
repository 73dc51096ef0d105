package io.flotilla.catalog;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.controller.KnownSurvivors;
import io.flotilla.catalog.controller.ReplicaSurvey;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Recovers the catalog from the node that got the request, because no controller runs. */
final class CatalogRecoveryClient {
  private static final long LEADER_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long RECOVER_TIMEOUT_NANOS = SECONDS.toNanos(15);

  private final Cluster cluster;
  private final Messenger messenger;
  private final FencedCaller caller;
  private final Scheduler scheduler;
  private final KnownSurvivors survivors;

  CatalogRecoveryClient(
      Cluster cluster,
      Messenger messenger,
      FencedCaller caller,
      Scheduler scheduler,
      KnownSurvivors survivors) {
    this.scheduler = scheduler;
    this.survivors = survivors;
    this.cluster = cluster;
    this.messenger = messenger;
    this.caller = caller;
  }

  /**
   * Members that are merely slow can miss a survey, so a leader gets the chance to answer first.
   */
  void recoverCatalog(AdminRequest.RecoverGroup request, Consumer<AdminResponse> callback) {
    CatalogEndpoints.TOPOLOGY_VERSION.callLeader(
        cluster.getGroupClient(),
        new Endpoint.Empty(),
        LEADER_TIMEOUT_NANOS,
        version -> {
          if (version == null) {
            TopologySelector.selectTopology(
                messenger,
                cluster.getTopology(),
                topology -> surveyReplicas(request, topology, callback));
          } else {
            callback.accept(
                new AdminResponse.Failure(
                    AdminResponse.FailureKind.REFUSED,
                    "There is no need to recover the catalog: it has a quorum. Replace a lost member with 'flotilla node replace'"));
          }
        });
  }

  private void surveyReplicas(
      AdminRequest.RecoverGroup request,
      @Nullable Topology topology,
      Consumer<AdminResponse> callback) {
    if (topology == null) {
      callback.accept(
          new AdminResponse.Failure(
              AdminResponse.FailureKind.UNAVAILABLE,
              "The node with the latest topology has not sent it; try again"));
      return;
    }
    ReplicaSurvey.surveyNodes(
        messenger,
        topology.nodes(),
        CATALOG_GROUP_ID,
        survey ->
            caller.runIfSenderWaits(
                () -> {
                  try {
                    restartSurvivor(survey, topology, request, callback);
                  } catch (RefusalException e) {
                    callback.accept(e.toFailure());
                  }
                },
                callback));
  }

  /** Only the survivor knows what its state contributes to the users and limits. */
  private void previewRecovery(
      AdminResponse.RecoveryPlan plan,
      ControlEndpoints.PreviewRecovery request,
      Consumer<AdminResponse> callback) {
    messenger.call(
        plan.node(),
        ControlEndpoints.PREVIEW_RECOVERY,
        request,
        RECOVER_TIMEOUT_NANOS,
        response ->
            callback.accept(
                response instanceof GroupResponse.Encoded(byte[] bytes)
                    ? plan.withAdopted(
                        describeTopology(ControlEndpoints.TOPOLOGY_CODEC.decode(bytes)))
                    : new AdminResponse.Failure(
                        AdminResponse.FailureKind.UNAVAILABLE,
                        "Node %d has not described its replica of the catalog; try again, or restart it with this release"
                            .formatted(plan.node()))));
  }

  private static AdminResponse.AdoptedState describeTopology(Topology topology) {
    return new AdminResponse.AdoptedState(
        AdminResponse.UserList.create(topology.accessPolicy()).users(),
        topology.topics().stream()
            .map(
                topic ->
                    new AdminResponse.TopicLimits(
                        topic.name(),
                        topic.retention().maxAgeMillis(),
                        topic.retention().maxBytes()))
            .toList());
  }

  private void restartSurvivor(
      ReplicaSurvey survey,
      Topology topology,
      AdminRequest.RecoverGroup request,
      Consumer<AdminResponse> callback)
      throws RefusalException {
    Recovery.ReplicaPosition survivor = survey.findSurvivor(/* minTerm= */ 0);
    survivors.recordSurvey(
        survey, topology.version(), /* recordedIds= */ List.of(), scheduler.getNanoTime());
    // The command that founds the cluster follows the initial configuration and a no-op.
    if (survivor == null || survivor.lastEntry().index() <= 2) {
      throw new RefusalException(
          AdminResponse.FailureKind.REFUSED,
          "No running node has a copy of the catalog; start one of its members, from a backup if necessary");
    }
    survey.checkTopology(topology);
    Member old = survivor.member();
    long index =
        Recovery.getNextGenerationIndex(Math.max(topology.version(), survivor.lastEntry().index()));
    var plan =
        new AdminResponse.RecoveryPlan(
            CATALOG_GROUP_ID,
            old.nodeId(),
            true,
            survey.listLostNodeIds(CatalogState.listNodeIds(survivor.configuration().listVoters())),
            List.of(),
            Recovery.getGeneration(index),
            survey.computePlanId(
                survivor.lastEntry().term(), survivor.lastEntry().index(), topology.version()),
            /* lostOffsets= */ null,
            /* exportDirectories= */ null,
            /* adopted= */ null);
    var configuration =
        new Configuration(
            index,
            List.of(new Member(index, old.nodeId(), old.directoryId())),
            List.of(),
            List.of());
    byte[] command =
        CatalogCommand.CODEC.encode(
            new CatalogCommand.RecoverCatalog(
                configuration,
                topology,
                /* keepsTopics= */ !survivor.active(),
                /* revertsVoterCounts= */ messenger.getFormatVersion() >= 5));
    if (request.dryRun()) {
      previewRecovery(plan, new ControlEndpoints.PreviewRecovery(index, command), callback);
      return;
    }
    if ((request.planId() != null && !request.planId().equals(plan.planId()))
        || (request.generation() != null && !request.generation().equals(plan.generation()))) {
      throw ReplicaSurvey.createOutdatedPlanRefusal(request, plan);
    }
    survivors.checkAllAnswered(CATALOG_GROUP_ID, scheduler.getNanoTime());
    ReplicaSurvey.checkLostNodes(request, plan);
    messenger.call(
        old.nodeId(),
        Recovery.RECOVER,
        new Recovery.RecoverReplica(
            CATALOG_GROUP_ID,
            configuration,
            command,
            new int[0],
            /* fenceEpoch= */ 0,
            survivor.lastEntry(),
            /* committedEntries= */ List.of()),
        RECOVER_TIMEOUT_NANOS,
        response ->
            callback.accept(
                response instanceof GroupResponse.Accepted
                    ? plan
                    : new AdminResponse.Failure(
                        AdminResponse.FailureKind.UNAVAILABLE,
                        "Node %d has not restarted the catalog; try again"
                            .formatted(old.nodeId()))));
  }
}
