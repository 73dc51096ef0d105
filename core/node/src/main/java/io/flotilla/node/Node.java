package io.flotilla.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.catalog.AdminClient;
import io.flotilla.catalog.CatalogHost;
import io.flotilla.catalog.LagSurvey;
import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.LagSource;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.coordinator.Coordinator;
import io.flotilla.coordinator.CoordinatorContext;
import io.flotilla.coordinator.LagMeasurement;
import io.flotilla.node.append.AppendService;
import io.flotilla.node.append.BatchImporter;
import io.flotilla.node.append.ProducerIdAllocator;
import io.flotilla.node.cleaner.LogCleaner;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.data.GroupCommandClient;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.divergence.SetAsideRetention;
import io.flotilla.node.forward.Forwarder;
import io.flotilla.node.forward.ForwardingContext;
import io.flotilla.node.forward.RetiredSenders;
import io.flotilla.node.group.DataGroup;
import io.flotilla.node.group.DataRequestHandler;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.node.membership.MembershipHandler;
import io.flotilla.node.monitoring.NodeObserver;
import io.flotilla.node.persistence.RecoveredStorage;
import io.flotilla.node.read.OwnershipQueryHandler;
import io.flotilla.node.read.ReadService;
import io.flotilla.node.recovery.QuarantinedReplicas;
import io.flotilla.node.recovery.RebuildMonitor;
import io.flotilla.node.recovery.ReplicaRecovery;
import io.flotilla.node.replica.HostedGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.node.retention.RecordDeleter;
import io.flotilla.node.retention.SegmentTrimmer;
import io.flotilla.node.rollback.DiskVerifier;
import io.flotilla.raft.Member;
import io.flotilla.storage.reserve.ReservingRuntime;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deterministic core of a node. Confined to the node thread, except for its cluster view. */
public final class Node {
  private static final long SHUTDOWN_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long SHUTDOWN_POLL_NANOS = MILLISECONDS.toNanos(20);

  /** Ends the wait for migrating clients, which have all been redirected a second earlier. */
  private static final long SHUTDOWN_MIGRATION_NANOS = SECONDS.toNanos(21);

  /** After the last leadership has left, held requests get this long for their redirects. */
  private static final long SHUTDOWN_REDIRECT_NANOS = MILLISECONDS.toNanos(100);

  /** The retention intervals between two checks of the set-aside files. */
  private static final int SET_ASIDE_INTERVAL_COUNT = 24;

  private final NodeContext context;
  private final Cluster cluster;
  private final SegmentReads segmentReads;
  private final GroupCommandClient commandClient;
  private final ReplicaHost host;
  private final PartitionRouter router;
  private final AppendService appends;
  private final MembershipHandler membership;
  private final NodeReporter reporter;
  private final NodeObserver observer;
  private final Forwarder forwarder;
  private final LogService logService;
  private final CatalogHost catalog;
  private final Coordinator consumerGroups;
  private final LagSource groupLagSource;
  private int lagMeasurementCount;

  private Node(NodeContext context, Cluster cluster, RecoveredStorage storage) {
    this.context = context;
    this.cluster = cluster;
    segmentReads =
        new SegmentReads(
            context.getScheduler(),
            context.getStore(),
            context.getTransfer(),
            context.getClusterInfo());
    commandClient =
        new GroupCommandClient(
            context.getScheduler(), context.getGroupClient(), context.getClusterInfo());
    var diskVerifier =
        new DiskVerifier(
            context.getRuntime(),
            context.getMessenger(),
            cluster,
            storage.getVerificationFiles(),
            storage.getWal());
    host = new ReplicaHost(context, storage, diskVerifier);
    router = new PartitionRouter(context.getNodeId(), context.getRoutes(), host::findReplica);
    appends =
        new AppendService(
            context.getScheduler(),
            context.getSteadyClock(),
            context.getTuning(),
            context.getMetrics(),
            context.getMessenger(),
            context.getProducerBudget(),
            segmentReads,
            router,
            host::findReplica,
            () -> context.getRuntime().createIoExecutor("retries"));
    membership =
        new MembershipHandler(
            context.getScheduler(), context.getMessenger(), context.getStore(), host);
    observer = new NodeObserver(context, cluster, host, storage.getWal());
    ReadService reads =
        new ReadService(
            context.getRuntime(),
            context.getScheduler(),
            context.getTuning(),
            context.getMetrics(),
            context.getClusterInfo(),
            context.getStore(),
            context.getTransfer(),
            segmentReads,
            router);
    var retiredSenders = new RetiredSenders();
    retiredSenders.applyTopology(cluster.getTopology());
    cluster.addTopologyListener(retiredSenders::applyTopology);
    var forwarding =
        new ForwardingContext(
            context.getScheduler(),
            context.getMessenger(),
            context.getRuntime().getRandom(),
            context.getTuning(),
            context.getMetrics(),
            router,
            appends,
            reads,
            retiredSenders);
    forwarder = new Forwarder(forwarding, cluster.getProcessId());
    catalog =
        CatalogHost.create(
            cluster,
            context.getMessenger(),
            context.getScheduler(),
            () -> context.getRuntime().createIoExecutor("planner"),
            context.getTuning().catalog());
    var cleaner =
        new LogCleaner(
            context.getRuntime(),
            context.getScheduler(),
            context.getRuntime().getRandom(),
            context.getTuning(),
            context.getClusterInfo(),
            segmentReads,
            router,
            catalog.getAdminClient(),
            context.getMessenger()::getFormatVersion,
            context.getDiskMonitor());
    logService =
        new NodeLogService(
            context.getSettings(),
            context.getDiskMonitor(),
            host,
            appends,
            new BatchImporter(
                context.getScheduler(),
                router,
                context.getTuning().segmentBytes(),
                context.getMessenger()::getFormatVersion),
            RecordDeleter.start(context.getMessenger(), router),
            cleaner,
            reads,
            new ProducerIdAllocator(
                context.getScheduler(),
                context.getRuntime().getRandom(),
                context.getClusterInfo(),
                commandClient),
            forwarder);
    consumerGroups =
        Coordinator.start(
            new CoordinatorContext(
                context.getNodeId(),
                context.getScheduler(),
                context.getAgeClock(),
                context.getRuntime().getRandom(),
                logService,
                new SegmentTrimmer(router),
                catalog.getAdminClient(),
                cluster::getView,
                context.getMessenger()::getFormatVersion,
                context.getTuning().coordinator()));
    consumerGroups.connectPeers(context.getMessenger());
    groupLagSource = createLagSource(/* sumsTopics= */ true);
    LagSurvey.serveEndpoint(context.getMessenger(), createLagSource(/* sumsTopics= */ false));
    reporter =
        new NodeReporter(
            context, cluster, host, storage.getWal(), consumerGroups, forwarder, cleaner);
  }

  /** See {@link NodeStarter#startNode}. */
  static Node start(
      NodeTuning tuning, ReservingRuntime runtime, Messenger messenger, Cluster cluster)
      throws IOException {
    SegmentStore store = SegmentStore.open(runtime, tuning.store(), cluster::getClusterId);
    RecoveredStorage storage = RecoveredStorage.recover(runtime, tuning, cluster, store);

    NodeContext context =
        new NodeContext(tuning, runtime, messenger, cluster, store, storage.getWal());
    context.getDiskMonitor().start();
    Node node = new Node(context, cluster, storage);
    node.startServices(storage);
    runtime.finishStart();
    return node;
  }

  public LogService getLogService() {
    return logService;
  }

  public NodeObserver getObserver() {
    return observer;
  }

  public TopicService getTopicService() {
    return getAdminClient();
  }

  public ConsumerGroupService getConsumerGroups() {
    return consumerGroups;
  }

  private LagSource createLagSource(boolean sumsTopics) {
    return LagMeasurement.createSource(
        context.getScheduler(),
        consumerGroups,
        consumerGroups::estimateOffsetBytes,
        logService,
        cluster::getView,
        sumsTopics);
  }

  /**
   * Measures the total lag of each consumer group that this node coordinates. The order rotates, so
   * that a timeout does not always omit the same groups.
   */
  public void measureConsumerLag(long timeoutNanos, Consumer<LagSource.Report> callback) {
    List<Integer> indexes =
        new ArrayList<>(
            LagSurvey.mapCoordinators(cluster.getView())
                .getOrDefault(context.getNodeId(), List.of()));
    Collections.rotate(indexes, lagMeasurementCount++);
    groupLagSource.measureLag(
        new LagSource.Request(indexes, /* group= */ null, timeoutNanos), callback);
  }

  public AdminClient getAdminClient() {
    return catalog.getAdminClient();
  }

  /** Callable from any thread. */
  public ClusterView getClusterView() {
    return cluster.getView();
  }

  /** Returns the local replicas, for inspection. */
  public List<Replica> listReplicas() {
    return host.listReplicas();
  }

  /** Returns the verifier of the data directory, for inspection. */
  public DiskVerifier getDiskVerifier() {
    return host.getDiskVerifier();
  }

  /** Returns the ID of the data directory, for inspection. */
  public long getDirectoryId() {
    return context.getClusterInfo().getNodeInfo().directoryId();
  }

  /** Returns the segment store, for inspection. */
  public SegmentStore getSegmentStore() {
    return context.getStore();
  }

  /**
   * Transfers all leaderships and waits until their clients have left, each with a timeout, and
   * then runs {@code onComplete}.
   */
  public void shutDown(Runnable onComplete) {
    reporter.reportStopping();
    forwarder.getDrain().recordShutdown();
    long startNanos = context.getNanoTime();
    resignLeaderships(
        startNanos + SHUTDOWN_TIMEOUT_NANOS,
        () -> waitForMigration(startNanos + SHUTDOWN_MIGRATION_NANOS, onComplete));
  }

  private void waitForMigration(long deadlineNanos, Runnable onComplete) {
    if (forwarder.hasMigratingClients() && context.getNanoTime() - deadlineNanos < 0) {
      context
          .getScheduler()
          .schedule(SHUTDOWN_POLL_NANOS, () -> waitForMigration(deadlineNanos, onComplete));
    } else {
      onComplete.run();
    }
  }

  private void startServices(RecoveredStorage storage) throws IOException {
    Messenger messenger = context.getMessenger();
    messenger.serve(
        ControlEndpoints.GROUP, (_, request, responder) -> handleGroupRequest(request, responder));
    messenger.serve(
        ControlEndpoints.CREATE_REPLICA,
        (_, request, responder) -> host.createReplica(request, responder));
    DataRequestHandler.serveEndpoints(context.getMessenger(), host::findReplica);
    new OwnershipQueryHandler(host::findReplica, router).serveEndpoint(messenger);
    context
        .getRoutes()
        .addListener(
            routes -> routes.forEach(route -> router.handleRouteChange(route.partitionId())));
    router.addHandoverListener((_, _) -> reporter.requestReport());
    context.getStore().setCorruptionListener(this::repairSegment);
    host.start(storage, this::createGroup, reporter::requestReport);
    host.getDiskVerifier().start(host::listReplicas, getTopicService());
    QuarantinedReplicas quarantinedReplicas =
        QuarantinedReplicas.readReplicas(
            context.getRuntime(),
            context.getTuning(),
            context.getNodeId(),
            context.getClusterInfo(),
            host,
            storage);
    new RebuildMonitor(
            context.getScheduler(),
            context.getMessenger(),
            context.getClusterInfo(),
            context.getStore(),
            context.getDiskMonitor(),
            host,
            cluster,
            getTopicService(),
            quarantinedReplicas)
        .start();
    new SetAsideRetention(
            context.getRuntime(),
            cluster,
            getTopicService(),
            context.getAgeClock(),
            SET_ASIDE_INTERVAL_COUNT * context.getTuning().retentionIntervalNanos(),
            host::hasRetainedSegments)
        .scheduleCheck();
    new ReplicaRecovery(
            context.getScheduler(),
            context.getMessenger(),
            context.getClusterInfo(),
            context.getStore(),
            context.getTransfer(),
            host,
            cluster,
            quarantinedReplicas)
        .serveEndpoints();
    cluster.start(
        new Cluster.Listener() {
          @Override
          public void handleJoined(
              BootstrapRecord bootstrapRecord, @Nullable Member catalogMember) {
            host.getDiskVerifier().handleJoin();
            if (catalogMember != null) {
              host.createReplica(
                  new ControlEndpoints.CreateReplica(
                      Topology.CATALOG_GROUP_ID, catalogMember, bootstrapRecord.catalogVoters()),
                  _ -> {});
            }
            reporter.start();
          }

          @Override
          public void handleFatalError(String message) {
            throw new NodeRefusedException(message);
          }
        });
  }

  private HostedGroup createGroup(Replica replica) {
    return replica.getGroupId() == Topology.CATALOG_GROUP_ID
        ? new HostedCatalog(catalog.createService(replica))
        : new DataGroup(
            context, segmentReads, commandClient, replica, router, appends, getTopicService());
  }

  private void handleGroupRequest(GroupRequest request, Consumer<GroupResponse> responder) {
    Replica replica = host.findReplica(request.groupId());
    if (replica == null) {
      responder.accept(new GroupResponse.NotLeader(GroupResponse.NO_LEADER));
    } else if (!replica.isLeading()) {
      responder.accept(replica.createRedirect());
    } else {
      switch (request) {
        case GroupRequest.MembershipRequest change ->
            membership.handleRequest(replica, change, responder);
        case GroupRequest.PartitionRequest step ->
            DataRequestHandler.handlePartitionRequest(
                (DataGroup) replica.getGroup(), step, responder);
      }
    }
  }

  /** {@code reported} can come from a lost member, so only the local state defines the content. */
  private void repairSegment(SegmentExtent reported) {
    int partitionId = reported.id().partitionId();
    // A repair cannot overwrite an extent that is still being downloaded, so a shorter one wins.
    long storedBytes = context.getStore().getLength(reported.id());
    host.listReplicas().stream()
        .flatMap(replica -> replica.getGroup().streamSegments())
        .filter(segment -> segment.id().equals(reported.id()))
        .max(
            Comparator.comparing((SegmentExtent segment) -> segment.sizeBytes() <= storedBytes)
                .thenComparingLong(SegmentExtent::sizeBytes))
        .ifPresent(
            segment -> {
              host.recordDamage(segment.id());
              context.getTransfer().repair(segment, () -> listRepairSources(partitionId));
            });
  }

  private List<Integer> listRepairSources(int partitionId) {
    List<Replica> replicas = host.listReplicas();
    return Stream.concat(
            replicas.stream()
                .flatMap(
                    replica ->
                        replica.getGroup() instanceof DataGroup group
                            ? group.listHolderNodes(partitionId).stream()
                            : Stream.empty()),
            replicas.stream().flatMap(replica -> replica.listPeerNodes().stream()))
        .distinct()
        .toList();
  }

  private void resignLeaderships(long deadlineNanos, Runnable onComplete) {
    List<Replica> leaders =
        host.listReplicas().stream()
            .filter(replica -> replica.getLeaderNodeId() == context.getNodeId())
            .filter(replica -> replica.getAppliedConfiguration().voters().size() > 1)
            .toList();
    if (leaders.isEmpty() || context.getNanoTime() - deadlineNanos >= 0) {
      context.getScheduler().schedule(SHUTDOWN_REDIRECT_NANOS, onComplete);
    } else {
      leaders.forEach(MembershipHandler::resignLeadership);
      context
          .getScheduler()
          .schedule(SHUTDOWN_POLL_NANOS, () -> resignLeaderships(deadlineNanos, onComplete));
    }
  }
}
