package io.flotilla.node.group;

import static java.util.Objects.requireNonNull;

import io.flotilla.cluster.RouteTable;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.TopicService;
import io.flotilla.node.append.AppendQueue;
import io.flotilla.node.append.AppendService;
import io.flotilla.node.append.ProducerLimiter;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.data.GroupCommandClient;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.PartitionRouter.HandoverCause;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.node.move.ActivationSender;
import io.flotilla.node.move.AdoptionDriver;
import io.flotilla.node.move.HandoffDriver;
import io.flotilla.node.move.HistoryCopier;
import io.flotilla.node.persistence.StateSegments;
import io.flotilla.node.replica.HostedGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.node.retention.AgeDriver;
import io.flotilla.node.retention.RetentionDriver;
import io.flotilla.partition.AppendCommand;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupListener;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.partition.StateCapture;
import io.flotilla.partition.SurvivorReplay;
import io.flotilla.raft.Entry;
import io.flotilla.raft.Member;
import io.flotilla.raft.Payload;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A local replica of a data group: its replicated state and the parts that act on it. */
public final class DataGroup implements HostedGroup, ServingGroup, GroupListener {
  private final NodeContext context;
  private final GroupCommandClient commandClient;
  private final Replica replica;
  private final PartitionRouter router;
  private final AppendService appendService;
  private final ProducerLimiter producerLimiter;
  private final AppendQueue appends;
  private final HistoryCopier copier;
  private final LoadMeter loadMeter;
  private final ActivationSender activationSender;
  private final AgeDriver ages;
  private final ProducerRestorer producerRestorer;
  private final RetentionDriver retention;
  private final IntArrayList changedPartitionIds = new IntArrayList();
  private GroupState state;

  /** A loss of the leadership before this time is the planned end of a transfer. */
  private long transferDeadlineNanos;

  /** The drivers of the current leadership; null on a follower. */
  private @Nullable LeaderDrivers drivers;

  record LeaderDrivers(HandoffDriver handoff, AdoptionDriver adoption) {}

  public DataGroup(
      NodeContext context,
      SegmentReads segmentReads,
      GroupCommandClient commandClient,
      Replica replica,
      PartitionRouter router,
      AppendService appendService,
      TopicService catalog) {
    this.context = context;
    this.commandClient = commandClient;
    this.replica = replica;
    this.router = router;
    transferDeadlineNanos = context.getNanoTime();
    state = new GroupState(replica.getGroupId(), context.getStore(), new byte[0]);
    this.appendService = appendService;
    appends = appendService.openQueue(this);
    producerLimiter = appends.getProducerLimiter();
    copier =
        new HistoryCopier(
            context.getScheduler(),
            context.getClusterInfo(),
            context.getStore(),
            context.getTransfer(),
            context.getDiskMonitor(),
            replica);
    loadMeter = new LoadMeter(context.getScheduler());
    producerRestorer =
        new ProducerRestorer(context.getScheduler(), segmentReads, replica, this::getState);
    ages =
        new AgeDriver(
            context.getScheduler(),
            context.getAgeClock(),
            context.getClusterInfo(),
            replica,
            this::getState);
    retention =
        new RetentionDriver(
            context.getScheduler(),
            context.getTuning(),
            context.getClusterInfo(),
            context.getStore(),
            replica,
            this::getState,
            ages,
            catalog);
    activationSender =
        new ActivationSender(
            context.getScheduler(),
            context.getTuning(),
            context.getMetrics(),
            context.getRoutes(),
            commandClient,
            replica,
            this::getState,
            this::answerMoveRequests);
  }

  int getFormatVersion() {
    return context.getMessenger().getFormatVersion();
  }

  RouteTable getRouteTable() {
    return context.getRoutes();
  }

  @Override
  public Replica getReplica() {
    return replica;
  }

  @Override
  public GroupState getState() {
    return state;
  }

  ProducerLimiter getProducerLimiter() {
    return producerLimiter;
  }

  HistoryCopier getCopier() {
    return copier;
  }

  ActivationSender getActivationSender() {
    return activationSender;
  }

  LoadMeter getLoadMeter() {
    return loadMeter;
  }

  @Nullable LeaderDrivers getDrivers() {
    return drivers;
  }

  @Override
  public Route getRoute(int partitionId) {
    OwnedPartition partition = requireNonNull(state.findPartition(partitionId));
    return createRoute(partition, replica.getAppliedTerm(), context.getNodeId());
  }

  @Override
  public long getExpiredEndOffset(OwnedPartition partition, long ageMillis) {
    return ages.getExpiredEndOffset(partition, ageMillis);
  }

  /** Returns the nodes of the groups that hold remote history of {@code partitionId}. */
  public List<Integer> listHolderNodes(int partitionId) {
    OwnedPartition partition = state.findPartition(partitionId);
    if (partition == null) {
      return List.of();
    }
    return partition.getRemoteHistory().stream()
        .flatMap(range -> context.getClusterInfo().listSourceNodes(range.holderGroupId()).stream())
        .toList();
  }

  @Override
  public void applyCommand(long index, long term, byte[] command) {
    appends.refuseSupersededProposals(term);
    appends.beginEntry(index, term);
    state.applyCommand(command, term, replica.getAppliedConfiguration().index(), this);
    appends.endEntry();
    if (!GroupCommand.hasRecords(command)) {
      copier.handleStateChange();
      if (drivers != null) {
        drivers.adoption.handleStateChange();
        announceOwnershipChanges();
        activationSender.deliverSeals();
        answerMoveRequests();
      }
      changedPartitionIds.clear();
    }
  }

  @Override
  public void handleAppend(
      int batchIndex, LogError error, long baseOffset, @Nullable OwnedPartition partition) {
    appends.completeAppend(batchIndex, error, baseOffset, partition);
    if (drivers != null && partition != null) {
      router.notifyListeners(partition.getPartitionId());
    }
  }

  @Override
  public void handleRetry(int batchIndex, long baseOffset, OwnedPartition partition) {
    appends.verifyRetry(batchIndex, baseOffset, /* late= */ false);
  }

  @Override
  public void handleLateRetry(int batchIndex, long limitOffset, OwnedPartition partition) {
    appends.verifyRetry(batchIndex, limitOffset, /* late= */ true);
  }

  @Override
  public void handleAgeStep() {
    ages.restartInterval();
  }

  @Override
  public void handleOwnershipChange(int partitionId) {
    changedPartitionIds.add(partitionId);
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    return state.captureSnapshot();
  }

  @Override
  public StateCapture beginCapture(boolean withSnapshot) {
    return state.beginCapture(withSnapshot);
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    prepareRestoration(snapshot).run();
  }

  @Override
  public Runnable prepareRestoration(byte[] snapshot) {
    var restoredState = new GroupState(replica.getGroupId(), context.getStore(), snapshot);
    return () -> replaceState(restoredState);
  }

  private void replaceState(GroupState restoredState) {
    appends.abandonProposals();
    GroupState formerState = state;
    state = restoredState;
    for (OwnedPartition former : formerState.getPartitions()) {
      OwnedPartition partition = state.findPartition(former.getPartitionId());
      if (partition != null && !former.getRemoteHistory().isEmpty()) {
        partition.preserveOmittedSegments(former.getRemoteHistory(), context.getStore());
      }
    }
    copier.reconcileDownloads(state);
    ages.restartInterval();
  }

  @Override
  public void startLeading() {
    context.getMetrics().recordElection();
    drivers =
        new LeaderDrivers(
            new HandoffDriver(
                context.getScheduler(),
                context.getTuning(),
                commandClient,
                replica,
                state,
                activationSender),
            new AdoptionDriver(
                context.getScheduler(), context.getMessenger(), commandClient, replica, state));
    state.getPartitions().forEach(partition -> changedPartitionIds.add(partition.getPartitionId()));
    announceOwnershipChanges();
    changedPartitionIds.clear();
    activationSender.deliverSeals();
  }

  @Override
  public void handleLeadershipTransfer() {
    transferDeadlineNanos = context.getNanoTime() + context.getTuning().holdTimeoutNanos();
  }

  @Override
  public void stopLeading() {
    requireNonNull(drivers).handoff.stop();
    drivers.adoption.stop();
    drivers = null;
    if (context.getNanoTime() - transferDeadlineNanos < 0) {
      for (OwnedPartition owned : state.getPartitions()) {
        router.announceHandover(owned.getPartitionId(), this, HandoverCause.LEADERSHIP_TRANSFER);
      }
    }
    state.getPartitions().forEach(owned -> router.clearServingGroup(owned.getPartitionId(), this));
    appends.handleLeadershipLoss();
  }

  @Override
  public void close() {
    appendService.closeQueue(this);
    copier.cancelDownloads();
  }

  @Override
  public List<SegmentExtent> listStoredSegments() {
    return StateSegments.listStoredSegments(state);
  }

  @Override
  public boolean refersToSegment(SegmentId id) {
    return StateSegments.refersToSegment(state, id);
  }

  @Override
  public boolean mayLackStoredSegments() {
    return copier.mayLackStoredSegments();
  }

  @Override
  public List<SegmentExtent> listIncomingSegments() {
    return StateSegments.listIncomingSegments(state);
  }

  /** A recovery can raise the start offset too, and begins a new branch only at the resumption. */
  @Override
  public boolean hasExpiredSegment(SegmentId id) {
    OwnedPartition partition = getState().findPartition(id.partitionId());
    return partition != null
        && !getState().getRecovery().isReadOnly(id.partitionId())
        && partition.hasExpiredSegment(id);
  }

  @Override
  public List<OffsetRange> listGaps(int partitionId) {
    OwnedPartition partition = state.findPartition(partitionId);
    return partition == null ? List.of() : partition.listGaps();
  }

  @Override
  public List<Recovery.LogBounds> listLogBounds() {
    return RecoveryTranslation.listLogBounds(state);
  }

  @Override
  public IntSet findOwnedPartitions(List<byte[]> commands) {
    IntSet partitionIds = new IntOpenHashSet();
    state.getPartitions().forEach(partition -> partitionIds.add(partition.getPartitionId()));
    for (byte[] payload : commands) {
      GroupCommand command =
          AppendCommand.isAppendCommand(payload) ? null : GroupCommand.decode(payload);
      if (command instanceof GroupCommand.CreatePartitions create) {
        partitionIds.addAll(IntArrayList.wrap(create.partitionIds()));
      } else if (command instanceof GroupCommand.Activate activate) {
        activate.handoffs().forEach(handoff -> partitionIds.add(handoff.move().partitionId()));
      }
    }
    return partitionIds;
  }

  @Override
  public List<SegmentInfo> listSurvivorSegments(List<Entry> entries) {
    return StateSegments.listSurvivorSegments(state, entries);
  }

  @Override
  public void replaySurvivingEntries(
      List<Entry> entries,
      long commitIndex,
      int fenceEpoch,
      List<SegmentInfo> intactPrefixes,
      List<Recovery.Copy> releasedCopies) {
    SurvivorReplay replay =
        SurvivorReplay.begin(
            state, context.getStore(), replica.getGroupId(), fenceEpoch, intactPrefixes);
    for (Entry entry : entries) {
      if (entry.payload() instanceof Payload.Command command) {
        replay.replayCommand(
            command.data(),
            entry.index() <= commitIndex,
            part -> applyCommand(entry.index(), entry.term(), part));
      }
    }
    releasedCopies.forEach(
        copy ->
            replay.holdCopy(new PartitionEpoch(copy.partitionId(), copy.epoch()), copy.segments()));
    replay.finishReplay();
  }

  @Override
  public List<Recovery.Copy> listCopies() {
    return StateSegments.listCopies(state, replica.getGroupId());
  }

  @Override
  public boolean hasReleased(Recovery.Copy copy) {
    return StateSegments.hasReleased(state, new PartitionEpoch(copy.partitionId(), copy.epoch()));
  }

  @Override
  public List<Integer> listServedPartitionIds() {
    return state.getRecovery().isSuspended()
        ? List.of()
        : state.getPartitions().stream().map(OwnedPartition::getPartitionId).toList();
  }

  @Override
  public void flushProposals() {
    appends.proposeBursts();
  }

  @Override
  public void handleRemoteLeader(long term, int leaderNodeId) {
    if (state.getRecovery().isSuspended()) {
      return;
    }
    context
        .getRoutes()
        .mergeRoutes(
            state.getPartitions().stream()
                .map(partition -> createRoute(partition, term, leaderNodeId))
                .toList());
  }

  @Override
  public void runMaintenance() {
    replica
        .getRaft()
        .setElectionTimeoutScale(
            context.getClusterInfo().getTopology().getTimeoutScale(state.getPartitions().size()));
    appends.refuseSupersededProposals(replica.getAppliedTerm());
    appends.expireBursts();
    producerLimiter.runMaintenance(appends.countNewProducers());
    copier.runMaintenance(state);
    ages.advanceAges();
    loadMeter.sampleLoad(state, replica.getAppliedIndex(), context.getNanoTime());
    activationSender.deliverSeals();
    // The ownerships of a suspended group can be outdated. A later owner can need the segments that
    // an expiry would delete, and the copies that an expiry or adoption would release.
    if (drivers != null && !state.getRecovery().isSuspended()) {
      drivers.adoption.advanceAdoption();
      retention.enforceRetention();
      producerRestorer.startScans();
    }
  }

  @Override
  public long getLastAdoptionIndex() {
    return drivers == null ? 0 : drivers.adoption.getLastAdoptionIndex();
  }

  @Override
  public void handleLearnerReport(Member learner, long missingBytes) {
    if (drivers != null) {
      drivers.adoption.handleLearnerReport(learner, missingBytes);
    }
  }

  @Override
  public Usage getUsage() {
    long storedBytes = state.getMoveTable().getHeldBytes();
    long remoteBytes = 0;
    long maxEndOffset = 0;
    for (OwnedPartition partition : state.getPartitions()) {
      storedBytes += partition.getLocalBytes();
      remoteBytes += partition.getRemoteBytes();
      maxEndOffset = Math.max(maxEndOffset, partition.getEndOffset());
    }
    return new Usage(
        state.getPartitions().size(),
        storedBytes,
        remoteBytes,
        loadMeter.getTotalAppendsPerSecond(),
        loadMeter.getTotalBytesPerSecond(),
        maxEndOffset);
  }

  @Override
  public long getRecentBytesPerSecond() {
    return (long) loadMeter.getRecentBytesPerSecond();
  }

  private void announceOwnershipChanges() {
    List<Route> routes = new ArrayList<>();
    for (int partitionId : changedPartitionIds.toIntArray()) {
      if (state.findPartition(partitionId) == null || state.getRecovery().isSuspended()) {
        if (state.getMoveTable().getUndeliveredHandoffs().keySet().stream()
            .anyMatch(move -> move.partitionId() == partitionId)) {
          router.announceHandover(partitionId, this, HandoverCause.MOVE);
        }
        router.clearServingGroup(partitionId, this);
      } else {
        routes.add(getRoute(partitionId));
        router.setServingGroup(partitionId, this);
      }
    }
    if (!routes.isEmpty()) {
      context.getRoutes().publishRoutes(routes);
    }
  }

  private void answerMoveRequests() {
    if (drivers != null) {
      drivers.handoff.answerFinishedRequests();
    }
  }

  private Route createRoute(OwnedPartition partition, long term, int leaderNodeId) {
    return new Route(
        partition.getPartitionId(),
        partition.getLeaderEpoch(term),
        replica.getGroupId(),
        leaderNodeId);
  }
}
