package io.flotilla.simulator.invariant;

import static java.util.Objects.requireNonNull;

import io.flotilla.node.replica.Replica;
import io.flotilla.raft.Member;
import io.flotilla.raft.RaftMessage;
import io.flotilla.raft.RaftStatus;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SentMessage;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * A node whose disks keep their synced data forgets no vote and no acknowledged entry, and never
 * has to be rebuilt or counts as rolled back. A rebuild would otherwise hide every missing fsync.
 */
final class RestartKeepsResponses implements Invariant {
  private record Vote(long term, long candidateReplicaId) {}

  private final Map<Member, Vote> votes = new HashMap<>();
  private final Map<Member, RaftMessage.HeartbeatResponse> acknowledgments = new HashMap<>();
  private final Map<Member, Long> inspectedStartNanos = new HashMap<>();
  private final Map<Integer, Long> directoryIds = new HashMap<>();

  @Override
  public void inspectMessage(SimulatedNode node, SentMessage sent) {
    if (node.hasDamagedDisk()) {
      return;
    }
    if (requireNonNull(node.findNode()).getDiskVerifier().awaitsGroupIdLimit()) {
      throw new PromiseViolation("Intact disk counts as rolled back", "member=" + sent.sender());
    }
    if (sent.isGrantedVote()) {
      recordVote(
          sent.sender(),
          new Vote(((RaftMessage.VoteResponse) sent.message()).term(), sent.recipientReplicaId()));
    } else if (sent.message() instanceof RaftMessage.HeartbeatResponse response
        && response.durableEntry().index() > 0) {
      acknowledgments.put(sent.sender(), response);
    } else if (sent.message() instanceof RaftMessage.RegressionNotice) {
      throw new PromiseViolation("Acknowledged entry is forgotten", "member=" + sent.sender());
    }
  }

  @Override
  public void inspectReplica(SimulatedNode node, Replica replica) {
    Member member = replica.getMember();
    if (node.hasDamagedDisk()
        || Objects.equals(
            inspectedStartNanos.put(member, node.getStartNanos()), node.getStartNanos())) {
      return;
    }
    long firstDirectoryId =
        directoryIds.computeIfAbsent(member.nodeId(), _ -> member.directoryId());
    if (firstDirectoryId != member.directoryId()) {
      throw new PromiseViolation("Node with an intact disk is rebuilt", "member=" + member);
    }
    RaftStatus status = replica.getStatus();
    Vote vote = votes.get(member);
    if (vote != null && status.term() < vote.term) {
      throw new PromiseViolation(
          "Vote is forgotten", "member=%s vote=%s status=%s".formatted(member, vote, status));
    }
    RaftMessage.HeartbeatResponse response = acknowledgments.get(member);
    // Only the leader of a later term can remove an acknowledged entry.
    if (response != null
        && (status.term() < response.term()
            || (status.term() == response.term()
                && status.lastIndex() < response.durableEntry().index()))) {
      throw new PromiseViolation(
          "Acknowledged entry is forgotten",
          "member=%s response=%s status=%s".formatted(member, response, status));
    }
  }

  private void recordVote(Member voter, Vote vote) {
    Vote earlier = votes.put(voter, vote);
    if (earlier != null && earlier.term == vote.term && !earlier.equals(vote)) {
      throw new PromiseViolation(
          "Two votes in one term", "voter=%s first=%s second=%s".formatted(voter, earlier, vote));
    }
  }
}
