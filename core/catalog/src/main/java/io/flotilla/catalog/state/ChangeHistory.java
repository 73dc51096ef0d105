package io.flotilla.catalog.state;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.cluster.protocol.ChangeId;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.cluster.protocol.VersionVectors;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.common.security.User;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The version vector of the topics and users, and a log of the latest changes of users, which a
 * merge replays on the users of a lost topology.
 */
final class ChangeHistory {
  /** {@code change} has no verifiers, so that no former password stays in a snapshot. */
  record Entry(ChangeId id, AccessChange change) {}

  record Snapshot(List<ChangeId> versionVector, List<ChangeId> baseVector, List<Entry> entries) {}

  /** Limits the number of entries plus that of their grants. */
  static final int MAX_ELEMENT_COUNT = 10_000;

  private final Deque<Entry> entries = new ArrayDeque<>();
  private List<ChangeId> versionVector = List.of();

  /** The changes that cannot be replayed, because they were evicted or merged. */
  private List<ChangeId> baseVector = List.of();

  private int elementCount;

  ChangeHistory(@Nullable Snapshot snapshot) {
    if (snapshot != null) {
      versionVector = snapshot.versionVector();
      baseVector = snapshot.baseVector();
      snapshot.entries().forEach(this::appendEntry);
    }
  }

  /** Returns null for an empty history, which format version 2 can represent. */
  @Nullable Snapshot captureSnapshot() {
    return versionVector.isEmpty()
        ? null
        : new Snapshot(versionVector, baseVector, List.copyOf(entries));
  }

  List<ChangeId> getVersionVector() {
    return versionVector;
  }

  /** {@code accessChange} is null if a merge has nothing to replay. */
  void recordChange(ChangeId id, @Nullable AccessChange accessChange) {
    if (id.leadershipId() == ChangeId.NO_LEADERSHIP_ID) {
      return;
    }
    versionVector = VersionVectors.addChanges(versionVector, List.of(id));
    if (accessChange != null) {
      appendEntry(new Entry(id, replaceVerifiers(accessChange, AccessPolicy.EMPTY)));
    }
  }

  /**
   * Returns whether {@code topology} has changes that this history lacks, and lacks only changes of
   * users that can be replayed.
   */
  boolean canRebaseOn(Topology topology) {
    return !VersionVectors.includesChanges(versionVector, topology.versionVector())
        && VersionVectors.includesChanges(topology.versionVector(), baseVector);
  }

  /** Returns the users of {@code topology} after the logged changes that it lacks. */
  AccessPolicy rebasePolicy(AccessPolicy currentPolicy, Topology topology) {
    return AccessRules.applyUncheckedChanges(
        topology.accessPolicy(),
        entries.stream()
            .filter(entry -> !VersionVectors.includesChange(topology.versionVector(), entry.id()))
            .map(entry -> replaceVerifiers(entry.change(), currentPolicy))
            .toList());
  }

  void recordMerge(Topology topology) {
    List<ChangeId> lostChanges =
        topology.versionVector().stream()
            .filter(id -> !VersionVectors.includesChange(versionVector, id))
            .toList();
    versionVector = VersionVectors.addChanges(versionVector, lostChanges);
    baseVector = VersionVectors.addChanges(baseVector, lostChanges);
  }

  private void appendEntry(Entry entry) {
    entries.addLast(entry);
    elementCount += countElements(entry.change());
    while (elementCount > MAX_ELEMENT_COUNT) {
      Entry evicted = entries.removeFirst();
      elementCount -= countElements(evicted.change());
      baseVector = VersionVectors.addChanges(baseVector, List.of(evicted.id()));
    }
  }

  private static int countElements(AccessChange change) {
    return switch (change) {
      case AccessChange.AddGrants add -> 1 + add.grants().size();
      case AccessChange.RemoveGrants remove -> 1 + remove.grants().size();
      default -> 1;
    };
  }

  /** Returns {@code change} with the verifiers that its user has in {@code policy}, if any. */
  private static AccessChange replaceVerifiers(AccessChange change, AccessPolicy policy) {
    User user = policy.findUser(change.user());
    List<PasswordVerifier> verifiers = user == null ? List.of() : user.verifiers();
    return switch (change) {
      case AccessChange.CreateUser create ->
          new AccessChange.CreateUser(create.user(), create.role(), verifiers);
      case AccessChange.SetPassword set -> new AccessChange.SetPassword(set.user(), verifiers);
      default -> change;
    };
  }
}
