package io.flotilla.simulator.invariant;

import io.flotilla.node.replica.Replica;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import io.flotilla.raft.MemberStatus;
import io.flotilla.raft.RaftStatus;
import io.flotilla.raft.Role;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A leader advances its commit index only to an entry of its own term that a majority of each voter
 * set has reported as fsynced. This counts majorities without the product's quorum function.
 */
final class CommitIsDurable implements Invariant {
  private record Leadership(int groupId, long term) {}

  private final Map<Leadership, RaftStatus> initialStatuses = new HashMap<>();

  @Override
  public void inspectReplica(SimulatedNode node, Replica replica) {
    if (replica.getLeaderNodeId() != node.getNodeId()) {
      return;
    }
    RaftStatus status = replica.getStatus();
    if (status.role() != Role.LEADER) {
      return;
    }
    RaftStatus initial =
        initialStatuses.computeIfAbsent(
            new Leadership(replica.getGroupId(), status.term()), _ -> status);
    long initialCommitIndex = initial.commitIndex();
    if (status.appliedIndex() <= initialCommitIndex) {
      return;
    }
    if (status.appliedIndex() == status.commitIndex() && replica.getAppliedTerm() < status.term()) {
      throw new PromiseViolation("Commit of an earlier term", "leader=" + status);
    }
    // A leader that replays its log commits old entries under the configuration that it inherited.
    Configuration applied =
        replica.getAppliedConfiguration().index() < initial.configuration().index()
            ? initial.configuration()
            : replica.getAppliedConfiguration();
    checkMajority(status, applied.voters(), status.appliedIndex());
    // The entries after a joint entry can commit under the final configuration.
    if (applied.isJoint() && applied.index() > initialCommitIndex) {
      checkMajority(status, applied.outgoingVoters(), applied.index());
    }
  }

  private static void checkMajority(RaftStatus leader, List<Member> voters, long index) {
    int laggingCount = 0;
    for (MemberStatus member : leader.members()) {
      if (member.matchIndex() < index && !member.regressed() && voters.contains(member.member())) {
        laggingCount++;
      }
    }
    if (2 * laggingCount >= voters.size()) {
      throw new PromiseViolation(
          "Commit without a durable majority",
          "index=%d voters=%s leader=%s".formatted(index, voters, leader));
    }
  }
}
