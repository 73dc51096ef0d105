package io.flotilla.node.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.Cluster;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.node.context.NodeContext;
import io.flotilla.raft.DiskStatus;
import io.flotilla.raft.Member;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link DiskStatus} of the local replicas durable. A replica becomes current only by
 * catching up with the other voters of its group. Confined to the node thread.
 */
public final class DiskVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskVerifier.class);
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(30);
  private static final long WITNESS_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long CATALOG_RETRY_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final NodeContext context;
  private final ReplicaHost host;
  private final VerificationFiles files;
  private final IoExecutor executor;
  private final LostVoterDetector lostVoterDetector;
  private final RunReporter reporter;
  private final Set<Integer> queriedNodeIds = new HashSet<>();
  private VerificationState state;
  private RunHistory history;
  private boolean comparableWithWitnesses;
  private boolean historyWritePending;
  private int pendingWriteCount;

  DiskVerifier(NodeContext context, ReplicaHost host, RecoveredStorage storage) {
    this.context = context;
    this.host = host;
    lostVoterDetector = new LostVoterDetector(context, host);
    files = storage.verificationFiles;
    state = storage.verificationState;
    executor = context.getRuntime().createIoExecutor("verification");
    history = files.getHistory();
    comparableWithWitnesses = files.isComparableWithWitnesses();
    reporter = new RunReporter(context, host, history.getLastStartId());
  }

  /** {@code host} has started. Blocks. */
  public void start(Cluster cluster, TopicService catalog) throws IOException {
    context.getScheduler().scheduleRepeatedly(CHECK_INTERVAL_NANOS, this::recordVerifiedReplicas);
    context
        .getScheduler()
        .scheduleRepeatedly(
            CATALOG_RETRY_INTERVAL_NANOS, () -> requestGroupIdLimit(cluster, catalog));
    context.getScheduler().scheduleRepeatedly(WARNING_INTERVAL_NANOS, this::logAwaitedNodes);
    context
        .getScheduler()
        .scheduleRepeatedly(
            WITNESS_TIMEOUT_NANOS,
            () -> history.runs().getLast().contactNodeIds().forEach(this::detectRollback));
    lostVoterDetector.start();
    new PeerProgressTable(context, new WitnessedStarts(context, executor)).start();
    reporter.start(
        nodeIds -> {
          nodeIds.forEach(this::detectRollback);
          saveContacts(nodeIds);
        });
    host.getLog()
        .setDurableListener(
            sequence -> {
              files.getVolatileMarker().recordSequence(sequence);
              reporter.handleDurableWrite();
            });
    context.getScheduler().execute(this::requestAttestation);
  }

  /** Must precede the first message of any replica to a member of {@code cluster}. */
  public void handleJoin(Cluster cluster) {
    files.supersedeUnjoinedMarker();
    var marker =
        new JoinMarker(
            context.getRuntime(), context.getNodeInfo().directoryId(), cluster.findCopyId());
    long startId = history.getLastStartId();
    if (!marker.exposesRollback(history) || state.equals(VerificationState.UNKNOWN_AGE)) {
      marker.recordStart(startId);
      return;
    }
    LOGGER.warn(
        "The data directory lacks a start of this node at another peer address, so its replicas"
            + " vote only after they have caught up with the other voters: nodeId={}",
        context.getNodeId());
    handleRollback(/* beforeStart= */ false);
    // The marker keeps its evidence until the state is durable.
    executor.submit(() -> startId, marker::recordStart);
  }

  /** Returns whether a restart of the process would find the present status of each replica. */
  public boolean isStateDurable() {
    return pendingWriteCount == 0;
  }

  /** Returns whether a restart of the process would find every local replica current. */
  public boolean isDiskVerified() {
    return isStateDurable() && areReplicasCurrent() && host.getLog().getWal().isMarkerConfirmed();
  }

  /** Returns whether even the replica of a new group would be of unknown age. */
  public boolean awaitsGroupIdLimit() {
    return !state.unknownAge().hasGroupIdLimit();
  }

  /** Returns the silent voters that the replica of {@code groupId} waits for without a timeout. */
  public List<Integer> listAwaitedNodes(int groupId) {
    Replica replica = host.findReplica(groupId);
    return replica == null
        ? List.of()
        : replica.getRaft().listAwaitedVoters().stream().map(Member::nodeId).toList();
  }

  DiskStatus getStatus(int groupId, Member member) {
    return state.getStatus(groupId, member.replicaId());
  }

  /**
   * All replicas share the disk that {@code regressed} has lost acknowledged entries on. Its own
   * status is irrelevant: a backup can date from a time at which only the others were verified.
   */
  void handleRegression(Replica regressed) {
    LOGGER.warn(
        "The data directory was rolled back, so its replicas vote only after they have caught up"
            + " with the other voters: regressedGroupId={}",
        regressed.getGroupId());
    handleRollback(/* beforeStart= */ false);
  }

  /** {@code beforeStart} is true if all lost writes are known to precede this process. */
  private void handleRollback(boolean beforeStart) {
    comparableWithWitnesses = false;
    history = history.withAttestableReplicas(List.of());
    writeHistory(() -> {});
    for (Replica replica : host.listReplicas()) {
      if (!beforeStart || !replica.getRaft().isCaughtUpWithoutExcusedVoters()) {
        replica.getRaft().handleDiskRollback();
        replica.requestFlush();
      }
    }
    saveState(VerificationState.UNKNOWN_AGE);
  }

  private void logAwaitedNodes() {
    for (Replica replica : host.listReplicas()) {
      List<Integer> nodeIds = listAwaitedNodes(replica.getGroupId());
      if (!nodeIds.isEmpty()) {
        LOGGER.warn(
            "A replica waits for silent voters, because its disk can be outdated: groupId={} diskStatus={} awaitedNodeIds={}",
            replica.getGroupId(),
            getStatus(replica.getGroupId(), replica.getMember()),
            nodeIds);
      }
    }
  }

  /** Asks each node at the first contact, which precedes any election with it. */
  private void detectRollback(int nodeId) {
    if (queriedNodeIds.add(nodeId)) {
      queryWitnesses(
          List.of(nodeId),
          attestation -> {
            if (attestation.observationsByWitness().isEmpty()) {
              queriedNodeIds.remove(nodeId);
            }
          });
    }
  }

  /** Repeats the query until the attestable replicas have caught up. */
  private void requestAttestation() {
    if (!listAttestableReplicas().isEmpty()) {
      queryWitnesses(reporter.listWitnesses(), this::saveAttestation);
    }
  }

  /** The witnesses can exit as soon as a replica votes, so their result is stored first. */
  private void saveAttestation(RollbackCheck attestation) {
    RunHistory updated = history;
    for (Replica replica : listAttestableReplicas()) {
      for (Member voter : replica.getRaft().listAwaitedVoters()) {
        if (attestation.excludesNode(voter.nodeId())) {
          updated = updated.excludeNode(voter.nodeId());
        }
      }
    }
    saveHistory(updated, () -> applyAttestation(attestation));
  }

  private void applyAttestation(RollbackCheck attestation) {
    for (Replica replica : listAttestableReplicas()) {
      for (Member voter : replica.getRaft().listAwaitedVoters()) {
        if (attestation.excludesNode(voter.nodeId())) {
          LOGGER.info(
              "A witness confirms that the disk has all that a silent voter relies on: groupId={} voter={}",
              replica.getGroupId(),
              voter);
          replica.getRaft().handleVoterAbsence(voter);
        }
      }
    }
    context.getScheduler().schedule(WITNESS_TIMEOUT_NANOS, this::requestAttestation);
  }

  private List<Replica> listAttestableReplicas() {
    return host.listReplicas().stream()
        .filter(
            replica ->
                history.attestableReplicaIds().contains(replica.getMember().replicaId())
                    && !replica.getRaft().isCaughtUpSinceStart())
        .toList();
  }

  /** If a witness exposes a rollback, no replica is attestable when {@code callback} runs. */
  private void queryWitnesses(List<Integer> nodeIds, Consumer<RollbackCheck> callback) {
    context
        .getMessenger()
        .callAll(
            nodeIds,
            PeerProgressTable.GET_OBSERVATIONS,
            new PeerProgressTable.Query(context.getNodeInfo().directoryId()),
            WITNESS_TIMEOUT_NANOS,
            observations -> {
              var attestation = new RollbackCheck(history, observations);
              if (comparableWithWitnesses && attestation.exposesRollback()) {
                LOGGER.warn(
                    "A witness knows of writes that the data directory lacks, so its replicas vote"
                        + " only after they have caught up with the other voters: nodeId={}",
                    context.getNodeId());
                handleRollback(/* beforeStart= */ !attestation.hasUnknownStart());
              }
              if (!comparableWithWitnesses) {
                // The catch-up of this run covers every earlier one. This write follows the
                // state's.
                saveHistory(
                    history.addObsoleteStarts(attestation.listObservedStartIds()), () -> {});
              }
              callback.accept(attestation);
            });
  }

  /** The changes during one write share the next one. */
  private void saveContacts(List<Integer> nodeIds) {
    history = history.withContacts(nodeIds);
    if (!historyWritePending) {
      historyWritePending = true;
      writeHistory(
          () -> {
            historyWritePending = false;
            List<Integer> latestNodeIds = history.runs().getLast().contactNodeIds();
            if (!latestNodeIds.equals(nodeIds)) {
              saveContacts(latestNodeIds);
            }
          });
    }
  }

  private void saveHistory(RunHistory updated, Runnable callback) {
    if (updated.equals(history)) {
      callback.run();
    } else {
      history = updated;
      writeHistory(callback);
    }
  }

  private void writeHistory(Runnable callback) {
    RunHistory updated = history;
    long clusterId = context.getMessenger().getClusterId();
    executor.submit(
        () -> {
          files.writeHistory(clusterId, updated);
          return true;
        },
        _ -> callback.run());
  }

  private void recordVerifiedReplicas() {
    VerificationState updated = state;
    for (Replica replica : host.listReplicas()) {
      if (replica.getRaft().isCaughtUpSinceStart()) {
        updated = updated.markVerified(replica.getGroupId(), replica.getMember().replicaId());
      }
    }
    saveState(updated);
    // The release of format version 1 reads only the marker, and a node can still return to it.
    if (context.getMessenger().getFormatVersion() >= 2
        || (state.hasGroupIdLimit() && areReplicasCurrent())) {
      host.getLog().getWal().confirmMarker();
    }
  }

  /** The stored topology can be as old as the disk, so only a confirmed one gives the limit. */
  private void requestGroupIdLimit(Cluster cluster, TopicService catalog) {
    if (!state.hasGroupIdLimit() && context.getMessenger().getClusterId() != Messenger.NO_CLUSTER) {
      catalog.refreshTopics(
          current -> {
            if (current) {
              saveState(state.limitGroupIds(cluster.getTopology().nextGroupId()));
            }
          });
    }
  }

  private boolean areReplicasCurrent() {
    return host.listReplicas().stream()
        .allMatch(
            replica -> getStatus(replica.getGroupId(), replica.getMember()) == DiskStatus.CURRENT);
  }

  private void saveState(VerificationState updated) {
    if (updated.equals(state)) {
      return;
    }
    state = updated;
    pendingWriteCount++;
    long clusterId = context.getClusterId();
    executor.submit(
        () -> {
          files.writeState(clusterId, updated);
          return true;
        },
        _ -> pendingWriteCount--);
  }
}
