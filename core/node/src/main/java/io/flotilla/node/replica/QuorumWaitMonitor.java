package io.flotilla.node.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.raft.Member;
import io.flotilla.raft.MemberStatus;
import io.flotilla.raft.RaftStatus;
import io.flotilla.schema.Since;
import io.flotilla.transfer.SegmentTransfer;
import java.util.List;
import java.util.function.Consumer;

/**
 * Expedites the downloads of a node while a group can commit nothing before one of its voters has
 * caught up. The pacing protects appends, and would then be what stops them.
 */
public final class QuorumWaitMonitor {
  private static final Endpoint<QuorumQuery, QuorumStatus> QUORUM_STATUS =
      Endpoint.create("quorum-status", Lane.CONTROL, QuorumQuery.class, QuorumStatus.class);
  private static final long QUERY_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** Outlasts one lost query. */
  private static final long EXPEDITED_NANOS = 3 * QUERY_INTERVAL_NANOS;

  private record QuorumQuery(int groupId) {}

  record QuorumStatus(boolean waitingForCatchUp, @Since(3) long lastIndex) {}

  private final SegmentTransfer transfer;
  private final LeaderQuery leaderQuery;

  public QuorumWaitMonitor(
      Scheduler scheduler, Messenger messenger, SegmentTransfer transfer, Replica replica) {
    this.transfer = transfer;
    leaderQuery = new LeaderQuery(scheduler, messenger, replica, QUERY_INTERVAL_NANOS);
  }

  public static void serveQueries(Messenger messenger, ReplicaTable replicas) {
    messenger.serve(
        QUORUM_STATUS,
        (senderNodeId, query, responder) -> {
          Replica replica = replicas.findReplica(query.groupId);
          responder.accept(
              new QuorumStatus(
                  replica != null && isWaitingFor(senderNodeId, replica.getStatus()),
                  replica != null ? replica.getRaft().getLastIndex() : 0));
        });
  }

  public void queryLeader() {
    queryLeader(
        status -> {
          if (status.waitingForCatchUp) {
            transfer.expediteDownloads(EXPEDITED_NANOS);
          }
        });
  }

  /** Asks the leader, if a query is due. */
  public void queryLeader(Consumer<QuorumStatus> statusHandler) {
    leaderQuery.sendIfDue(QUORUM_STATUS, QuorumQuery::new, EXPEDITED_NANOS, statusHandler);
  }

  private static boolean isWaitingFor(int nodeId, RaftStatus status) {
    List<Member> replicating =
        status.members().stream()
            .filter(
                member -> member.responsive() && !member.snapshotNeeded() && !member.regressed())
            .map(MemberStatus::member)
            .toList();
    // Only a leader lists members.
    return !status.members().isEmpty()
        && status.configuration().listVoters().stream().anyMatch(voter -> voter.nodeId() == nodeId)
        && !status.configuration().hasQuorum(replicating::contains);
  }
}
