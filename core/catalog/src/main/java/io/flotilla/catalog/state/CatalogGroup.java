package io.flotilla.catalog.state;

import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import io.flotilla.schema.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A Raft group as the catalog knows it. The group's own log is authoritative.
 *
 * @param configuration the latest recorded one: committed in the group, and never joint
 * @param changedVoterCount the number of voters that the group is to have, or 0 for that of init
 */
public record CatalogGroup(
    int groupId,
    List<Member> initialVoters,
    Configuration configuration,
    List<Replacement> replacements,
    @Since(4) int changedVoterCount) {
  private static final long UNRECORDED_INDEX = -1;

  static CatalogGroup create(int groupId, List<Member> voters) {
    return new CatalogGroup(
        groupId,
        voters,
        new Configuration(UNRECORDED_INDEX, voters, List.of(), List.of()),
        List.of(),
        0);
  }

  /** Returns the number of voters towards which the controller adds or removes voters. */
  public int getTargetVoterCount() {
    return changedVoterCount > 0 ? changedVoterCount : initialVoters.size();
  }

  /** Returns whether the group has had a leader. Before that it gets no partitions. */
  public boolean isCreated() {
    return configuration.index() != UNRECORDED_INDEX;
  }

  /** Returns the members of the configuration and the incoming members, each once. */
  public List<Member> listMembers() {
    return Stream.concat(
            configuration.listMembers().stream(), replacements.stream().map(Replacement::incoming))
        .distinct()
        .toList();
  }

  /** Returns the voters that remain when all replacements have finished. */
  public List<Member> listFutureVoters() {
    List<Member> voters = new ArrayList<>(configuration.voters());
    for (Replacement replacement : replacements) {
      if (replacement.isAddition()) {
        voters.add(replacement.incoming());
      } else {
        voters.set(voters.indexOf(replacement.outgoing()), replacement.incoming());
      }
    }
    return voters;
  }

  /** Returns whether the group has too few voters, counting the incoming ones. */
  public boolean needsAddition() {
    return listFutureVoters().size() < getTargetVoterCount();
  }

  public boolean needsRemoval() {
    return configuration.voters().size() > getTargetVoterCount();
  }

  public @Nullable Replacement findReplacement(long outgoingReplicaId) {
    for (Replacement replacement : replacements) {
      if (replacement.outgoing().replicaId() == outgoingReplicaId) {
        return replacement;
      }
    }
    return null;
  }

  /** Returns a learner that is demoted or abandoned, and so is to be removed. */
  public @Nullable Member findSurplusLearner() {
    for (Member learner : configuration.learners()) {
      if (replacements.stream().noneMatch(replacement -> replacement.incoming().equals(learner))) {
        return learner;
      }
    }
    return null;
  }

  CatalogGroup withChangedVoterCount(int voterCount) {
    return new CatalogGroup(groupId, initialVoters, configuration, replacements, voterCount);
  }

  /** Voters that lost entries of the catalog have added raise the target, and so are kept. */
  CatalogGroup withConfiguration(Configuration recorded) {
    int voterCount = recorded.voters().size();
    boolean hasUnknownAdditions =
        voterCount > Math.max(getTargetVoterCount(), listMembers().size());
    return new CatalogGroup(
            groupId,
            initialVoters,
            recorded,
            replacements,
            hasUnknownAdditions ? voterCount : changedVoterCount)
        .withoutReplacements(
            r ->
                (!r.isAddition() && !recorded.isVoter(r.outgoing()))
                    || recorded.isVoter(r.incoming()));
  }

  CatalogGroup withReplacement(Replacement added) {
    return new CatalogGroup(
        groupId,
        initialVoters,
        configuration,
        Stream.concat(replacements.stream(), Stream.of(added)).toList(),
        changedVoterCount);
  }

  CatalogGroup withoutReplacements(Predicate<Replacement> removed) {
    return new CatalogGroup(
        groupId,
        initialVoters,
        configuration,
        replacements.stream().filter(removed.negate()).toList(),
        changedVoterCount);
  }
}
