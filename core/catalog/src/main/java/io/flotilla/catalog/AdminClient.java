package io.flotilla.catalog;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.controller.DiskSurvey;
import io.flotilla.catalog.controller.KnownSurvivors;
import io.flotilla.catalog.controller.ProblemCollector;
import io.flotilla.catalog.controller.ReplicaSurvey;
import io.flotilla.catalog.planner.HeapLimits;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.planner.SpecChecks;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.InitResult;
import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.log.RequestSender;
import io.flotilla.common.log.ResolvedTopics;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicImport;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.quota.Quota;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.security.Authorization;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.PolicyResult;
import io.flotilla.common.security.UserEdit;
import io.flotilla.schema.FormatVersion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The admin interface of a node. Called, and calling back, on the node thread. */
public final class AdminClient implements TopicService {
  /** Covers an election of the catalog, the first reports to its leader and a survey. */
  private static final long REQUEST_TIMEOUT_NANOS = Duration.ofSeconds(8).toNanos();

  /** With the timeout of {@link StaleStatus}, less than a second. */
  private static final long STATUS_TIMEOUT_NANOS = Duration.ofMillis(700).toNanos();

  private static final long INIT_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long FIRST_ELECTION_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private static final AdminResponse NOT_INITIALIZED =
      new AdminResponse.Failure(
          AdminResponse.FailureKind.NOT_INITIALIZED,
          "This node has not joined an initialized cluster; run 'flotilla init', or check its --join addresses");

  private static final AdminResponse NO_CATALOG =
      new AdminResponse.Failure(
          AdminResponse.FailureKind.UNAVAILABLE,
          "The catalog did not answer and may have no quorum; 'flotilla status' shows its nodes");

  private final Cluster cluster;
  private final Messenger messenger;
  private final Scheduler scheduler;
  private final TopicClient topics;
  private final TopologyBarrier barrier;
  private final UpgradeClient upgrades;
  private final TopicNameResolver topicNames;
  private final KnownSurvivors catalogSurvivors;
  private final RetiredHostMonitor retiredHosts;
  private final RequestSender sender;
  private final long maxHeapBytes;

  AdminClient(
      Cluster cluster,
      Messenger messenger,
      Scheduler scheduler,
      long maxHeapBytes,
      Supplier<@Nullable CatalogState> leaderState) {
    this.retiredHosts = new RetiredHostMonitor(cluster, messenger, scheduler, leaderState);
    this.cluster = cluster;
    this.messenger = messenger;
    this.scheduler = scheduler;
    this.upgrades = new UpgradeClient(cluster, messenger);
    this.topics = new TopicClient(cluster, scheduler);
    this.barrier = TopologyBarrier.start(cluster, messenger, scheduler);
    this.topicNames = new TopicNameResolver(cluster, scheduler, topics, messenger.getLocalNodeId());
    this.catalogSurvivors = new KnownSurvivors();
    this.sender = RequestSender.LOCAL;
    this.maxHeapBytes = maxHeapBytes;
  }

  private AdminClient(AdminClient parent, RequestSender sender) {
    this.cluster = parent.cluster;
    this.messenger = parent.messenger;
    this.scheduler = parent.scheduler;
    this.upgrades = parent.upgrades;
    this.topics = parent.topics;
    this.barrier = parent.barrier;
    this.topicNames = parent.topicNames;
    this.catalogSurvivors = parent.catalogSurvivors;
    this.retiredHosts = parent.retiredHosts;
    this.sender = sender;
    this.maxHeapBytes = parent.maxHeapBytes;
  }

  @Override
  public AdminClient bindSender(RequestSender requestSender) {
    return new AdminClient(this, requestSender);
  }

  /** Carries out {@code request}. {@code callback} runs once, in bounded time. */
  public void execute(AdminRequest request, Consumer<AdminResponse> callback) {
    if (request instanceof AdminRequest.Init init) {
      createCaller().runIfSenderWaits(() -> initCluster(init, callback), callback);
    } else if (!cluster.isJoined()) {
      callback.accept(cluster.findBootstrapRecord() == null ? NOT_INITIALIZED : NO_CATALOG);
    } else if (request instanceof AdminRequest.ListBusiestClients list) {
      ClientSurvey.surveyNodes(messenger, cluster.getTopology(), list, callback);
    } else if (messenger.getFormatVersion() < getMinFormatVersion(request)) {
      callback.accept(
          new AdminResponse.Failure(
              AdminResponse.FailureKind.REFUSED,
              "This request needs format version %d; run 'flotilla upgrade finish'"
                  .formatted(getMinFormatVersion(request))));
    } else if (request instanceof AdminRequest.ListConsumerLag) {
      LagSurvey.surveyCoordinators(messenger, cluster.getView(), /* group= */ null, callback);
    } else if (request instanceof AdminRequest.DescribeConsumerLag(String group)) {
      LagSurvey.surveyCoordinators(messenger, cluster.getView(), group, callback);
    } else if (request instanceof AdminRequest.CreateTopics create) {
      topics.createAtomically(create, createCaller(), callback);
    } else if (request instanceof AdminRequest.ExtendTopic(String name, int partitionCount)) {
      changeTopic(
          new TopicChange(name, null, new TopicChange.Extend(partitionCount)),
          new AdminResponse.TopicList(
              List.of(new AdminResponse.TopicSummary(name, partitionCount))),
          callback);
    } else if (request instanceof AdminRequest.DeleteTopic(String name, UUID topicId)) {
      deleteTopic(name, topicId, callback);
    } else if (request instanceof AdminRequest.GetStatus) {
      fetchView(request, (status, responder) -> responder.accept(status), callback);
    } else if (request instanceof AdminRequest.ListProblems) {
      fetchView(request, this::listStaleProblems, callback);
    } else if (request instanceof AdminRequest.RecoverGroup recover) {
      recoverGroup(recover, callback);
    } else if (request instanceof AdminRequest.ConfirmDisks(List<Integer> nodeIds)) {
      new DiskConfirmationClient(messenger, createCaller(), callback)
          .confirmDisks(nodeIds, cluster.getTopology());
    } else if (request instanceof AdminRequest.SetSetting change
        && !change.key().isAvailableAt(messenger.getFormatVersion())) {
      callback.accept(
          new AdminResponse.Failure(
              AdminResponse.FailureKind.REFUSED,
              "%s needs a later format version than %d; run 'flotilla upgrade finish'"
                  .formatted(change.key().getKey(), messenger.getFormatVersion())));
    } else if (request instanceof AdminRequest.PromoteDrainedTopics(List<String> names)
        && messenger.getFormatVersion() < TopicImport.PROMOTION_GAP_FORMAT_VERSION) {
      execute(new AdminRequest.PromoteTopics(names), callback);
    } else if (request instanceof AdminRequest.ScrubNode scrub) {
      createCaller().runIfSenderWaits(() -> scrubNode(scrub, callback), callback);
    } else if (request instanceof AdminRequest.FinishUpgrade(List<Integer> lostNodeIds)) {
      // The catalog can lack a quorum, because its recovery can need the new version.
      refreshTopics(_ -> upgrades.finishUpgrade(lostNodeIds, createCaller(), callback));
    } else if (request instanceof AdminRequest.ChangeAccess access) {
      changeAccess(access, callback);
    } else {
      forwardRequest(request, callback);
    }
  }

  /** Makes this node answer {@link AdminRequest.ListBusiestClients} from {@code source}. */
  public void serveClientSurveys(ClientSurvey.Source source) {
    ClientSurvey.serveEndpoint(messenger, source);
  }

  /** Starts the {@link RetiredHostMonitor}, which a cluster without TLS does not need. */
  public void monitorRetiredHosts() {
    retiredHosts.start(this);
  }

  @Override
  public void setQuotas(List<Quota> changes, Consumer<PolicyResult> callback) {
    changePolicy(new AccessChange.SetQuotas(changes), callback);
  }

  @Override
  public void editUsers(List<UserEdit> edits, Consumer<PolicyResult> callback) {
    if (edits.isEmpty()) {
      confirmPolicy(/* isRemoval= */ true, response -> callback.accept(convertResponse(response)));
    } else {
      changePolicy(new AccessChange.EditUsers(edits), callback);
    }
  }

  private void changePolicy(AccessChange change, Consumer<PolicyResult> callback) {
    execute(
        new AdminRequest.ChangeAccess(change),
        response -> callback.accept(convertResponse(response)));
  }

  private static PolicyResult convertResponse(AdminResponse response) {
    return switch (response) {
      case AdminResponse.Failure(var kind, String message) ->
          new PolicyResult(
              kind == AdminResponse.FailureKind.REFUSED
                  ? PolicyResult.Outcome.REFUSED
                  : PolicyResult.Outcome.UNAVAILABLE,
              message);
      case AdminResponse.AccessChanged(List<Integer> nodeIds) when !nodeIds.isEmpty() ->
          new PolicyResult(
              PolicyResult.Outcome.UNCONFIRMED, PolicyResult.formatUnconfirmed(nodeIds));
      default -> new PolicyResult(PolicyResult.Outcome.APPLIED, "");
    };
  }

  @Override
  public boolean supportsImports() {
    return messenger.getFormatVersion() >= TopicImport.MIN_FORMAT_VERSION;
  }

  @Override
  public void createTopics(
      List<NewTopic> newTopics, boolean validateOnly, Consumer<List<CreationResult>> callback) {
    topics.createIndependently(newTopics, validateOnly, createCaller(), callback);
  }

  @Override
  public void changeTopics(
      List<TopicChange> changes,
      boolean validateOnly,
      Consumer<List<TopicChange.Result>> callback) {
    new TopicChangeCall(cluster, scheduler, topics, barrier, createCaller(), validateOnly, callback)
        .startCall(changes);
  }

  @Override
  public void resolveNames(
      Map<String, Integer> maxIndexesByName, Consumer<ResolvedTopics> callback) {
    topicNames.resolveNames(maxIndexesByName, callback);
  }

  @Override
  public void refreshTopics(Consumer<Boolean> callback) {
    topics.refreshTopics(callback);
  }

  private void deleteTopic(String name, @Nullable UUID topicId, Consumer<AdminResponse> callback) {
    Runnable deletion =
        () ->
            changeTopic(
                new TopicChange(name, topicId, new TopicChange.Delete()),
                new AdminResponse.TopicDeleted(name),
                callback);
    if (topicId != null || messenger.getFormatVersion() < 4) {
      deletion.run();
      return;
    }
    // The leader only checks this request.
    callLeader(
        new AdminRequest.DeleteTopic(name, null),
        REQUEST_TIMEOUT_NANOS,
        response -> {
          if (response instanceof AdminResponse.TopicList) {
            deletion.run();
          } else {
            callback.accept(response == null ? NO_CATALOG : response);
          }
        });
  }

  private static int getMinFormatVersion(AdminRequest request) {
    if (request instanceof AdminRequest.ChangeAccess(AccessChange.RestoreUser _)
        || (request instanceof AdminRequest.ChangeAccess(AccessChange.RevokeCertificates revoke)
            && revoke.revocations().namesIssuer())) {
      return 5;
    }
    return needsFormatVersion4(request) ? 4 : FormatVersion.FIRST;
  }

  private static boolean needsFormatVersion4(AdminRequest request) {
    return request instanceof AdminRequest.GetMaintenanceProgress
        || request instanceof AdminRequest.ListQuotas
        || request instanceof AdminRequest.ListConsumerLag
        || request instanceof AdminRequest.DescribeConsumerLag
        || (request instanceof AdminRequest.SubmitOperation submit
            && submit.spec() instanceof OperationSpec.SetReplicationFactor)
        || request instanceof AdminRequest.ChangeAccess(AccessChange.SetQuotas _)
        || request instanceof AdminRequest.ChangeAccess(AccessChange.EditUsers _)
        || (request instanceof AdminRequest.ChangeAccess(AccessChange.AddGrants add)
            && hasCreateGrant(add.grants()))
        || (request instanceof AdminRequest.ChangeAccess(AccessChange.RemoveGrants remove)
            && hasCreateGrant(remove.grants()))
        || request instanceof AdminRequest.ChangeAccess(AccessChange.RevokeCertificates _);
  }

  private static boolean hasCreateGrant(List<Grant> grants) {
    return grants.stream().anyMatch(grant -> grant.permission() == Permission.CREATE);
  }

  private void changeTopic(
      TopicChange change, AdminResponse success, Consumer<AdminResponse> callback) {
    changeTopics(
        List.of(change),
        /* validateOnly= */ false,
        results -> {
          AdminResponse.FailureKind kind =
              switch (results.getFirst().outcome()) {
                case APPLIED, UNCHANGED -> null;
                case UNKNOWN_TOPIC -> AdminResponse.FailureKind.NOT_FOUND;
                case INVALID_VALUE -> AdminResponse.FailureKind.INVALID_REQUEST;
                case UNAVAILABLE -> AdminResponse.FailureKind.UNAVAILABLE;
              };
          callback.accept(
              kind == null
                  ? success
                  : new AdminResponse.Failure(kind, results.getFirst().message()));
        });
  }

  /** A sender that an outdated policy has admitted gets no answer of the catalog by that policy. */
  private void callLeader(
      AdminRequest request, long timeoutNanos, Messenger.Callback<AdminResponse> callback) {
    CatalogEndpoints.ADMIN.callLeader(
        cluster.getGroupClient(),
        request,
        timeoutNanos,
        response -> {
          Authorization authorization = sender.findAuthorization();
          if (response == null
              || authorization == null
              || (cluster.getView().isRecent()
                  && authorization.isGrantedBy(cluster.getTopology().accessPolicy()))) {
            callback.handleResponse(response);
            return;
          }
          createCaller()
              .checkAccess(
                  current -> callback.handleResponse(current ? response : null),
                  reason ->
                      callback.handleResponse(
                          new AdminResponse.Failure(
                              AdminResponse.FailureKind.UNAVAILABLE, reason)));
        });
  }

  private FencedCaller createCaller() {
    return new FencedCaller(cluster, topics, messenger, scheduler, sender);
  }

  void forwardRequest(AdminRequest request, Consumer<AdminResponse> callback) {
    FencedCaller caller = createCaller();
    Messenger.Callback<AdminResponse> completion =
        response -> {
          String stopReason = caller.findStopReason();
          if (stopReason != null) {
            callback.accept(
                new AdminResponse.Failure(AdminResponse.FailureKind.UNAVAILABLE, stopReason));
          } else {
            callback.accept(response == null ? NO_CATALOG : response);
          }
        };
    if (isReadOnly(request)) {
      callLeader(request, REQUEST_TIMEOUT_NANOS, completion);
    } else {
      caller.callLeader(CatalogEndpoints.ADMIN, request, REQUEST_TIMEOUT_NANOS, completion);
    }
  }

  private static boolean isReadOnly(AdminRequest request) {
    return switch (request) {
      case AdminRequest.SubmitOperation submit -> submit.dryRun();
      case AdminRequest.RecoverGroup recover -> recover.dryRun();
      case AdminRequest.ListTopics _,
          AdminRequest.DescribeTopic _,
          AdminRequest.ListOperations _,
          AdminRequest.GetOperation _,
          AdminRequest.ListBusiestPartitions _,
          AdminRequest.GetRecovery _,
          AdminRequest.GetMaintenanceProgress _,
          AdminRequest.ListSettings _,
          AdminRequest.ListQuotas _,
          AdminRequest.ListUsers _ ->
          true;
      default -> false;
    };
  }

  private void recoverGroup(AdminRequest.RecoverGroup request, Consumer<AdminResponse> callback) {
    if (!request.acceptDataLoss() && !request.dryRun()) {
      callback.accept(
          new AdminResponse.Failure(
              AdminResponse.FailureKind.INVALID_REQUEST,
              "A recovery can lose acknowledged appends: set accept_data_loss, or dry_run for the plan"));
    } else if (messenger.getFormatVersion() < Recovery.MIN_FORMAT_VERSION) {
      callback.accept(ReplicaSurvey.createVersionRefusal(messenger.getFormatVersion()).toFailure());
    } else if (request.group() == CATALOG_GROUP_ID) {
      new CatalogRecoveryClient(cluster, messenger, createCaller(), scheduler, catalogSurvivors)
          .recoverCatalog(request, callback);
    } else if (request.dryRun() || request.planId() != null) {
      forwardRequest(request, callback);
    } else {
      // A forwarded request can be delayed or duplicated, so it always names a plan.
      forwardRequest(
          new AdminRequest.RecoverGroup(
              request.group(), true, /* dryRun= */ true, request.generation(), /* planId= */ null),
          response -> {
            if (response instanceof AdminResponse.RecoveryPlan plan) {
              forwardPlannedRecovery(request, plan, callback);
            } else {
              callback.accept(response);
            }
          });
    }
  }

  private void forwardPlannedRecovery(
      AdminRequest.RecoverGroup request,
      AdminResponse.RecoveryPlan plan,
      Consumer<AdminResponse> callback) {
    // The controller checks a list that is not empty, and takes the plan ID for an empty one.
    if (request.lostNodes().isEmpty() && !plan.lostNodes().isEmpty()) {
      callback.accept(
          new AdminResponse.Failure(
              AdminResponse.FailureKind.REFUSED,
              "The request has lost_nodes=[] and no plan_id. Start the members whose disks exist, switch the others off, and name those in lost_nodes"));
      return;
    }
    forwardRequest(
        new AdminRequest.RecoverGroup(
            request.group(),
            true,
            /* dryRun= */ false,
            request.generation(),
            plan.planId(),
            request.lostNodes()),
        callback);
  }

  private void changeAccess(AdminRequest.ChangeAccess request, Consumer<AdminResponse> callback) {
    forwardRequest(
        request,
        response -> {
          if (response instanceof AdminResponse.AccessChanged) {
            confirmPolicy(request.change().canRemoveAccess(), callback);
          } else {
            callback.accept(response);
          }
        });
  }

  private void confirmPolicy(boolean isRemoval, Consumer<AdminResponse> callback) {
    Consumer<List<Integer>> completion =
        nodeIds -> callback.accept(new AdminResponse.AccessChanged(nodeIds));
    if (isRemoval) {
      // An outdated topology can lack a node.
      refreshTopics(
          current ->
              TopologyConfirmation.confirmRemoval(
                  messenger, cluster.getTopology(), current, completion));
    } else {
      TopologyConfirmation.confirmOnNodes(
          messenger, Topologies.listUnretiredNodeIds(cluster.getTopology()), completion);
    }
  }

  private void listStaleProblems(AdminResponse.Status status, Consumer<AdminResponse> callback) {
    DiskSurvey.surveyVoters(
        messenger,
        status,
        disks ->
            callback.accept(
                new ProblemCollector(
                        status, disks, cluster.getTopology().topics(), this::getRoutedGroupId)
                    .createList()));
  }

  private int getRoutedGroupId(int partitionId) {
    Route route = cluster.getRouteTable().findRoute(partitionId);
    return route == null ? -1 : route.groupId();
  }

  private void scrubNode(AdminRequest.ScrubNode request, Consumer<AdminResponse> callback) {
    int nodeId = request.nodeId();
    if (Topologies.findNode(cluster.getTopology(), nodeId) == null) {
      callback.accept(SpecChecks.createUnknownNodeRefusal(nodeId).toFailure());
      return;
    }
    messenger.call(
        nodeId,
        ControlEndpoints.SCRUB,
        new ControlEndpoints.StartScrub(request.requestId()),
        REQUEST_TIMEOUT_NANOS,
        progress ->
            callback.accept(
                progress == null
                    ? new AdminResponse.Failure(
                        AdminResponse.FailureKind.REFUSED,
                        "Node %d does not answer; start it, and scrub it again".formatted(nodeId))
                    : new AdminResponse.Scrub(
                        nodeId,
                        progress.finished(),
                        progress.bytesTotal(),
                        progress.bytesChecked(),
                        progress.damagedSegmentCount())));
  }

  /** Without the catalog, {@code fallback} derives the answer from a stale status. */
  private void fetchView(
      AdminRequest request,
      BiConsumer<AdminResponse.Status, Consumer<AdminResponse>> fallback,
      Consumer<AdminResponse> callback) {
    callLeader(
        request,
        STATUS_TIMEOUT_NANOS,
        response -> {
          if (response == null) {
            StaleStatus.collectStatus(
                cluster,
                messenger,
                status -> fallback.accept(status, view -> upgrades.addVersions(view, callback)));
          } else {
            upgrades.addVersions(response, callback);
          }
        });
  }

  private void initCluster(AdminRequest.Init request, Consumer<AdminResponse> callback) {
    try {
      SpecChecks.checkGroupCount(request.groups());
      HeapLimits.checkBootstrapRecord(
          (long) request.groups() * request.replicationFactor(),
          request.expectedNodes(),
          maxHeapBytes);
    } catch (RefusalException e) {
      callback.accept(e.toFailure());
      return;
    }
    cluster.init(
        request.requestId(),
        request.groups(),
        request.expectedNodes(),
        request.replicationFactor(),
        INIT_TIMEOUT_NANOS,
        result -> {
          long now = scheduler.getNanoTime();
          switch (result) {
            case InitResult.Founded _ ->
                waitForLeaders(false, now + FIRST_ELECTION_TIMEOUT_NANOS, callback);
            case InitResult.AlreadyInitialized(BootstrapRecord founded) ->
                waitForLeaders(
                    true,
                    now + INIT_TIMEOUT_NANOS,
                    response -> callback.accept(checkRepeatedInit(request, founded, response)));
            case InitResult.Waiting(String reason) ->
                callback.accept(
                    new AdminResponse.Failure(AdminResponse.FailureKind.UNAVAILABLE, reason));
            case InitResult.Refused(String reason) ->
                callback.accept(
                    new AdminResponse.Failure(AdminResponse.FailureKind.REFUSED, reason));
          }
        });
  }

  /** A repetition may name the first or the present number of groups. */
  private static AdminResponse checkRepeatedInit(
      AdminRequest.Init request, BootstrapRecord founded, AdminResponse response) {
    if (response instanceof AdminResponse.Initialized present
        && (request.replicationFactor() != founded.replicationFactor()
            || (request.groups() != founded.groupCount()
                && request.groups() != present.groupCount())
            || request.expectedNodes() > Math.max(founded.nodes().size(), present.nodeCount()))) {
      return new AdminResponse.Failure(
          AdminResponse.FailureKind.REFUSED,
          "The cluster is already initialized with groups=%d nodes=%d replication_factor=%d, but the request has groups=%d expected_nodes=%d replication_factor=%d. Nothing changed; 'flotilla resize' changes the number of groups and the replication factor"
              .formatted(
                  present.groupCount(),
                  present.nodeCount(),
                  founded.replicationFactor(),
                  request.groups(),
                  request.expectedNodes(),
                  request.replicationFactor()));
    }
    return response;
  }

  private void waitForLeaders(
      boolean alreadyInitialized, long deadlineNanos, Consumer<AdminResponse> callback) {
    callLeader(
        new AdminRequest.GetStatus(),
        STATUS_TIMEOUT_NANOS,
        response -> {
          if (response instanceof AdminResponse.Status status
              && status.groups().stream().allMatch(g -> g.leader() != null)) {
            long nodeCount =
                status.nodes().stream()
                    .filter(node -> node.state() != AdminResponse.NodeState.RETIRED)
                    .count();
            callback.accept(
                new AdminResponse.Initialized(
                    alreadyInitialized, (int) nodeCount, status.groups().size()));
          } else if (scheduler.getNanoTime() - deadlineNanos < 0) {
            scheduler.schedule(
                POLL_INTERVAL_NANOS,
                () -> waitForLeaders(alreadyInitialized, deadlineNanos, callback));
          } else {
            callback.accept(
                new AdminResponse.Failure(
                    AdminResponse.FailureKind.UNAVAILABLE,
                    "The cluster is initialized, but not every group has a leader; 'flotilla status' shows which"));
          }
        });
  }
}
