package io.flotilla.raft;

import io.flotilla.raft.RaftMessage.RemovalNotice;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates and appends the configurations of one leader. */
final class MembershipChanger {
  private final ReplicaContext context;
  private final Replicator replicator;

  /** Whether an entry of this term is committed and no leadership transfer is running. */
  private final BooleanSupplier leaderReady;

  private @Nullable Member removedLearner;

  MembershipChanger(ReplicaContext context, Replicator replicator, BooleanSupplier leaderReady) {
    this.context = context;
    this.replicator = replicator;
    this.leaderReady = leaderReady;
  }

  MembershipResult addLearner(long expectedIndex, Member learner) {
    Configuration current = context.getConfiguration();
    MembershipResult result = checkPreconditions(expectedIndex);
    if (result != MembershipResult.ACCEPTED) {
      return result;
    }
    if (current.findMember(learner.replicaId()) != null) {
      return MembershipResult.ALREADY_MEMBER;
    }
    appendConfiguration(current.voters(), List.of(), addMember(current.learners(), learner));
    return result;
  }

  MembershipResult removeLearner(long expectedIndex, Member learner) {
    Configuration current = context.getConfiguration();
    MembershipResult result = checkPreconditions(expectedIndex);
    if (result != MembershipResult.ACCEPTED) {
      return result;
    }
    if (!current.isLearner(learner)) {
      return MembershipResult.NOT_A_LEARNER;
    }
    appendConfiguration(current.voters(), List.of(), removeMember(current.learners(), learner));
    removedLearner = learner;
    return result;
  }

  MembershipResult replaceVoter(long expectedIndex, @Nullable Member voter, Member learner) {
    Configuration current = context.getConfiguration();
    MembershipResult result = checkPreconditions(expectedIndex);
    if (result == MembershipResult.ACCEPTED) {
      result = checkReplacement(current, voter, learner);
    }
    if (result == MembershipResult.ACCEPTED) {
      appendConfiguration(
          addMember(
              voter == null ? current.voters() : removeMember(current.voters(), voter), learner),
          current.voters(),
          removeMember(current.learners(), learner));
    }
    return result;
  }

  MembershipResult removeVoter(long expectedIndex, Member voter) {
    Configuration current = context.getConfiguration();
    MembershipResult result = checkPreconditions(expectedIndex);
    if (result != MembershipResult.ACCEPTED) {
      return result;
    }
    if (!current.isVoter(voter)) {
      return MembershipResult.NOT_A_VOTER;
    }
    List<Member> remaining = removeMember(current.voters(), voter);
    long keepingUpCount = remaining.stream().filter(this::isKeepingUp).count();
    // The removal of a working voter must not leave a failed one with a larger share of the votes.
    if (keepingUpCount <= remaining.size() / 2
        || (isKeepingUp(voter) && !remaining.stream().allMatch(this::isAvailable))) {
      return MembershipResult.VOTER_UNAVAILABLE;
    }
    if (context.self().equals(voter)) {
      return MembershipResult.LEADER_WOULD_BE_DEMOTED;
    }
    appendConfiguration(remaining, current.voters(), current.learners());
    return result;
  }

  /**
   * Finishes committed changes. It depends only on state, so any later leader finishes them too.
   */
  void advance() {
    Configuration current = context.getConfiguration();
    if (!context.log().isConfigurationCommitted()) {
      return;
    }
    if (removedLearner != null) {
      context.outbox().addMessage(removedLearner, new RemovalNotice());
      removedLearner = null;
    }
    if (current.isJoint()
        && leaderReady.getAsBoolean()
        && context.output().canAppendConfiguration()) {
      Stream<Member> demoted =
          current.outgoingVoters().stream().filter(m -> !current.voters().contains(m));
      appendConfiguration(
          current.voters(),
          List.of(),
          Stream.concat(current.learners().stream(), demoted).toList());
    }
  }

  private MembershipResult checkPreconditions(long expectedIndex) {
    Configuration current = context.getConfiguration();
    if (current.index() != expectedIndex) {
      return MembershipResult.STALE_CONFIGURATION;
    }
    if (!leaderReady.getAsBoolean()) {
      return MembershipResult.LEADER_NOT_READY;
    }
    if (current.isJoint() || !context.log().isConfigurationCommitted()) {
      return MembershipResult.CHANGE_IN_PROGRESS;
    }
    if (!current.isVoter(context.self())) {
      return MembershipResult.LEADER_NOT_READY;
    }
    return context.output().canAppendConfiguration()
        ? MembershipResult.ACCEPTED
        : MembershipResult.VETOED;
  }

  private MembershipResult checkReplacement(
      Configuration current, @Nullable Member voter, Member learner) {
    if (voter != null && !current.isVoter(voter)) {
      return MembershipResult.NOT_A_VOTER;
    }
    if (!current.isLearner(learner)) {
      return MembershipResult.NOT_A_LEARNER;
    }
    // A sole voter has no successor before the change, so it transfers its leadership afterwards.
    if (context.self().equals(voter) && current.voters().size() > 1) {
      return mayResignFor(learner)
          ? MembershipResult.LEADER_WOULD_BE_DEMOTED
          : MembershipResult.CHANGE_IN_PROGRESS;
    }
    if (!replicator.testMember(learner, this::hasSustainedProgress)) {
      return MembershipResult.LEARNER_LAGGING;
    }
    if (!context.output().hasCompleteHistory(learner)) {
      return MembershipResult.HISTORY_INCOMPLETE;
    }
    // Replacing a failed voter needs only a quorum, or two failures in five could never be
    // repaired. A voter with a slow disk is no reason to wait, since the learner is as fast as the
    // voter that it replaces.
    boolean votersAvailable =
        (voter != null && isKeepingUp(voter))
            ? current.voters().stream().allMatch(this::isAvailable)
            : current.hasQuorum(this::isKeepingUp);
    return votersAvailable ? MembershipResult.ACCEPTED : MembershipResult.VOTER_UNAVAILABLE;
  }

  private boolean isAvailable(Member member) {
    return replicator.testMember(member, ReplicationStream::isAvailable);
  }

  private boolean isKeepingUp(Member member) {
    return replicator.testMember(member, ReplicationStream::isKeepingUp);
  }

  /**
   * A leadership transfer restarts the promotion interval of every learner. So other learners get a
   * second interval first, or two outgoing voters would pass the leadership back and forth.
   */
  private boolean mayResignFor(Member learner) {
    long minKeepingUpNanos = 2 * context.options().promotionIntervalNanos();
    return context.getConfiguration().learners().size() == 1
        || replicator.testMember(
            learner, stream -> stream.getKeepingUpNanos() >= minKeepingUpNanos);
  }

  private boolean hasSustainedProgress(ReplicationStream stream) {
    return stream.isKeepingUp()
        && stream.getKeepingUpNanos() >= context.options().promotionIntervalNanos();
  }

  private void appendConfiguration(
      List<Member> voters, List<Member> outgoingVoters, List<Member> learners) {
    long index = context.log().getLastIndex() + 1;
    context.appendPayload(
        new Payload.ConfigurationChange(
            new Configuration(index, voters, outgoingVoters, learners)));
    replicator.updateStreams();
  }

  private static List<Member> addMember(List<Member> members, Member member) {
    return Stream.concat(members.stream(), Stream.of(member)).toList();
  }

  private static List<Member> removeMember(List<Member> members, Member member) {
    return members.stream().filter(other -> !other.equals(member)).toList();
  }
}
