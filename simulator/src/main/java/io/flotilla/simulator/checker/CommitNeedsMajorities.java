package io.flotilla.simulator.checker;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Route;
import io.flotilla.raft.Lifecycle;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftStatus;
import io.flotilla.raft.Role;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.List;

/** When a leader acknowledges an append, a majority of each voter set has received its entry. */
record CommitNeedsMajorities(SimulatedCluster cluster) implements Checker {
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

  private void checkMajority(int groupId, RaftStatus leader, List<Member> voters) {
    long holderCount =
        voters.stream()
            .filter(voter -> mayHoldEntry(voter, groupId, leader.appliedIndex()))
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
