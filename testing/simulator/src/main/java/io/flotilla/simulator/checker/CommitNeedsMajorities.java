package io.flotilla.simulator.checker;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Route;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.Lifecycle;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftMessage;
import io.flotilla.raft.RaftStatus;
import io.flotilla.raft.Role;
import io.flotilla.simulator.cluster.SentMessage;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When a leader acknowledges an append, a majority of each voter set has received its entry. */
final class CommitNeedsMajorities implements Checker {
  private record Follower(Member member, long term) {}

  private final SimulatedCluster cluster;

  /** An acknowledgment can reach the leader after its sender's disk was rolled back. */
  private final Map<Follower, Long> acknowledgedIndexes = new HashMap<>();

  private CommitNeedsMajorities(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  static CommitNeedsMajorities install(SimulatedCluster cluster) {
    var checker = new CommitNeedsMajorities(cluster);
    cluster.addSendListener((_, messages) -> messages.forEach(checker::recordAcknowledgment));
    return checker;
  }

  @Override
  public void handleAttemptEnd(AppendAttempt attempt, LogError error, long baseOffset) {
    if (error != LogError.NONE) {
      return;
    }
    Route route =
        requireNonNull(attempt.node().findNode())
            .getClusterView()
            .findRoute(attempt.batch().partitionId());
    RaftStatus status =
        route == null ? null : attempt.node().getReplicaStatuses().get(route.groupId());
    // Otherwise the entry may have been committed under another configuration than the current one.
    if (route != null
        && status != null
        && status.role() == Role.LEADER
        && status.configuration().index() <= status.appliedIndex()) {
      checkMajority(route.groupId(), status, status.configuration().voters());
      if (status.configuration().isJoint()) {
        cluster.getLog().incrementCounter("Append acknowledged in a joint configuration");
        checkMajority(route.groupId(), status, status.configuration().outgoingVoters());
      }
    }
  }

  private void recordAcknowledgment(SentMessage sent) {
    if (sent.message() instanceof RaftMessage.AppendResponse(long term, EntryId entry, _)) {
      acknowledgedIndexes.merge(new Follower(sent.sender(), term), entry.index(), Math::max);
    } else if (sent.message()
        instanceof RaftMessage.HeartbeatResponse(long term, EntryId entry, _)) {
      acknowledgedIndexes.merge(new Follower(sent.sender(), term), entry.index(), Math::max);
    }
  }

  private boolean hasAcknowledgedOnDamagedDisk(Member voter, RaftStatus leader) {
    return cluster.getNode(voter.nodeId()).hasDamagedDisk()
        && acknowledgedIndexes.getOrDefault(new Follower(voter, leader.term()), 0L)
            >= leader.appliedIndex();
  }

  private void checkMajority(int groupId, RaftStatus leader, List<Member> voters) {
    long holderCount =
        voters.stream()
            .filter(
                voter ->
                    mayHoldEntry(voter, groupId, leader.appliedIndex())
                        || hasAcknowledgedOnDamagedDisk(voter, leader))
            .count();
    if (2 * holderCount <= voters.size()) {
      throw new PromiseViolation(
          "Commit without a majority",
          "groupId=%d holderCount=%d leader=%s".formatted(groupId, holderCount, leader));
    }
  }

  /** The log of a replica that is not running is unknown. */
  private boolean mayHoldEntry(Member voter, int groupId, long index) {
    RaftStatus status = cluster.getNode(voter.nodeId()).findStatus(groupId, voter);
    return status == null || status.lifecycle() != Lifecycle.ACTIVE || status.lastIndex() >= index;
  }
}
