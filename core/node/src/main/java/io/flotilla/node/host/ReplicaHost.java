package io.flotilla.node.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.catchup.CatchUp;
import io.flotilla.node.catchup.LogTailBudget;
import io.flotilla.node.catchup.OrphanSegmentCleaner;
import io.flotilla.node.checkpoint.Checkpointer;
import io.flotilla.node.checkpoint.FileRepair;
import io.flotilla.node.checkpoint.SegmentReferences;
import io.flotilla.node.checkpoint.SpaceReclaimer;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.divergence.DivergedReplicas;
import io.flotilla.node.divergence.RemovalCheck;
import io.flotilla.node.divergence.ReplicaRemover;
import io.flotilla.node.integrity.CopyVerifier;
import io.flotilla.node.integrity.ReuseVerifier;
import io.flotilla.node.integrity.Scrubber;
import io.flotilla.node.persistence.Manifest;
import io.flotilla.node.persistence.OverwrittenAppends;
import io.flotilla.node.persistence.RecoveredStorage;
import io.flotilla.node.persistence.SharedLog;
import io.flotilla.node.replica.HostedGroup;
import io.flotilla.node.replica.RaftNetwork;
import io.flotilla.node.replica.Replica;
import io.flotilla.node.replica.ReplicaOwner;
import io.flotilla.node.rollback.DiskVerifier;
import io.flotilla.raft.DiskStatus;
import io.flotilla.raft.Lifecycle;
import io.flotilla.raft.Member;
import io.flotilla.raft.Payload;
import io.flotilla.raft.RaftMessage;
import io.flotilla.raft.RaftReplica;
import io.flotilla.raft.RaftState;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of a node. Creates and deletes them, delivers their input, and emits the output of a
 * whole burst together: one WAL write, and one frame per peer and lane.
 */
public final class ReplicaHost implements ReplicaOwner, ReplicaRemover {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaHost.class);
  private static final long MAINTENANCE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final NodeContext context;
  private final SharedLog log;
  private final RaftNetwork network;
  private final Checkpointer checkpointer;
  private final IoExecutor snapshotExecutor;
  private final ReuseVerifier verifier;
  private final CopyVerifier copyVerifier;
  private final DivergedReplicas divergedReplicas;
  private final OverwrittenAppends overwrittenAppends;
  private final RemovalCheck removalCheck;
  private final DiskVerifier diskVerifier;
  private final LogTailBudget logTailBudget;
  private final CatchUp.Services catchUpServices;
  private final Int2ObjectMap<Replica> replicas = new Int2ObjectLinkedOpenHashMap<>();
  private final Map<Integer, CatchUp> catchUps = new TreeMap<>();
  private final SequencedSet<Replica> unflushedReplicas = new LinkedHashSet<>();
  private Function<Replica, HostedGroup> groupFactory;
  private Runnable changeListener = () -> {};
  private long lastTickWalBytes;
  private boolean flushScheduled;

  public ReplicaHost(NodeContext context, RecoveredStorage storage, DiskVerifier diskVerifier) {
    this.context = context;
    this.diskVerifier = diskVerifier;
    log = SharedLog.create(storage.getWal());
    log.setDurableListener(diskVerifier::handleDurableWrite);
    network =
        new RaftNetwork(
            context.getMessenger(),
            context.getDiskMonitor(),
            diskVerifier.getRegistration(),
            this::deliverEnvelope);
    checkpointer =
        new Checkpointer(
            context.getRuntime(),
            context.getScheduler(),
            context.getRuntime().getRandom(),
            context.getTuning(),
            context.getClusterInfo(),
            context.getStore(),
            context.getDiskMonitor(),
            log,
            storage.getManifestFiles(),
            storage.getRegistry());
    overwrittenAppends = new OverwrittenAppends(context.getRuntime());
    snapshotExecutor = context.getRuntime().createIoExecutor("snapshot");
    verifier =
        new ReuseVerifier(
            context.getScheduler(),
            context.getStore(),
            context.getTransfer(),
            this::streamReferencedSegments);
    copyVerifier =
        new CopyVerifier(
            context.getScheduler(), context.getStore(), context.getTransfer(), verifier);
    divergedReplicas =
        new DivergedReplicas(
            context.getRuntime(),
            context.getScheduler(),
            context.getClusterInfo(),
            context.getStore(),
            context.getDiskMonitor(),
            this,
            checkpointer,
            log,
            verifier);
    removalCheck =
        new RemovalCheck(
            context.getMessenger(),
            context.getClusterInfo(),
            context.getRoutes(),
            context.getStore(),
            this,
            divergedReplicas);
    logTailBudget = new LogTailBudget(context.getTuning().logTailBytes());
    catchUpServices =
        new CatchUp.Services(
            checkpointer,
            verifier,
            new OrphanSegmentCleaner(
                context.getStore(), this, checkpointer, verifier, removalCheck),
            snapshotExecutor,
            this::publishFrozenState);
    groupFactory =
        _ -> {
          throw new InvariantViolationError("A replica was created before start");
        };
  }

  /**
   * Starts the recovered replicas and the timers. Blocks.
   *
   * @param changeListener runs when a leadership, a configuration or the set of replicas changes
   */
  public void start(
      RecoveredStorage storage,
      Function<Replica, HostedGroup> groupFactory,
      Runnable changeListener)
      throws IOException {
    this.groupFactory = groupFactory;
    this.changeListener = changeListener;
    storage.listManifests().forEach(this::addReplica);
    checkpointer.countRecoveredLogs();
    checkpointer.keepEarlierCopies();
    FileRepair.startRepairs(
        context.getStore(), checkpointer, verifier, storage.getLostReplicaIds());
    verifier.addSegments(storage.getRegistry().listRetainedSegments());
    divergedReplicas.recoverExports();
    removalCheck.serveQueries();
    context.getMessenger().addDeadPeerListener(this::handleDeadPeer);
    CatchUp.serveCaptures(
        context.getScheduler(),
        context.getTuning(),
        context.getMessenger(),
        context.getTransfer(),
        context.getProducerBudget(),
        this,
        snapshotExecutor,
        logTailBudget);
    new Scrubber(
            context.getScheduler(),
            context.getRuntime().getRandom(),
            context.getTuning(),
            context.getMessenger(),
            context.getStore(),
            this::streamReferencedSegments)
        .start();
    new SpaceReclaimer(
            context.getScheduler(),
            context.getMessenger(),
            context.getRoutes(),
            context.getDiskMonitor(),
            this,
            checkpointer,
            this::isCatchingUp)
        .start();
    Scheduler scheduler = context.getScheduler();
    scheduler.schedule(context.getTuning().tickIntervalNanos(), this::tickReplicas);
    scheduler.scheduleRepeatedly(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
  }

  @Override
  public @Nullable Replica findReplica(int groupId) {
    return replicas.get(groupId);
  }

  @Override
  public List<Replica> listReplicas() {
    return List.copyOf(replicas.values());
  }

  /** Returns the bytes that the replica of {@code groupId} has yet to copy in order to catch up. */
  public long getRemainingCopyBytes(int groupId) {
    CatchUp catchUp = catchUps.get(groupId);
    return catchUp == null ? 0 : catchUp.getRemainingBytes();
  }

  /** Returns the rate at which the replica of {@code groupId} catches up, or 0 if unknown. */
  public long getCopyBytesPerSecond(int groupId) {
    CatchUp catchUp = catchUps.get(groupId);
    return catchUp == null ? 0 : catchUp.getCopyBytesPerSecond();
  }

  /** See {@link ControlEndpoints.CreateReplica}. */
  public void createReplica(
      ControlEndpoints.CreateReplica request, Consumer<GroupResponse> responder) {
    Member member = request.member();
    Replica existing = replicas.get(request.groupId());
    if (member.directoryId() != context.getClusterInfo().getNodeInfo().directoryId()
        || checkpointer.getRegistry().isDeleted(request.groupId(), member.replicaId())) {
      responder.accept(
          new GroupResponse.Refused(
              "Replica is deleted or names another data directory: " + member));
    } else if (divergedReplicas.isExporting(request.groupId())) {
      responder.accept(
          new GroupResponse.Refused(
              "The node is exporting a diverged replica: groupId=" + request.groupId()));
    } else if (existing != null) {
      responder.accept(
          existing.getMember().equals(member) && !existing.isFrozen()
              ? new GroupResponse.Accepted()
              : new GroupResponse.Refused("The node is busy with replica " + existing.getMember()));
    } else {
      LOGGER.info("Creating a replica: groupId={} member={}", request.groupId(), member);
      RaftState state =
          request.initialVoters().isEmpty()
              ? RaftState.createEmpty()
              : RaftState.createInitial(request.initialVoters());
      log.getWal().setClusterId(context.getClusterInfo().getClusterId());
      long walSequence = log.getWal().getNextSequence();
      Replica replica =
          addReplica(
              new Manifest(request.groupId(), member, state, walSequence, Map.of(), new byte[0]));
      Runnable respond = () -> responder.accept(new GroupResponse.Accepted());
      replica.setFrozen(true);
      checkpointer.checkpointUrgently(
          replica,
          () -> checkpointer.publishCreation(replica, () -> unfreezeReplica(replica, respond)));
    }
  }

  @Override
  public void deleteReplica(int groupId, long replicaId, Runnable callback) {
    Replica replica = replicas.get(groupId);
    Replica deleted =
        replica != null && replica.getMember().replicaId() <= replicaId ? replica : null;
    Set<SegmentId> retainedIds = Set.of();
    if (deleted != null) {
      // Unless its removal is committed, the group may still need this copy.
      if (deleted.getStatus().lifecycle() != Lifecycle.REMOVED) {
        retainedIds = checkpointer.getReferences(deleted).collectReferencedIds();
        verifier.addSegments(retainedIds);
      }
      LOGGER.info("Deleting a replica: groupId={} member={}", groupId, deleted.getMember());
      replicas.remove(groupId);
      cancelCatchUp(groupId);
      deleted.close();
      notifyChange();
    }
    checkpointer.publishDeletion(groupId, replicaId, deleted, retainedIds, callback);
  }

  public long getSyncLatencyNanos() {
    return log.getWal().getSyncLatencyNanos();
  }

  public DiskVerifier getDiskVerifier() {
    return diskVerifier;
  }

  /** Returns whether the node keeps the segments of a discarded replica for a recovery. */
  public boolean hasRetainedSegments() {
    return !checkpointer.getRegistry().retainedSegments().isEmpty();
  }

  public DivergedReplicas getDivergedReplicas() {
    return divergedReplicas;
  }

  public RemovalCheck getRemovalCheck() {
    return removalCheck;
  }

  public SharedLog getLog() {
    return log;
  }

  public Checkpointer getCheckpointer() {
    return checkpointer;
  }

  public ReuseVerifier getVerifier() {
    return verifier;
  }

  /** Reports the segment {@code id} as incomplete, also after a restart, until it is verified. */
  public void recordDamage(SegmentId id) {
    verifier.addDamagedSegment(id);
  }

  private boolean isCatchingUp(int groupId) {
    return catchUps.containsKey(groupId);
  }

  @Override
  public void notifyChange() {
    changeListener.run();
  }

  @Override
  public boolean isOverloaded(Replica replica) {
    return hasWriteBacklog()
        // A replica needs its leader's first entry to learn that its recovered log is committed.
        || (checkpointer.isOverdue() && !checkpointer.isWaitingForReplay(replica));
  }

  private boolean hasWriteBacklog() {
    return context.getStore().isOverloaded()
        || log.getWal().getPendingBytes() > 2 * context.getTuning().maxUncommittedBytes();
  }

  /**
   * An overdue checkpoint must not keep a new leader from committing its first entry, which can
   * follow an empty probe.
   */
  private boolean isOverloaded(Replica replica, RaftMessage.AppendRequest request) {
    boolean onlyBeginsTerms =
        (!request.entries().isEmpty()
                || replica.getRaft().getCommittedEntry().term() < request.term())
            && request.entries().stream()
                .allMatch(entry -> entry.payload() instanceof Payload.NoOp);
    return onlyBeginsTerms ? hasWriteBacklog() : isOverloaded(replica);
  }

  @Override
  public boolean refusesEntries(Replica replica) {
    return replica.getGroupId() != Topology.CATALOG_GROUP_ID
        && (isOverloaded(replica) || context.getDiskMonitor().isReserveExhausted());
  }

  @Override
  public void requestFlush(Replica replica) {
    unflushedReplicas.add(replica);
    if (!flushScheduled) {
      flushScheduled = true;
      context.getScheduler().execute(this::flushReplicas);
    }
  }

  @Override
  public void startCatchUp(Replica replica, int leaderNodeId) {
    int groupId = replica.getGroupId();
    if (!isCatchingUp(groupId) && CatchUp.hasDiskSpace(context.getDiskMonitor(), replica)) {
      CatchUp catchUp =
          new CatchUp(
              context.getScheduler(),
              context.getTuning(),
              context.getMessenger(),
              context.getStore(),
              context.getTransfer(),
              context.getDiskMonitor(),
              context.getProducerBudget(),
              catchUpServices,
              replica,
              () -> catchUps.remove(groupId));
      catchUps.put(groupId, catchUp);
      removalCheck.prepareForSnapshot(
          replica,
          prepared -> {
            if (!catchUp.equals(catchUps.get(groupId))) {
              return;
            }
            if (prepared) {
              catchUp.startRound(leaderNodeId);
            } else {
              cancelCatchUp(groupId);
            }
          });
    }
  }

  @Override
  public void handleStop(Replica replica, Lifecycle lifecycle) {
    // A regressed replica stays, and reports itself to each leader, until the controller has
    // chosen its replacement. Otherwise the group would keep a silent voter on a healthy node.
    if (lifecycle == Lifecycle.REMOVED) {
      context
          .getScheduler()
          .execute(
              () ->
                  removalCheck.deleteUnlessDiverged(
                      replica.getGroupId(), replica.getMember().replicaId(), () -> {}));
    } else if (lifecycle == Lifecycle.DIVERGED) {
      divergedReplicas.exportReplica(replica);
    } else if (lifecycle == Lifecycle.REGRESSED) {
      diskVerifier.handleRegression(replica);
    }
  }

  /** Starts a frozen replica that takes over the state of {@code old}, which is closed. */
  public Replica beginSubstitution(@Nullable Replica old, Manifest manifest) {
    cancelCatchUp(manifest.groupId());
    log.getWal().setClusterId(context.getClusterInfo().getClusterId());
    diskVerifier.trustRecoveredReplica(manifest.groupId(), manifest.member());
    Replica replica = addReplica(manifest);
    replica.setFrozen(true);
    checkpointer.beginSubstitution(old, replica);
    return replica;
  }

  /** Until {@code callback} runs, a restart can find {@code old} instead of {@code replica}. */
  public void publishSubstitution(@Nullable Replica old, Replica replica, Runnable callback) {
    diskVerifier.awaitDurableState(
        () ->
            checkpointer.publishSubstitution(
                old, replica, () -> unfreezeReplica(replica, callback)));
  }

  @Override
  public void cancelCatchUp(int groupId) {
    CatchUp catchUp = catchUps.remove(groupId);
    if (catchUp != null) {
      catchUp.cancel();
    }
  }

  /** Keeps {@code replica} frozen until a manifest with its present state is durable. */
  private void publishFrozenState(Replica replica, Runnable callback) {
    replica.setFrozen(true);
    checkpointer.checkpointUrgently(replica, () -> unfreezeReplica(replica, callback));
  }

  private void unfreezeReplica(Replica replica, Runnable callback) {
    replica.setFrozen(false);
    requestFlush(replica);
    notifyChange();
    callback.run();
  }

  /** Returns a closed replica that is not part of this host, for reading its state. */
  public Replica createClosedReplica(Manifest manifest) {
    Replica replica = constructReplica(manifest, DiskStatus.UNKNOWN_AGE);
    restoreGroup(replica, manifest);
    replica.close();
    return replica;
  }

  private Stream<SegmentExtent> streamReferencedSegments() {
    return listReplicas().stream().flatMap(SegmentReferences::streamSegments);
  }

  private Replica constructReplica(Manifest manifest, DiskStatus diskStatus) {
    return new Replica(
        context,
        this,
        log,
        network,
        verifier,
        copyVerifier,
        overwrittenAppends,
        manifest,
        diskStatus);
  }

  private Replica addReplica(Manifest manifest) {
    Replica replica =
        constructReplica(manifest, diskVerifier.getStatus(manifest.groupId(), manifest.member()));
    replicas.put(manifest.groupId(), replica);
    restoreGroup(replica, manifest);
    checkpointer.trackReplica(replica, manifest);
    if (!manifest.supersededPartitionIds().isEmpty()) {
      replica.close();
    }
    return replica;
  }

  private void restoreGroup(Replica replica, Manifest manifest) {
    replica.setGroup(groupFactory.apply(replica));
    if (manifest.snapshot().length > 0) {
      replica.getGroup().restoreSnapshot(manifest.snapshot());
    }
  }

  private void deliverEnvelope(RaftNetwork.Envelope envelope) {
    Replica replica = replicas.get(envelope.groupId());
    if (replica == null
        || replica.isFrozen()
        || replica.getMember().replicaId() != envelope.recipientReplicaId()) {
      return;
    }
    // An overloaded follower drops entries. The leader sends them again and commits without it.
    if (envelope.message() instanceof RaftMessage.AppendRequest request
        && refusesEntries(replica)
        && (isOverloaded(replica, request)
            || (context.getDiskMonitor().isReserveExhausted() && !replica.admitRequest(request)))) {
      return;
    }
    if (envelope.message() instanceof RaftMessage.AppendRequest request
        && replica.getRecoveredSuffix().isReplacedBy(request)) {
      replica.getRecoveredSuffix().saveAppends(() -> deliverEnvelope(envelope));
      return;
    }
    replica.getRaft().handleMessage(envelope.sender(), envelope.message(), context.getNanoTime());
    requestFlush(replica);
  }

  private void handleDeadPeer(int nodeId) {
    driveReplicas(raft -> raft.handlePeerDeath(nodeId));
  }

  private void tickReplicas() {
    long nowNanos = context.getNanoTime();
    Replica catalog = findReplica(Topology.CATALOG_GROUP_ID);
    if (catalog != null) {
      catalog
          .getRaft()
          .setElectionTimeoutScale(context.getClusterInfo().getTopology().getCatalogTimeoutScale());
    }
    driveReplicas(raft -> raft.tick(nowNanos));
    boolean idle =
        log.getAppendedBytes() == lastTickWalBytes
            && replicas.values().stream()
                .allMatch(replica -> replica.getLeaderNodeId() != GroupResponse.NO_LEADER);
    lastTickWalBytes = log.getAppendedBytes();
    context
        .getScheduler()
        .schedule(
            idle
                ? context.getTuning().idleTickIntervalNanos()
                : context.getTuning().tickIntervalNanos(),
            this::tickReplicas);
  }

  private void driveReplicas(Consumer<RaftReplica> input) {
    for (Replica replica : replicas.values()) {
      if (!replica.isFrozen()) {
        input.accept(replica.getRaft());
        requestFlush(replica);
      }
    }
  }

  /** Committed entries are applied in a later task, while the disk and the peers already work. */
  private void flushReplicas() {
    List<Replica> committedReplicas = new ArrayList<>();
    while (!unflushedReplicas.isEmpty()) {
      Replica replica = unflushedReplicas.removeFirst();
      replica.flush(/* applyEntries= */ false);
      if (replica.hasUnappliedEntries()) {
        committedReplicas.add(replica);
      }
    }
    flushScheduled = false;
    emitOutput();
    if (!committedReplicas.isEmpty()) {
      context.getScheduler().execute(() -> applyEntries(committedReplicas));
    }
  }

  private void applyEntries(List<Replica> committedReplicas) {
    committedReplicas.forEach(replica -> replica.flush(/* applyEntries= */ true));
    emitOutput();
  }

  private void emitOutput() {
    log.getWal().flush();
    network.sendFrames();
  }

  private void runMaintenance() {
    for (Replica replica : listReplicas()) {
      if (!replica.isFrozen()) {
        replica.getGroup().runMaintenance();
        replica.resignIfDiskFull();
        replica.getCommits().runMaintenance(replica.getAppliedIndex());
      }
    }
    logTailBudget.trimLogs(listReplicas());
    List.copyOf(catchUps.values()).forEach(CatchUp::checkProgress);
    context.setCatchUpBytesPerSecond(
        catchUps.values().stream().mapToLong(CatchUp::getLiveBytesPerSecond).sum());
    checkpointer.runMaintenance();
  }
}
