package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.RaftMessage.VoteRequest;
import io.flotilla.raft.RaftMessage.VoteResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A property that every test checks on each effect of each replica. */
interface Invariant {
  default void checkMessage(TestHost sender, Member recipient, RaftMessage message) {}

  default void checkAppliedEntry(TestHost host, Entry entry) {}

  default void checkNewLeader(TestHost leader) {}

  default void checkStop(TestHost host, Lifecycle lifecycle) {}

  static List<Invariant> createAll(TestGroup group) {
    return List.of(
        new SingleLeaderPerTerm(),
        new StateMachineSafety(group.history),
        new LeaderCompleteness(group.history),
        new CommitNeedsDurableQuorum(group),
        new VoteIsDurable(),
        new StopIsJustified());
  }

  final class SingleLeaderPerTerm implements Invariant {
    private final Map<Long, Member> leadersByTerm = new HashMap<>();

    @Override
    public void checkNewLeader(TestHost leader) {
      assertThat(leadersByTerm.put(leader.replica.getTerm(), leader.member))
          .as("earlier leader of %s", leader)
          .isNull();
    }
  }

  record StateMachineSafety(CommittedHistory history) implements Invariant {
    @Override
    public void checkAppliedEntry(TestHost host, Entry entry) {
      if (entry.index() != history.getLastIndex() + 1) {
        assertThat(entry).as("entry applied by %s", host).isSameAs(history.getEntry(entry.index()));
      }
    }
  }

  record LeaderCompleteness(CommittedHistory history) implements Invariant {
    @Override
    public void checkNewLeader(TestHost leader) {
      List<Entry> entries = leader.replica.listUnappliedEntries();
      for (long index = leader.replica.getAppliedIndex() + 1;
          index <= history.getLastIndex();
          index++) {
        if (history.getCommitTerm(index) < leader.replica.getTerm()) {
          assertThat(entries).as("log of %s", leader).contains(history.getEntry(index));
        }
      }
    }
  }

  record CommitNeedsDurableQuorum(TestGroup group) implements Invariant {
    @Override
    public void checkAppliedEntry(TestHost host, Entry entry) {
      if (entry.index() > group.history.getLastIndex()) {
        Configuration configuration = host.replica.getConfiguration();
        checkMajority(configuration.voters(), entry);
        // A final configuration can follow the commit within one flush, but a joint one cannot.
        if (configuration.isJoint()) {
          checkMajority(configuration.outgoingVoters(), entry);
        }
      }
    }

    private void checkMajority(List<Member> voters, Entry entry) {
      long copyCount =
          voters.stream()
              .map(group::getHost)
              .filter(h -> h.rolledBack || h.disk.containsEntry(entry))
              .count();
      assertThat(2 * copyCount)
          .as("twice the durable copies of %s", entry)
          .isGreaterThan(voters.size());
    }
  }

  final class VoteIsDurable implements Invariant {
    @Override
    public void checkMessage(TestHost sender, Member recipient, RaftMessage message) {
      if (message instanceof VoteResponse response && response.granted()) {
        checkVote(sender, response.kind(), new HardState(response.term(), recipient.replicaId()));
      } else if (message instanceof VoteRequest request) {
        checkVote(sender, request.kind(), new HardState(request.term(), sender.member.replicaId()));
      }
    }

    private static void checkVote(TestHost voter, RaftMessage.VoteKind kind, HardState vote) {
      HardState durable = voter.disk.getDurableState().hardState();
      if (kind != RaftMessage.VoteKind.PRE_VOTE && durable.term() <= vote.term()) {
        assertThat(durable).as("durable vote of %s", voter).isEqualTo(vote);
      }
    }
  }

  /** A replica stops only if its disk was rolled back or its removal was applied somewhere. */
  final class StopIsJustified implements Invariant {
    private final Set<Member> rolledBackMembers = new HashSet<>();
    private Configuration committed = Configuration.EMPTY;

    @Override
    public void checkMessage(TestHost sender, Member recipient, RaftMessage message) {
      if (sender.rolledBack) {
        rolledBackMembers.add(sender.member);
      }
    }

    @Override
    public void checkAppliedEntry(TestHost host, Entry entry) {
      if (entry.payload() instanceof Payload.ConfigurationChange change
          && entry.index() > committed.index()) {
        committed = change.configuration();
      }
    }

    @Override
    public void checkStop(TestHost host, Lifecycle lifecycle) {
      if (lifecycle == Lifecycle.REGRESSED) {
        assertThat(rolledBackMembers).contains(host.member);
      } else {
        assertThat(committed.index()).isPositive();
        assertThat(committed.listMembers()).doesNotContain(host.member);
      }
    }
  }
}
