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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link DiskStatus} of the local replicas durable. A replica becomes current only by
 * catching up with the other voters of its group. Confined to the node thread.
 */
public final class DiskVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskVerifier.class);
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long CATALOG_RETRY_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final NodeContext context;
  private final ReplicaHost host;
  private final VerificationFiles files;
  private final IoExecutor executor;
  private final LostVoterDetector lostVoterDetector;
  private VerificationState state;
  private int pendingWriteCount;

  DiskVerifier(NodeContext context, ReplicaHost host, RecoveredStorage storage) {
    this.context = context;
    this.host = host;
    lostVoterDetector = new LostVoterDetector(context, host, storage.lostReplicaIds.values());
    files = storage.verificationFiles;
    state = storage.verificationState;
    executor = context.getRuntime().createIoExecutor("verification");
  }

  /** {@code host} has started. */
  public void start(Cluster cluster, TopicService catalog) {
    context.getScheduler().scheduleRepeatedly(CHECK_INTERVAL_NANOS, this::recordVerifiedReplicas);
    context
        .getScheduler()
        .scheduleRepeatedly(
            CATALOG_RETRY_INTERVAL_NANOS, () -> requestGroupIdLimit(cluster, catalog));
    lostVoterDetector.start();
  }

  /** Returns whether a restart of the process would find the present status of each replica. */
  public boolean isStateDurable() {
    return pendingWriteCount == 0;
  }

  /**
   * Returns whether a restart of the process would find every local replica current, and would not
   * treat the replicas of future groups as of unknown age.
   */
  public boolean isDiskVerified() {
    return isStateDurable()
        && state.unknownAge().hasGroupIdLimit()
        && areReplicasCurrent()
        && host.getLog().getWal().isMarkerConfirmed();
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
    for (Replica replica : host.listReplicas()) {
      replica.getRaft().handleDiskRollback();
      replica.requestFlush();
    }
    saveState(VerificationState.UNKNOWN_AGE);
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
