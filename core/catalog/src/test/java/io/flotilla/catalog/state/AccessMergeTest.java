package io.flotilla.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.cluster.protocol.TopologySummary;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import io.flotilla.common.security.Role;
import io.flotilla.common.security.User;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Replays merges of release 0.3, after two states have changed users beyond a common prefix. */
final class AccessMergeTest {
  private static final long FIRST_LEADERSHIP_ID = 1;
  private static final long RESTORED_LEADERSHIP_ID = 2;
  private static final Grant READ = new Grant(ResourceType.TOPIC, "*", Permission.READ);
  private static final Grant WRITE = new Grant(ResourceType.TOPIC, "*", Permission.WRITE);

  private final StateBuilder lost = createBuilder();
  private final StateBuilder restored = createBuilder();

  @Test
  void lostRevocationAndLaterPasswordBothStay() {
    var verifiers =
        List.of(
            new PasswordVerifier("SCRAM-SHA-256", 4096, new byte[16], new byte[32], new byte[32]));
    Topology topology = applyLostChange(new AccessChange.RemoveGrants("app", List.of(WRITE)));
    applyLaterChange(new AccessChange.SetPassword("app", verifiers));

    assertThat(mergeUsers(topology))
        .containsExactly(new User("app", Role.NONE, verifiers, List.of(READ)));
  }

  @Test
  void overlappingRevocationsBothStay() {
    Topology topology = applyLostChange(new AccessChange.RemoveGrants("app", List.of(WRITE)));
    applyLaterChange(new AccessChange.RemoveGrants("app", List.of(READ, WRITE)));

    assertThat(mergeUsers(topology))
        .containsExactly(new User("app", Role.NONE, List.of(), List.of()));
  }

  @Test
  void laterChangesDoNotRestoreDeletedUser() {
    Topology topology = applyLostChange(new AccessChange.DeleteUser("app"));
    applyLaterChange(new AccessChange.CreateUser("app", Role.NONE, List.of()));
    applyLaterChange(new AccessChange.SetRole("app", Role.OPERATOR));

    assertThat(mergeUsers(topology)).isEmpty();
  }

  @Test
  void laterDeletionStaysIfLostVersionIsHigher() {
    applyLostChange(new AccessChange.SetRole("app", Role.READ_ONLY));
    Topology topology = applyLostChange(new AccessChange.SetRole("app", Role.OPERATOR));
    applyLaterChange(new AccessChange.DeleteUser("app"));

    assertThat(mergeUsers(topology)).isEmpty();
  }

  @Test
  void secondMergeAddsChangesThatFirstTopologyLacks() {
    Topology first = applyLostChange(new AccessChange.SetRole("app", Role.READ_ONLY));
    Topology second = applyLostChange(new AccessChange.DeleteUser("app"));
    applyLaterChange(new AccessChange.CreateUser("later", Role.NONE, List.of()));

    assertThat(mergeUsers(first, second)).extracting(User::name).containsExactly("later");
  }

  @Test
  void lostTopologyDoesNotUndoEvictedDeletion() {
    Topology topology = applyLostChange(new AccessChange.SetRole("app", Role.OPERATOR));
    applyLaterChange(new AccessChange.DeleteUser("app"));
    applyLaterChange(new AccessChange.CreateUser("later", Role.NONE, List.of()));
    for (int index = 0; index < MergeReplay.MAX_ELEMENT_COUNT; index++) {
      applyLaterChange(new AccessChange.SetRole("later", Role.NONE));
    }

    assertThat(mergeUsers(topology)).extracting(User::name).containsExactly("later");
  }

  @Test
  void ancestorIsNeverAheadAfterEvictionOfItsLeadership() {
    Topology ancestor = restored.state.createTopology();
    for (long leadershipId = 2; leadershipId < 100; leadershipId++) {
      Topology previous = restored.state.createTopology();
      applyChange(restored, new AccessChange.SetRole("app", Role.NONE), leadershipId);

      assertThat(List.of(ancestor, previous))
          .noneMatch(topology -> isAhead(topology, restored.state));
    }
    assertThat(restored.state.createTopology().versionVector()).hasSize(32);
  }

  @Test
  void leaderThatResumesSnapshotInItsTermHidesNoLostDeletion() {
    applyChangeWithDigest(lost, new AccessChange.DeleteUser("app"), FIRST_LEADERSHIP_ID);
    Topology topology = lost.state.createTopology();

    for (int index = 0; index < 16; index++) {
      applyChangeWithDigest(
          restored, new AccessChange.SetRole("app", Role.NONE), FIRST_LEADERSHIP_ID);

      assertThat(isAhead(topology, restored.state)).isTrue();
    }
  }

  /** Expected failure: the vector has evicted the digest of that version. */
  @Test
  void seventeenChangesInResumedSnapshotHideLostDeletion() {
    applyChangeWithDigest(lost, new AccessChange.DeleteUser("app"), FIRST_LEADERSHIP_ID);
    for (int index = 0; index < 17; index++) {
      applyChangeWithDigest(
          restored, new AccessChange.SetRole("app", Role.NONE), FIRST_LEADERSHIP_ID);
    }

    assertThat(isAhead(lost.state.createTopology(), restored.state)).isFalse();
  }

  /** A new leader can learn the format version late, and then proposes no digest. */
  @Test
  void ancestorIsNeverAheadWithOrWithoutDigests() {
    var random = new Random(1);
    List<Topology> ancestors = new ArrayList<>();
    long leadershipId = FIRST_LEADERSHIP_ID;
    for (int index = 0; index < 400; index++) {
      ancestors.add(restored.state.createTopology());
      leadershipId += random.nextInt(5) == 0 ? 1 : 0;
      restored.apply(
          new CatalogCommand.ChangeAccess(new AccessChange.SetRole("app", Role.NONE))
              .withChangeId(leadershipId, /* withDigest= */ random.nextInt(4) > 0));

      assertThat(ancestors).noneMatch(topology -> isAhead(topology, restored.state));
    }
    assertThat(restored.state.createTopology().versionVector()).hasSizeLessThanOrEqualTo(48);
  }

  private static void applyChangeWithDigest(
      StateBuilder builder, AccessChange change, long leadershipId) {
    builder.apply(
        new CatalogCommand.ChangeAccess(change).withChangeId(leadershipId, /* withDigest= */ true));
  }

  private static StateBuilder createBuilder() {
    var builder = new StateBuilder(StateBuilder.createNodes(3, 1, 1), 1);
    applyChange(
        builder, new AccessChange.CreateUser("app", Role.NONE, List.of()), FIRST_LEADERSHIP_ID);
    applyChange(
        builder, new AccessChange.AddGrants("app", List.of(READ, WRITE)), FIRST_LEADERSHIP_ID);
    return builder;
  }

  private static void applyChange(StateBuilder builder, AccessChange change, long leadershipId) {
    builder.apply(
        new CatalogCommand.ChangeAccess(
            change, /* raisesTopicsVersion= */ true, leadershipId, 0, 0));
  }

  private Topology applyLostChange(AccessChange change) {
    applyChange(lost, change, FIRST_LEADERSHIP_ID);
    return lost.state.createTopology();
  }

  private void applyLaterChange(AccessChange change) {
    applyChange(restored, change, RESTORED_LEADERSHIP_ID);
  }

  /** Restores the state from a snapshot before each merge. */
  private Collection<User> mergeUsers(Topology... topologies) {
    CatalogState state = restored.state;
    for (Topology topology : topologies) {
      state = CatalogState.decodeSnapshot(state.captureSnapshot().get());
      assertThat(isAhead(topology, state)).isTrue();
      state.applyCommand(
          state.getAppliedIndex() + 1,
          new CatalogCommand.MergeTopology(topology, List.of(), true, true));
      assertThat(isAhead(topology, state)).isFalse();
    }
    return state.getAccessPolicy().usersByName().values();
  }

  private static boolean isAhead(Topology topology, CatalogState state) {
    return TopologySummary.create(topology)
        .isAheadOf(TopologySummary.create(state.createTopology()));
  }
}
