package io.flotilla.node.rollback;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.Topologies;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.DiskStatus;
import io.flotilla.raft.Member;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Ends the wait of a rebooted replica for a voter whose node reports that it has started with an
 * empty disk since. Such a voter never answers.
 */
final class LostVoterDetector {
  private static final Endpoint<LossQuery, LossReport> ENDPOINT =
      Endpoint.create("voter-loss", Lane.CONTROL, LossQuery.class, LossReport.class);
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private record LossQuery(int groupId, Member voter) {}

  private record LossReport(boolean lost) {}

  private final Messenger messenger;
  private final Cluster cluster;
  private final Supplier<List<? extends LocalReplica>> replicas;
  private final Supplier<VerificationState> state;

  LostVoterDetector(
      Messenger messenger,
      Cluster cluster,
      Supplier<List<? extends LocalReplica>> replicas,
      Supplier<VerificationState> state) {
    this.messenger = messenger;
    this.cluster = cluster;
    this.replicas = replicas;
    this.state = state;
  }

  void start(Scheduler scheduler) {
    messenger.serve(
        ENDPOINT, (_, query, responder) -> responder.accept(new LossReport(isLost(query))));
    scheduler.scheduleRepeatedly(INTERVAL_NANOS, this::queryAwaitedVoters);
  }

  private boolean isLost(LossQuery query) {
    // A voter that was deleted, or has moved to another node, has a successor that can answer.
    if (query.voter.directoryId() == cluster.getLocalNode().directoryId()
        || streamMemberNodeIds(query.groupId).noneMatch(id -> id == messenger.getLocalNodeId())) {
      return false;
    }
    LocalReplica replica =
        replicas.get().stream()
            .filter(candidate -> candidate.getGroupId() == query.groupId)
            .findFirst()
            .orElse(null);
    // A restored disk lacks the voter because of its age, and must not verify another disk.
    long replicaId = (replica == null ? query.voter : replica.getMember()).replicaId();
    if (state.get().getStatus(query.groupId, replicaId) == DiskStatus.UNKNOWN_AGE) {
      return false;
    }
    // A local successor can know a later configuration, whose voters must be asked instead.
    return replica == null
        || replica.getRaft().getLastIndex() == 0
        || replica.getRaft().getConfiguration().isVoter(query.voter);
  }

  /**
   * Returns whether a node outside the voters of {@code replica} can have replaced one of them
   * after a snapshot of this disk. A data group needs the catalog's current topology to exclude
   * that.
   */
  private boolean canHaveUnknownVoter(LocalReplica replica) {
    int groupId = replica.getGroupId();
    Configuration configuration = replica.getRaft().getConfiguration();
    List<Integer> voterNodeIds = configuration.listVoters().stream().map(Member::nodeId).toList();
    return (groupId != Topology.CATALOG_GROUP_ID && !state.get().hasGroupIdLimit())
        || !Stream.concat(
                configuration.listMembers().stream().map(Member::nodeId),
                streamMemberNodeIds(groupId))
            .allMatch(voterNodeIds::contains);
  }

  private Stream<Integer> streamMemberNodeIds(int groupId) {
    return cluster.getTopology().groups().stream()
        .filter(group -> group.groupId() == groupId)
        .flatMap(group -> Topologies.listMemberNodeIds(group).stream());
  }

  private void queryAwaitedVoters() {
    for (LocalReplica replica : replicas.get()) {
      for (Member voter : replica.getRaft().listAwaitedVoters()) {
        messenger.call(
            voter.nodeId(),
            ENDPOINT,
            new LossQuery(replica.getGroupId(), voter),
            INTERVAL_NANOS,
            report -> {
              if (report != null && report.lost && !canHaveUnknownVoter(replica)) {
                replica.getRaft().handleVoterLoss(voter);
              }
            });
      }
    }
  }
}
