package io.flotilla.node.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.node.context.NodeContext;
import io.flotilla.raft.Lifecycle;
import io.flotilla.raft.Member;

/**
 * Ends the wait of a rebooted replica for a voter whose node reports that it lacks that voter's
 * state. Such a voter never answers.
 */
final class LostVoterDetector {
  private static final Endpoint<LossQuery, LossReport> ENDPOINT =
      Endpoint.create("voter-loss", Lane.CONTROL, LossQuery.class, LossReport.class);
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private record LossQuery(int groupId, Member voter) {}

  private record LossReport(boolean lost) {}

  private final NodeContext context;
  private final ReplicaHost host;

  LostVoterDetector(NodeContext context, ReplicaHost host) {
    this.context = context;
    this.host = host;
  }

  void start() {
    context
        .getMessenger()
        .serve(ENDPOINT, (_, query, responder) -> responder.accept(new LossReport(isLost(query))));
    context.getScheduler().scheduleRepeatedly(INTERVAL_NANOS, this::queryAwaitedVoters);
  }

  private boolean isLost(LossQuery query) {
    // A voter that has moved to another node has a successor there, which can still answer.
    if (!context.listSourceNodes(query.groupId).contains(context.getNodeId())) {
      return false;
    }
    Replica replica = host.findReplica(query.groupId);
    if (replica == null
        || replica.getRaft().getLastIndex() == 0
        || replica.getMember().replicaId() < query.voter.replicaId()) {
      return true;
    }
    // A local successor can know a later configuration, whose voters must be asked instead.
    return replica.getMember().equals(query.voter)
        ? replica.getStatus().lifecycle() == Lifecycle.REGRESSED
        : replica.getRaft().getConfiguration().isVoter(query.voter);
  }

  private void queryAwaitedVoters() {
    for (Replica replica : host.listReplicas()) {
      for (Member voter : replica.getRaft().listAwaitedVoters()) {
        context
            .getMessenger()
            .call(
                voter.nodeId(),
                ENDPOINT,
                new LossQuery(replica.getGroupId(), voter),
                INTERVAL_NANOS,
                report -> {
                  if (report != null && report.lost) {
                    replica.getRaft().handleVoterLoss(voter);
                  }
                });
      }
    }
  }
}
