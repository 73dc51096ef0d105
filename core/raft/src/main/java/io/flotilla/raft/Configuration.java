package io.flotilla.raft;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of a group. A configuration takes effect when it is appended.
 *
 * @param index the log index of the entry that introduced it
 * @param outgoingVoters all voters of the previous configuration while joint, otherwise empty
 * @param learners members that are in neither voter set
 */
public record Configuration(
    long index, List<Member> voters, List<Member> outgoingVoters, List<Member> learners) {
  /** The configuration of a replica that has not installed a snapshot. */
  public static final Configuration EMPTY = new Configuration(0, List.of(), List.of(), List.of());

  public Configuration {
    voters = List.copyOf(voters);
    outgoingVoters = List.copyOf(outgoingVoters);
    learners = List.copyOf(learners);
  }

  public boolean isJoint() {
    return !outgoingVoters.isEmpty();
  }

  /** Returns whether {@code member} is in either voter set. */
  public boolean isVoter(Member member) {
    return voters.contains(member) || outgoingVoters.contains(member);
  }

  public boolean isLearner(Member member) {
    return learners.contains(member);
  }

  public boolean containsMember(Member member) {
    return isVoter(member) || isLearner(member);
  }

  /** Returns the members of both voter sets, each once. */
  public List<Member> listVoters() {
    return Stream.concat(voters.stream(), outgoingVoters.stream()).distinct().toList();
  }

  /** Returns the members of both voter sets and the learners, each once. */
  public List<Member> listMembers() {
    return Stream.concat(listVoters().stream(), learners.stream()).toList();
  }

  public @Nullable Member findMember(long replicaId) {
    return listMembers().stream().filter(m -> m.replicaId() == replicaId).findFirst().orElse(null);
  }

  /**
   * Returns the highest value that a majority of each voter set has reached, or 0 without voters.
   * Commits, elections, check-quorum and reads all use this function.
   */
  public long computeQuorumValue(ToLongFunction<Member> values) {
    long value = computeMajorityValue(voters, values);
    return isJoint() ? Math.min(value, computeMajorityValue(outgoingVoters, values)) : value;
  }

  /** Returns whether {@code condition} holds for a majority of each voter set. */
  public boolean hasQuorum(Predicate<Member> condition) {
    return computeQuorumValue(member -> condition.test(member) ? 1 : 0) == 1;
  }

  private static long computeMajorityValue(List<Member> members, ToLongFunction<Member> values) {
    if (members.isEmpty()) {
      return 0;
    }
    long[] sorted = new long[members.size()];
    for (int i = 0; i < sorted.length; i++) {
      sorted[i] = values.applyAsLong(members.get(i));
    }
    Arrays.sort(sorted);
    return sorted[(sorted.length - 1) / 2];
  }
}
