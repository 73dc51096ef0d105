package io.flotilla.catalog.state;

import static io.flotilla.cluster.protocol.VersionVectors.addChanges;
import static io.flotilla.cluster.protocol.VersionVectors.includesChange;
import static io.flotilla.cluster.protocol.VersionVectors.includesChanges;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.cluster.protocol.ChangeId;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.common.security.User;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replays the {@link CatalogCommand.MergeTopology} entries that releases 0.2 and 0.3 have written,
 * and keeps the state that they read: the version vector, and the latest changes of users.
 */
final class MergeReplay {
  /** {@code change} has no verifiers, so that no former password stays in a snapshot. */
  record Entry(ChangeId id, AccessChange change) {}

  record Snapshot(List<ChangeId> versionVector, List<ChangeId> baseVector, List<Entry> entries) {}

  /** Limits the number of entries plus that of their grants. */
  static final int MAX_ELEMENT_COUNT = 10_000;

  /** Exceeds the replica IDs that lost entries can have issued. */
  private static final long REPLICA_ID_MARGIN = 1 << 20;

  private final Deque<Entry> entries = new ArrayDeque<>();
  private List<ChangeId> versionVector = List.of();

  /** The changes that cannot be replayed, because they were evicted or merged. */
  private List<ChangeId> baseVector = List.of();

  private int elementCount;

  MergeReplay(@Nullable Snapshot snapshot) {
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
    versionVector = addChanges(versionVector, List.of(id));
    // No merge follows an edit, whose verifiers must not stay in a snapshot.
    if (accessChange != null && !(accessChange instanceof AccessChange.EditUsers)) {
      appendEntry(new Entry(id, replaceVerifiers(accessChange, AccessPolicy.EMPTY)));
    }
  }

  /**
   * Returns whether {@code topology} has changes that this history lacks, and lacks only changes of
   * users that can be replayed.
   */
  boolean canRebaseOn(Topology topology) {
    return !includesChanges(versionVector, topology.versionVector())
        && includesChanges(topology.versionVector(), baseVector);
  }

  /** Returns the users of {@code topology} after the logged changes that it lacks. */
  AccessPolicy rebasePolicy(AccessPolicy currentPolicy, Topology topology) {
    return AccessRules.applyUncheckedChanges(
        topology.accessPolicy(),
        entries.stream()
            .filter(entry -> !includesChange(topology.versionVector(), entry.id()))
            .map(entry -> replaceVerifiers(entry.change(), currentPolicy))
            .toList());
  }

  void recordMerge(Topology topology) {
    List<ChangeId> lostChanges =
        topology.versionVector().stream().filter(id -> !includesChange(versionVector, id)).toList();
    versionVector = addChanges(versionVector, lostChanges);
    baseVector = addChanges(baseVector, lostChanges);
  }

  private void appendEntry(Entry entry) {
    entries.addLast(entry);
    elementCount += countElements(entry.change());
    while (elementCount > MAX_ELEMENT_COUNT) {
      Entry evicted = entries.removeFirst();
      elementCount -= countElements(evicted.change());
      baseVector = addChanges(baseVector, List.of(evicted.id()));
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

  /** The state and the topology can both have changes of their own, so no topic is deleted. */
  static void mergeTopology(CatalogState state, CatalogCommand.MergeTopology command) {
    NodeGroupTable nodeGroupTable = state.getNodeGroupTable();
    Topology topology = command.topology();
    CatalogRecovery.cancelOperations(
        state, "The catalog has lost committed entries; submit the operation again");
    if (command.skipsOperationIds()) {
      state.getOperations().skipIds(CatalogRecovery.OPERATION_ID_MARGIN);
    }
    for (NodeInfo node : topology.nodes()) {
      if (nodeGroupTable.findNode(node.nodeId()) == null) {
        nodeGroupTable.putNode(
            new CatalogNode(node, topology.retiredNodeIds().contains(node.nodeId())));
      }
    }
    mergeGroups(nodeGroupTable, command);
    int firstGroupId = nodeGroupTable.listDataGroups().getFirst().groupId();
    state
        .getPartitions()
        .reassignPartitions(id -> nodeGroupTable.findGroup(id) == null, firstGroupId);
    state.getTopics().mergeTopics(topology.topics(), firstGroupId);
    state.getPartitions().skipIds(topology.nextPartitionId());
    CatalogRecovery.beginReconciliation(state);
  }

  private static void mergeGroups(
      NodeGroupTable nodeGroupTable, CatalogCommand.MergeTopology command) {
    int firstLostId = nodeGroupTable.getNextGroupId();
    nodeGroupTable.skipIds(
        command.topology().nextGroupId(), nodeGroupTable.getNextReplicaId() + REPLICA_ID_MARGIN);
    for (Topology.Group group : command.topology().groups()) {
      if (group.groupId() >= firstLostId) {
        CatalogRecovery.restoreGroup(nodeGroupTable, group, nodeGroupTable.getReplicationFactor());
      }
    }
    for (CatalogGroup group : nodeGroupTable.listDataGroups()) {
      if (command.deletedGroupIds().contains(group.groupId())
          && nodeGroupTable.listDataGroups().size() > 1) {
        nodeGroupTable.removeGroup(group.groupId());
      }
    }
  }
}
