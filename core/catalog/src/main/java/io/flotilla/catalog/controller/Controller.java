package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.planner.SpecChecks;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.cluster.ProcessProbe;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.cluster.protocol.ReplicatedLog;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicChange;
import io.flotilla.common.log.TopicSetting;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The work of the catalog's leader during one term, on the node thread.
 *
 * <p>Each pass compares the replicated state with the latest reports and asks for the next step of
 * whatever differs. Nothing that is needed to continue lives only here, so a failover loses no
 * work.
 */
public final class Controller {
  /** Bounds the share of the node thread that passes take during a burst of events. */
  private static final long MIN_PASS_GAP_NANOS = Duration.ofMillis(5).toNanos();

  private final ControllerEnvironment environment;
  private final ControllerContext context;
  private final List<Runnable> reconcilers;
  private final StatusReporter statusReporter;
  private final ProblemReporter problemReporter;
  private final RecoveryRequests recoveryRequests;
  private final RequestFences fences;
  private final StarvedLeaders starvedLeaders;
  private final OperationRequests operationRequests;
  private Scheduler.@Nullable Timer passTimer;
  private boolean passRequested;
  private long lastPassNanos;

  /** {@code state} is founded. */
  public Controller(
      ControllerEnvironment environment,
      CatalogState state,
      ReplicatedLog log,
      RecentChanges recentChanges) {
    this.environment = environment;
    Scheduler scheduler = environment.scheduler();
    StepExecutor steps = new StepExecutor(environment, state, log, this::requestPass);
    var nodes = new NodeMonitor(scheduler, environment.tuning().downTimeoutNanos());
    var stalls = new StallMonitor(state, environment, nodes);
    context =
        new ControllerContext(
            state,
            scheduler,
            environment.tuning(),
            nodes,
            stalls,
            new OutageDetector(state, environment, nodes, stalls),
            new StoppedGroups(state, environment, nodes),
            new LostEntryDetector(state, log, nodes, steps),
            new PartitionMonitor(state, environment, steps),
            steps);
    var replacements = new ReplacementScheduler(context);
    var slowDisks = new SlowDiskDetector(context);
    starvedLeaders = new StarvedLeaders(context);
    var membership = new MembershipReconciler(context, replacements, slowDisks);
    var voterCounts = new VoterCountReconciler(context, membership);
    var planner = new BackgroundPlanner(context, environment.plannerExecutor());
    var starter = new OperationStarter(context, planner);
    var skew = new SkewMonitor(context, planner);
    reconcilers =
        List.of(
            this::replaceDecoyKey,
            context.stalls()::reconcile,
            context.outages()::reconcile,
            context.stoppedGroups()::reconcile,
            membership::reconcile,
            new RecoveryReconciler(context)::reconcile,
            suspendDuringRecovery(new CatalogSizer(context)::reconcile),
            voterCounts::reconcile,
            replacements::reconcile,
            suspendDuringRecovery(new ZoneSpreadRepair(context, replacements)::reconcile),
            planner::reconcile,
            suspendDuringRecovery(starter::reconcile),
            skew::reconcile,
            suspendDuringRecovery(new PartitionReconciler(context)::reconcile),
            suspendDuringRecovery(new OperationFinisher(context)::reconcile),
            slowDisks::reconcile,
            new LeaderEvacuator(context, slowDisks)::reconcile,
            starvedLeaders::reconcile,
            new LeaderBalancer(context, slowDisks, starvedLeaders)::reconcile);
    statusReporter = new StatusReporter(context);
    var operationReporter =
        new OperationReporter(context, starter, membership, replacements, voterCounts);
    problemReporter =
        new ProblemReporter(
            context, statusReporter, operationReporter, skew, environment.messenger());
    recoveryRequests = new RecoveryRequests(context, environment.messenger());
    fences = new RequestFences(scheduler, log.getTerm(), recentChanges, state);
    operationRequests = new OperationRequests(context, starter, planner, operationReporter);
    lastPassNanos = scheduler.getNanoTime() - MIN_PASS_GAP_NANOS;
  }

  public RequestFences getFences() {
    return fences;
  }

  /** Returns whether the state can lack committed entries. It must then answer no request. */
  public boolean hasEvidenceOfLoss() {
    return context.lostEntries().hasEvidenceOfLoss();
  }

  public void stop() {
    context.steps().stop();
  }

  /** Schedules a pass soon. From then on passes repeat until {@link #stop}. */
  public void requestPass() {
    if (!passRequested) {
      passRequested = true;
      schedulePass(
          Math.max(0, lastPassNanos + MIN_PASS_GAP_NANOS - context.scheduler().getNanoTime()));
    }
  }

  private Runnable suspendDuringRecovery(Runnable reconciler) {
    return () -> {
      if (!context.state().getRecovery().isRunning()) {
        reconciler.run();
      }
    };
  }

  private void replaceDecoyKey() {
    if (context.state().getAccessPolicy().decoyKey() == null
        && environment.messenger().getFormatVersion() >= 4) {
      UUID key = environment.newDecoyKeys().get();
      if (key != null) {
        context.steps().propose("decoy-key", new CatalogCommand.SetDecoyKey(key));
      }
    }
  }

  private void schedulePass(long delayNanos) {
    if (passTimer != null) {
      passTimer.cancel();
    }
    passTimer = context.scheduler().schedule(delayNanos, this::runPass);
  }

  private void runPass() {
    if (!context.steps().isStopped()) {
      passRequested = false;
      schedulePass(context.tuning().reconcileIntervalNanos());
      ControllerFailures failures = context.steps().getFailures();
      failures.runGuarded(
          () -> {
            context.lostEntries().reconcile();
            if (!hasEvidenceOfLoss()) {
              reconcilers.forEach(failures::runGuarded);
            }
          });
      lastPassNanos = context.scheduler().getNanoTime();
    }
  }

  /**
   * A late report of an ended process would register a lost directory, or give replicas to a dead
   * node. So a process must answer a call before its report brings a node up or replaces a process.
   */
  public void handleReport(NodeReport report) {
    int nodeId = report.node().nodeId();
    long knownProcessId = context.nodes().getProcessId(nodeId);
    if (report.processId() == knownProcessId && context.nodes().isUp(nodeId)) {
      acceptReport(report);
      return;
    }
    ProcessProbe.confirmProcess(
        environment.messenger(),
        report.node().peerAddress(),
        report.processId(),
        context.tuning().callTimeoutNanos(),
        () -> {
          // The answer can be late too, and must not displace a process confirmed since the call.
          long latestProcessId = context.nodes().getProcessId(nodeId);
          if (latestProcessId == knownProcessId || latestProcessId == report.processId()) {
            acceptReport(report);
          }
        });
  }

  private void acceptReport(NodeReport report) {
    if (context.nodes().isOutdated(report) || context.lostEntries().withholdReport(report)) {
      return;
    }
    int nodeId = report.node().nodeId();
    CatalogNode known = context.getNodeGroupTable().findNode(nodeId);
    if (known == null || !known.info().equals(report.node())) {
      context
          .steps()
          .propose(new CatalogCommand.RegisterNode(report.node(), /* keepsRetirement= */ true));
    }
    for (NodeReport.Replica replica : report.replicas()) {
      if (context.isRemoved(replica)) {
        context
            .steps()
            .deleteReplica(
                nodeId,
                new ControlEndpoints.DeleteReplica(
                    replica.groupId(),
                    replica.replicaId(),
                    ControlEndpoints.DeleteReplica.ANY_TERM));
      } else if (replica.leadership() != null) {
        environment.groupClient().setLeaderHint(replica.groupId(), nodeId);
      }
    }
    starvedLeaders.recordReport(report);
    if (context.nodes().recordReport(report)) {
      requestPass();
    }
  }

  public GroupResponse createReportResponse(int nodeId) {
    boolean draining =
        context.steps().getMessenger().getFormatVersion() >= LogService.FORWARDING_FORMAT_VERSION
            && (context.getMaintenance().isInMaintenance(nodeId)
                || (context.getOperations().isRetiring(nodeId)
                    && !context.getNodeGroupTable().hasMemberOn(List.of(nodeId))));
    boolean deferringElections =
        context.steps().getMessenger().getFormatVersion() >= 5
            && (!context.getMaintenance().mayLead(nodeId)
                || starvedLeaders.shouldDeferElections(nodeId));
    return new GroupResponse.Encoded(
        ControlEndpoints.Settings.CODEC.encode(
            new ControlEndpoints.Settings(
                context.getMaintenance().getSettings(), draining, deferringElections)));
  }

  public void handleRefusedConnection(int nodeId) {
    context.nodes().recordRefusedConnection(nodeId);
  }

  /** {@code callback} gets null if the leadership is lost. */
  public void createTopics(
      TopicCreation.Request request,
      Predicate<CatalogCommand> admitsCommand,
      Messenger.Callback<TopicCreation.Response> callback) {
    ControllerContext requestContext = context.restrictCommands(admitsCommand);
    context
        .steps()
        .getFailures()
        .runGuarded(() -> TopicCreation.createTopics(requestContext, request, callback));
  }

  /** {@code callback} gets null if the leadership is lost. */
  public void changeTopics(
      TopicChanges.Request request,
      Predicate<CatalogCommand> admitsCommand,
      Messenger.Callback<TopicChanges.Response> callback) {
    ControllerContext requestContext = context.restrictCommands(admitsCommand);
    context
        .steps()
        .getFailures()
        .runGuarded(() -> TopicChanges.changeTopics(requestContext, request, callback));
  }

  /** {@code callback} gets null if the leadership is lost. */
  public void handleAdminRequest(
      AdminRequest request,
      Predicate<CatalogCommand> admitsCommand,
      Messenger.Callback<AdminResponse> callback) {
    ControllerContext requestContext = context.restrictCommands(admitsCommand);
    try {
      switch (request) {
        case AdminRequest.GetStatus _ -> callback.handleResponse(statusReporter.createStatus());
        case AdminRequest.ListTopics _ -> callback.handleResponse(statusReporter.listTopics());
        case AdminRequest.DescribeTopic(String name) ->
            statusReporter.describeTopic(
                SpecChecks.getTopic(context.state(), name), callback::handleResponse);
        case AdminRequest.DeleteTopic delete ->
            callback.handleResponse(
                TopicChanges.checkDeletionByName(context.state(), delete.name()));
        case AdminRequest.AlterTopic alter -> alterTopic(alter, requestContext.steps(), callback);
        case AdminRequest.MaintenanceRequest maintenance ->
            new MaintenanceRequests(
                    requestContext, recoveryRequests.withContext(requestContext), problemReporter)
                .handleRequest(maintenance, callback);
        case AdminRequest.SubmitOperation submit ->
            operationRequests.submitOperation(submit, requestContext.steps(), callback);
        case AdminRequest.ListUsers _ ->
            callback.handleResponse(
                AdminResponse.UserList.create(context.state().getAccessPolicy()));
        case AdminRequest.ListQuotas _ ->
            callback.handleResponse(
                new AdminResponse.QuotaList(context.state().getAccessPolicy().getQuotas()));
        case AdminRequest.ChangeAccess access ->
            AccessRequests.changeAccess(requestContext, access.change(), callback);
        case AdminRequest.ListOperations _ ->
            callback.handleResponse(operationRequests.listOperations());
        case AdminRequest.GetOperation(long id) ->
            callback.handleResponse(operationRequests.describeOperation(id));
        case AdminRequest.ControlOperation control ->
            operationRequests.controlOperation(control, requestContext.steps(), callback);
        case AdminRequest.Init _,
            AdminRequest.ScrubNode _,
            AdminRequest.ListBusiestClients _,
            AdminRequest.ListConsumerLag _,
            AdminRequest.DescribeConsumerLag _,
            AdminRequest.ConfirmDisks _,
            AdminRequest.FinishUpgrade _,
            AdminRequest.CreateTopics _,
            AdminRequest.ExtendTopic _ ->
            throw new RefusalException(
                AdminResponse.FailureKind.INVALID_REQUEST,
                "The request is not forwarded to the catalog's leader: type="
                    + request.getClass().getSimpleName());
      }
    } catch (RefusalException e) {
      callback.handleResponse(e.toFailure());
    } catch (RuntimeException e) {
      callback.handleResponse(context.steps().getFailures().recordFailure(e));
    }
  }

  private void alterTopic(
      AdminRequest.AlterTopic request,
      StepExecutor steps,
      Messenger.Callback<AdminResponse> callback)
      throws RefusalException {
    String name = request.name();
    Topic topic = SpecChecks.getTopic(context.state(), name);
    var limits =
        new TopicChange.SetRetention(
            request.retentionMs(),
            request.retentionBytes(),
            new TreeMap<>(request.settings()),
            List.of());
    String error = context.state().getTopics().findActionError(topic, limits);
    if (error == null) {
      error = TopicSetting.findError(request.settings(), steps.getMessenger().getFormatVersion());
    }
    if (error != null) {
      throw new RefusalException(AdminResponse.FailureKind.INVALID_REQUEST, error);
    }
    steps.commitCommand(
        new CatalogCommand.ChangeTopics(List.of(new TopicChange(name, topic.topicId(), limits))),
        applied -> {
          if (applied) {
            handleAdminRequest(new AdminRequest.DescribeTopic(name), _ -> false, callback);
          } else {
            callback.handleResponse(null);
          }
        });
  }
}
