package io.flotilla.node.rollback;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.DiskConfirmation;
import io.flotilla.cluster.protocol.DiskConfirmation.WaitCause;
import io.flotilla.cluster.protocol.DiskConfirmation.WaitingReplica;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.raft.DiskStatus;
import io.flotilla.raft.Lifecycle;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftReplica;
import io.flotilla.storage.wal.Wal;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link DiskStatus} of the local replicas durable. A replica becomes current by catching
 * up with the other voters of its group, by a confirmation of the disk, or by a recovery. Confined
 * to the node thread.
 */
public final class DiskVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskVerifier.class);
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(10);
  private static final long CATALOG_RETRY_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final NodeRuntime runtime;
  private final Messenger messenger;
  private final Cluster cluster;
  private final VerificationFiles files;
  private final Wal wal;
  private final IoExecutor executor;
  private final StartRegistration registration;
  private final RebootSettingCheck rebootSetting;
  private Supplier<List<? extends LocalReplica>> replicas = List::of;
  private VerificationState state;
  private StartRecord startRecord;

  /** The counters up to this one precede the directory's state or a handled rollback. */
  private long knownCounter;

  /** Whether this process has counted all replicas as of unknown age, and has confirmed none. */
  private boolean rollbackAssumed;

  private int pendingWriteCount;

  /** {@code files} have recorded the start. */
  public DiskVerifier(
      NodeRuntime runtime, Messenger messenger, Cluster cluster, VerificationFiles files, Wal wal) {
    this.runtime = runtime;
    this.messenger = messenger;
    this.cluster = cluster;
    this.files = files;
    this.wal = wal;
    executor = runtime.createIoExecutor("verification");
    state = files.getInitialState();
    startRecord = files.getInitialRecord();
    knownCounter = files.getPreviousCounter();
    rollbackAssumed = files.canBeBackup();
    rebootSetting = new RebootSettingCheck(messenger, () -> startRecord.autoConfirmReboots());
    registration =
        new StartRegistration(messenger, runtime.getScheduler(), this::handlePeerCounter);
  }

  /** Blocks. */
  public void start(Supplier<List<? extends LocalReplica>> localReplicas, TopicService catalog)
      throws IOException {
    replicas = localReplicas;
    Scheduler scheduler = runtime.getScheduler();
    scheduler.scheduleRepeatedly(CHECK_INTERVAL_NANOS, this::recordVerifiedReplicas);
    scheduler.scheduleRepeatedly(CHECK_INTERVAL_NANOS, this::registerWithCatalogVoters);
    scheduler.scheduleRepeatedly(CATALOG_RETRY_INTERVAL_NANOS, () -> requestGroupIdLimit(catalog));
    scheduler.scheduleRepeatedly(WARNING_INTERVAL_NANOS, this::logWaitingReplicas);
    scheduler.scheduleRepeatedly(CHECK_INTERVAL_NANOS, this::applyStoredRebootSetting);
    rebootSetting.serveQueries(() -> cluster.getLocalNode().directoryId());
    new PeerStartCounters(messenger, runtime.getDataDisk(), executor).serveRegistrations();
    registerStartCounter();
    messenger.serve(
        DiskConfirmation.GET_REPORT, (_, _, responder) -> responder.accept(createReport()));
    messenger.serve(
        DiskConfirmation.CONFIRM, (_, request, responder) -> confirmDisk(request, responder));
  }

  /** Must precede the first message of any replica to a member of the cluster. */
  public void handleJoin() {
    files.supersedeUnjoinedMarker();
    // No snapshot from before this process has a later state of a cluster that it has founded.
    // Replicated groups need no exception, because their voters answer each other.
    BootstrapRecord bootstrapRecord = cluster.findBootstrapRecord();
    if (bootstrapRecord != null
        && bootstrapRecord.replicationFactor() == 1
        && cluster.hasTakenPartInInit()) {
      confirmReboot();
    }
    var marker =
        new JoinMarker(runtime, cluster.getLocalNode().directoryId(), cluster.findCopyId());
    long startId = files.getHistory().getLastStartId();
    if (marker.exposesRollback(files.getHistory())) {
      handleEarlierRollback("a start at another peer address");
    }
    // The marker keeps its evidence until the state is durable.
    awaitDurableState(() -> marker.recordStart(startId));
  }

  /** Must precede every message that relies on the WAL up to {@code sequence}. */
  public void handleDurableWrite(long sequence) {
    files.getVolatileMarker().recordSequence(sequence);
  }

  /**
   * All replicas share the disk that {@code regressed} has lost acknowledged entries on. A snapshot
   * can date from a time at which only the others were verified.
   */
  public void handleRegression(LocalReplica regressed) {
    if (rollbackAssumed && getStatus(regressed) == DiskStatus.UNKNOWN_AGE) {
      saveState(state, startRecord.withRolledBack(state.unknownAge()));
    } else {
      handleRollback(
          "acknowledged entries of group " + regressed.getGroupId(), /* beforeStart= */ false);
    }
  }

  /** A recovery continues {@code groupId} from {@code member}, whatever the age of its state. */
  public void trustRecoveredReplica(int groupId, Member member) {
    markVerified(groupId, member);
    writeState();
  }

  /** Runs {@code callback}, possibly at once, when a restart would find the present statuses. */
  public void awaitDurableState(Runnable callback) {
    if (pendingWriteCount == 0) {
      callback.run();
    } else {
      executor.submit(() -> callback, Runnable::run);
    }
  }

  public StartRegistration getRegistration() {
    return registration;
  }

  public DiskStatus getStatus(int groupId, Member member) {
    return state.getStatus(groupId, member.replicaId());
  }

  private DiskStatus getStatus(LocalReplica replica) {
    return getStatus(replica.getGroupId(), replica.getMember());
  }

  /** Returns whether a restart of the process would find every local replica current. */
  public boolean isDiskVerified() {
    return pendingWriteCount == 0
        && wal.isMarkerConfirmed()
        && replicas.get().stream().allMatch(replica -> getStatus(replica) == DiskStatus.CURRENT);
  }

  /** Returns whether even the replica of a new group would be of unknown age. */
  public boolean awaitsGroupIdLimit() {
    return !state.unknownAge().hasGroupIdLimit();
  }

  /** Returns the replicas that wait without a timeout, because their disk is not verified. */
  public List<WaitingReplica> listWaitingReplicas() {
    return replicas.get().stream()
        .filter(replica -> getStatus(replica) != DiskStatus.CURRENT && isWaiting(replica.getRaft()))
        .map(
            replica ->
                new WaitingReplica(
                    replica.getGroupId(),
                    getWaitCause(replica),
                    replica.getRaft().listAwaitedVoters().stream().map(Member::nodeId).toList()))
        .toList();
  }

  private DiskConfirmation.Report createReport() {
    return new DiskConfirmation.Report(
        cluster.getProcessId(),
        listWaitingReplicas(),
        replicas.get().stream()
            .filter(LocalReplica::isClosed)
            .map(LocalReplica::getGroupId)
            .toList());
  }

  /** A replica without a log waits only for a leader. */
  private static boolean isWaiting(RaftReplica raft) {
    return raft.getLastIndex() > 0
        && (raft.getStatus().lifecycle() != Lifecycle.ACTIVE
            || !raft.listAwaitedVoters().isEmpty());
  }

  private WaitCause getWaitCause(LocalReplica replica) {
    if (getStatus(replica) == DiskStatus.REBOOTED) {
      return WaitCause.REBOOT;
    }
    long replicaId = replica.getMember().replicaId();
    return startRecord.rolledBack().containsReplica(replica.getGroupId(), replicaId)
        ? WaitCause.PROVEN_ROLLBACK
        : WaitCause.POSSIBLE_COPY;
  }

  /** Stores the cluster setting, so that it applies to a start without a catalog. */
  public void setAutoConfirmReboots(boolean enabled) {
    if (enabled) {
      confirmReboot();
    }
    saveState(state, startRecord.withAutoConfirmReboots(enabled));
  }

  private void applyStoredRebootSetting() {
    for (LocalReplica replica : replicas.get()) {
      if (getStatus(replica) == DiskStatus.REBOOTED) {
        rebootSetting.runIfVotersAgree(replica, () -> confirmRebootOf(replica));
      }
    }
  }

  private void confirmRebootOf(LocalReplica replica) {
    if (getStatus(replica) == DiskStatus.REBOOTED && replicas.get().contains(replica)) {
      LOGGER.info(
          "The disk counts as current after a reboot: auto_confirm_reboots=true groupId={}",
          replica.getGroupId());
      saveState(
          state.markVerified(replica.getGroupId(), replica.getMember().replicaId()), startRecord);
      releaseCurrentReplicas();
    }
  }

  /** Ends the waits that only a reboot has caused, but none for a sign of a copy or a rollback. */
  public void confirmReboot() {
    if (!state.equals(state.confirmReboot())) {
      saveState(state.confirmReboot(), startRecord);
      releaseCurrentReplicas();
    }
  }

  /** A delayed request for an earlier process says nothing about the disk of this one. */
  private void confirmDisk(DiskConfirmation.Request request, Consumer<Endpoint.Empty> responder) {
    if (request.processId() != cluster.getProcessId()) {
      return;
    }
    LOGGER.warn(
        "An operator has confirmed that the data directory was not restored: waitingReplicas={}",
        listWaitingReplicas());
    rollbackAssumed &= state.unknownAge().equals(startRecord.rolledBack());
    saveState(
        new VerificationState(startRecord.rolledBack(), UnverifiedReplicas.NONE), startRecord);
    releaseCurrentReplicas();
    awaitDurableState(() -> responder.accept(new Endpoint.Empty()));
  }

  private void releaseCurrentReplicas() {
    for (LocalReplica replica : replicas.get()) {
      if (getStatus(replica) == DiskStatus.CURRENT) {
        replica.getRaft().handleDiskConfirmation();
        replica.requestFlush();
      }
    }
  }

  private void handlePeerCounter(long peerCounter) {
    if (peerCounter > startRecord.startCounter()) {
      registration.setRegistration(null);
      // The peer keeps its evidence until the state is durable.
      handleRollback("a later start that a peer has stored", /* beforeStart= */ false);
      saveState(state, startRecord.raiseCounter(peerCounter, runtime));
      awaitDurableState(this::registerStartCounter);
    } else if (peerCounter > knownCounter) {
      handleEarlierRollback("an earlier start that a peer has stored");
    }
    knownCounter = Math.max(knownCounter, peerCounter);
  }

  private void registerStartCounter() {
    registration.setRegistration(
        new PeerStartCounters.Registration(
            cluster.getLocalNode().directoryId(), startRecord.startCounter()));
  }

  /** They expose a former machine if the only other voter that has the later counter is down. */
  private void registerWithCatalogVoters() {
    if (cluster.isJoined()) {
      Topologies.listCatalogVoterIds(cluster.getTopology()).stream()
          .filter(nodeId -> nodeId != messenger.getLocalNodeId())
          .forEach(registration::registerOnce);
    }
  }

  /** All lost writes precede this process. */
  private void handleEarlierRollback(String missingState) {
    if (rollbackAssumed) {
      saveState(state, startRecord.withRolledBack(state.unknownAge()));
    } else {
      handleRollback(missingState, /* beforeStart= */ true);
    }
  }

  private void handleRollback(String missingState, boolean beforeStart) {
    LOGGER.warn(
        "The data directory was rolled back, so its replicas vote only after they have caught up"
            + " with the other voters: it lacks {}",
        missingState);
    for (LocalReplica replica : replicas.get()) {
      if (!beforeStart || !replica.getRaft().isVerifiedByVoters()) {
        replica.getRaft().handleDiskRollback();
        replica.requestFlush();
      }
    }
    rollbackAssumed = true;
    saveState(VerificationState.UNKNOWN_AGE, startRecord.withRolledBack(UnverifiedReplicas.ALL));
  }

  private void logWaitingReplicas() {
    for (WaitingReplica replica : listWaitingReplicas()) {
      LOGGER.warn(
          "A replica waits for the other voters, because its disk can be outdated: groupId={} cause={} awaitedNodeIds={}. {}",
          replica.groupId(),
          replica.cause(),
          replica.awaitedNodeIds(),
          replica.isConfirmable()
              ? "If this disk was not restored from a backup or snapshot, run 'flotilla node confirm-disk %d'"
                  .formatted(messenger.getLocalNodeId())
              : "See 'flotilla status --problems'");
    }
  }

  private void recordVerifiedReplicas() {
    VerificationState previousState = state;
    StartRecord previousRecord = startRecord;
    for (LocalReplica replica : replicas.get()) {
      if (replica.getRaft().isCaughtUpSinceStart()) {
        markVerified(replica.getGroupId(), replica.getMember());
      }
    }
    if (!state.equals(previousState) || !startRecord.equals(previousRecord)) {
      writeState();
    }
    wal.confirmMarker();
  }

  private void markVerified(int groupId, Member member) {
    state = state.markVerified(groupId, member.replicaId());
    startRecord =
        startRecord.withRolledBack(
            startRecord.rolledBack().removeReplica(groupId, member.replicaId()));
  }

  /** The stored topology can be as old as the disk, so only a confirmed one gives the limit. */
  private void requestGroupIdLimit(TopicService catalog) {
    if (!state.hasGroupIdLimit() && cluster.isJoined()) {
      catalog.refreshTopics(
          current -> {
            if (current) {
              int nextGroupId = cluster.getTopology().nextGroupId();
              saveState(
                  state.limitGroupIds(nextGroupId),
                  startRecord.withRolledBack(startRecord.rolledBack().limitGroupIds(nextGroupId)));
            }
          });
    }
  }

  private void saveState(VerificationState updatedState, StartRecord updatedRecord) {
    if (!updatedState.equals(state) || !updatedRecord.equals(startRecord)) {
      state = updatedState;
      startRecord = updatedRecord;
      writeState();
    }
  }

  private void writeState() {
    VerificationState writtenState = state;
    StartRecord writtenRecord = startRecord;
    long clusterId = cluster.getClusterId();
    pendingWriteCount++;
    executor.submit(
        () -> {
          files.writeState(clusterId, writtenState, writtenRecord);
          return true;
        },
        _ -> pendingWriteCount--);
  }
}
